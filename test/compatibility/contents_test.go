package compatibility_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// The existing archives contain the values below, so these must not change.
const (
	minPartSize  = 5 << 20
	cacheControl = "max-age=60"
	// attributeName names the user metadata entry and the tag.
	attributeName = "origin"
)

type objectSpec struct {
	key         string
	size        int // above minPartSize, the object has two parts
	contentType string
}

var (
	liveObjects = []objectSpec{ // in key order
		{"empty", 0, "application/octet-stream"},
		{"extent/file", 4<<20 + 3, "application/x-tar"}, // two stripes
		{"extent/log", 200_003, "application/json"},
		{"inline/é +%", 4099, "text/x-uncommon"},
		{"multipart", minPartSize + 1001, "text/plain"},
	}
	deletedObject       = objectSpec{"deleted", 100, "text/plain"}
	deletedInTailObject = objectSpec{"deleted-in-tail", 100, "text/plain"}
	// The archive holds only part 2 of openUploadObject.
	openUploadObject = objectSpec{"open-upload", minPartSize + 70_001, "text/csv"}
)

// generateData returns about 512 runs of a repeated byte, which keeps the parity shards compressible too.
func (o objectSpec) generateData() []byte {
	runLength := o.size/512 | 1
	data := make([]byte, 0, o.size+runLength)
	for len(data) < o.size {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", o.key, o.size, len(data)))
		data = append(data, bytes.Repeat(digest[:1], runLength)...)
	}
	return data[:o.size]
}

func computeETag(data []byte) string {
	if len(data) <= minPartSize {
		return fmt.Sprintf(`"%x"`, md5.Sum(data))
	}
	first, second := md5.Sum(data[:minPartSize]), md5.Sum(data[minPartSize:])
	return fmt.Sprintf(`"%x-2"`, md5.Sum(append(first[:], second[:]...)))
}

func buildTags(value string) []types.Tag {
	return []types.Tag{{Key: new(attributeName), Value: &value}}
}

type bucket struct {
	t      *testing.T
	client *s3.Client
	name   *string
}

func openBucket(t *testing.T, c *cluster.Cluster, name string) bucket {
	return bucket{t: t, client: c.NewS3Client(0, c.AccessKey, c.SecretKey), name: &name}
}

func (b bucket) writeContents() {
	_, err := b.client.CreateBucket(b.t.Context(), &s3.CreateBucketInput{Bucket: b.name})
	require.NoError(b.t, err)
	_, err = b.client.PutBucketTagging(b.t.Context(), &s3.PutBucketTaggingInput{
		Bucket: b.name, Tagging: &types.Tagging{TagSet: buildTags(*b.name)},
	})
	require.NoError(b.t, err)
	for _, object := range liveObjects {
		b.putObject(objectSpec{object.key, 10, "text/x-overwritten"})
		b.putObject(object)
	}
	b.putObject(deletedObject)
	b.deleteObject(deletedObject.key)
	b.startUpload(openUploadObject)
}

func (b bucket) verifyContents() {
	tagging, err := b.client.GetBucketTagging(b.t.Context(), &s3.GetBucketTaggingInput{Bucket: b.name})
	require.NoError(b.t, err)
	require.Equal(b.t, buildTags(*b.name), tagging.TagSet)
	listing, err := b.client.ListObjectsV2(b.t.Context(), &s3.ListObjectsV2Input{Bucket: b.name})
	require.NoError(b.t, err)
	require.Len(b.t, listing.Contents, len(liveObjects))
	for index, object := range liveObjects {
		require.Equal(b.t, object.key, *listing.Contents[index].Key)
		require.EqualValues(b.t, object.size, *listing.Contents[index].Size)
		b.verifyObject(object)
	}
	b.verifyAbsence(deletedObject.key)
	b.verifyAbsence(deletedInTailObject.key)
}

