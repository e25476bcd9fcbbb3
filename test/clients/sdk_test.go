package clients_test

import (
	"bytes"
	"io"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (s *session) putObject(key string, data []byte, algorithm types.ChecksumAlgorithm) {
	_, err := s.sdk.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Body: bytes.NewReader(data), ChecksumAlgorithm: algorithm})
	require.NoError(s.t, err)
}

func (s *session) openObject(key string) io.ReadCloser {
	output, err := s.sdk.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(s.t, err)
	return output.Body
}

func (s *session) readBody(body io.ReadCloser) []byte {
	defer body.Close()
	data, err := io.ReadAll(body)
	require.NoError(s.t, err)
	return data
}

func (s *session) downloadURL(url string) []byte {
	response, err := s.cluster.HTTPClient.Get(url)
	require.NoError(s.t, err)
	return s.readBody(response.Body)
}

func (s *session) uploadParts(key string, data []byte, algorithm types.ChecksumAlgorithm) {
	ctx := s.t.Context()
	upload, err := s.sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &s.bucket, Key: &key, ChecksumAlgorithm: algorithm})
	require.NoError(s.t, err)
	var completed types.CompletedMultipartUpload
	for chunk := range slices.Chunk(data, 5<<20) {
		number := int32(len(completed.Parts) + 1)
		part, err := s.sdk.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &s.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(chunk), ChecksumAlgorithm: algorithm,
		})
		require.NoError(s.t, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{
			PartNumber: &number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumCRC32C: part.ChecksumCRC32C,
			ChecksumCRC64NVME: part.ChecksumCRC64NVME, ChecksumSHA1: part.ChecksumSHA1, ChecksumSHA256: part.ChecksumSHA256,
		})
	}
	_, err = s.sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &s.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &completed})
	require.NoError(s.t, err)
}

func testGoSDK(s *session) {
	t, ctx := s.t, s.t.Context()
	small, large := generateData(5000), generateData(5<<20+1)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		smallKey, largeKey := "small/"+string(algorithm), "large/"+string(algorithm)
		s.putObject(smallKey, small, algorithm)
		assert.Equal(t, small, s.readBody(s.openObject(smallKey)))
		s.uploadParts(largeKey, large, algorithm)
		assert.True(t, bytes.Equal(large, s.readBody(s.openObject(largeKey))), largeKey)
	}

	attributes, err := s.sdk.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{
		Bucket: &s.bucket, Key: new("large/SHA256"), ObjectAttributes: []types.ObjectAttributes{"Checksum", "ObjectParts"},
	})
	require.NoError(t, err)
	assert.Equal(t, types.ChecksumTypeComposite, attributes.Checksum.ChecksumType)
	assert.EqualValues(t, 2, aws.ToInt32(attributes.ObjectParts.TotalPartsCount))

	smallInput := &s3.GetObjectInput{Bucket: &s.bucket, Key: new("small/SHA1")}
	presigned, err := s3.NewPresignClient(s.sdk).PresignGetObject(ctx, smallInput)
	require.NoError(t, err)
	assert.Equal(t, small, s.downloadURL(presigned.URL))

	var deletion types.Delete
	for pages := s3.NewListObjectsV2Paginator(s.sdk, &s3.ListObjectsV2Input{Bucket: &s.bucket, MaxKeys: aws.Int32(3)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		require.NoError(t, err)
		for _, entry := range page.Contents {
			deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: entry.Key, ETag: entry.ETag})
		}
	}
	deleted, err := s.sdk.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &deletion})
	require.NoError(t, err)
	assert.Len(t, deleted.Deleted, 10)
	_, err = s.sdk.GetObject(ctx, smallInput)
	assert.ErrorAs(t, err, new(*types.NoSuchKey))
}