// modifyContents completes the open upload, recreates the deleted key, and overwrites and deletes every object.
func (b bucket) modifyContents() {
	listing, err := b.client.ListMultipartUploads(b.t.Context(), &s3.ListMultipartUploadsInput{Bucket: b.name})
	require.NoError(b.t, err)
	require.Len(b.t, listing.Uploads, 1)
	b.completeUpload(openUploadObject, listing.Uploads[0].UploadId)
	b.verifyObject(openUploadObject)
	b.putObject(deletedObject)
	b.verifyObject(deletedObject)
	for _, object := range liveObjects {
		object.size++
		b.putObject(object)
		b.verifyObject(object)
		b.deleteObject(object.key)
		b.verifyAbsence(object.key)
	}
}

func (b bucket) putObject(object objectSpec) {
	if object.size > minPartSize {
		b.completeUpload(object, b.startUpload(object))
		return
	}
	_, err := b.client.PutObject(b.t.Context(), &s3.PutObjectInput{
		Bucket: b.name, Key: &object.key, ContentType: &object.contentType, CacheControl: new(cacheControl),
		Metadata: map[string]string{attributeName: object.contentType}, Tagging: new(attributeName + "=" + *b.name),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, Body: bytes.NewReader(object.generateData()),
	})
	require.NoError(b.t, err, "key=%q", object.key)
}

// startUpload creates an upload and writes its part 2.
func (b bucket) startUpload(object objectSpec) (uploadID *string) {
	upload, err := b.client.CreateMultipartUpload(b.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: b.name, Key: &object.key, ContentType: &object.contentType, CacheControl: new(cacheControl),
		Metadata: map[string]string{attributeName: object.contentType}, Tagging: new(attributeName + "=" + *b.name),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	})
	require.NoError(b.t, err)
	b.uploadPart(object.key, upload.UploadId, 2, object.generateData()[minPartSize:])
	return upload.UploadId
}

// completeUpload writes part 1 and completes the upload with all listed parts.
func (b bucket) completeUpload(object objectSpec, uploadID *string) {
	b.uploadPart(object.key, uploadID, 1, object.generateData()[:minPartSize])
	listing, err := b.client.ListParts(b.t.Context(), &s3.ListPartsInput{Bucket: b.name, Key: &object.key, UploadId: uploadID})
	require.NoError(b.t, err)
	var parts []types.CompletedPart
	for _, part := range listing.Parts {
		parts = append(parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
	}
	_, err = b.client.CompleteMultipartUpload(b.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: &object.key, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(b.t, err)
}

func (b bucket) uploadPart(key string, uploadID *string, partNumber int32, data []byte) {
	_, err := b.client.UploadPart(b.t.Context(), &s3.UploadPartInput{
		Bucket: b.name, Key: &key, UploadId: uploadID, PartNumber: &partNumber,
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, Body: bytes.NewReader(data),
	})
	require.NoError(b.t, err)
}

func (b bucket) deleteObject(key string) {
	_, err := b.client.DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
	require.NoError(b.t, err)
}

func (b bucket) verifyObject(object objectSpec) {
	path := *b.name + "/" + object.key
	response, err := b.client.GetObject(b.t.Context(), &s3.GetObjectInput{Bucket: b.name, Key: &object.key})
	require.NoError(b.t, err, path)
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body) // The SDK verifies ChecksumCRC32, unless it is composite.
	require.NoError(b.t, err, path)
	require.True(b.t, bytes.Equal(object.generateData(), actual), "content of %s", path)
	require.NotEmpty(b.t, response.ChecksumCRC32, path)
	require.Equal(b.t, computeETag(actual), *response.ETag, path)
	require.Equal(b.t, object.contentType, *response.ContentType, path)
	require.Equal(b.t, new(cacheControl), response.CacheControl, path)
	require.Equal(b.t, map[string]string{attributeName: object.contentType}, response.Metadata, path)

	tagging, err := b.client.GetObjectTagging(b.t.Context(), &s3.GetObjectTaggingInput{Bucket: b.name, Key: &object.key})
	require.NoError(b.t, err, path)
	require.Equal(b.t, buildTags(*b.name), tagging.TagSet, path)
}

func (b bucket) verifyAbsence(key string) {
	_, err := b.client.GetObject(b.t.Context(), &s3.GetObjectInput{Bucket: b.name, Key: &key})
	require.ErrorAs(b.t, err, new(*types.NoSuchKey), "key=%q", key)
}
