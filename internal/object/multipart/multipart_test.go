package multipart_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func TestMultipartWithCompositeChecksum(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const key = "reads\x00\x00.bam"
		first, second := f.GenerateData(codec.MinPartBytes), f.GenerateData(100)
		request := f.UploadParts(multipart.CreateUploadRequest{Key: key, Algorithm: codec.ChecksumSHA256, Metadata: codec.Metadata{CacheControl: "no-cache"}}, first, []byte("unused"), second)
		listing, err := f.Reader.Uploads.ListParts(f.Ctx, request.UploadRef, 1, 1)
		require.NoError(f, err)
		require.Len(f, listing.Parts, 1)
		assert.Equal(f, testobject.ComputeETag([]byte("unused")), listing.Parts[0].ETag)
		assert.True(f, listing.Truncated)

		request.Parts = slices.Delete(request.Parts, 1, 2)
		info, err := f.Reader.Uploads.CompleteUpload(f.Ctx, request)
		require.NoError(f, err)
		assert.Zero(f, f.Cluster.Nodes[1].Extents.Stats().WrittenBytes)
		assert.Empty(f, f.ScanRecords(recordname.KindPart))
		firstMD5, secondMD5, firstSHA, secondSHA := md5.Sum(first), md5.Sum(second), sha256.Sum256(first), sha256.Sum256(second)
		composite := sha256.Sum256(append(firstSHA[:], secondSHA[:]...))
		assert.Equal(f, testobject.ComputeETag(append(firstMD5[:], secondMD5[:]...))+"-2", info.ETag)
		assert.Equal(f, codec.Checksum{Algorithm: codec.ChecksumSHA256, Value: composite[:], PartCount: 2}, info.Checksum)

		data := slices.Concat(first, second)
		assert.Equal(f, "no-cache", f.RequireContent(key, data).CacheControl)
		f.RequireSelection(object.GetRequest{Key: key, Range: &object.Range{First: -1, Last: 200}}, data[len(data)-200:])
		assert.Equal(f, secondSHA[:], f.RequireSelection(object.GetRequest{Key: key, PartNumber: 2}, second).BodyChecksum.Value)
		head, err := f.Writer.Objects.HeadObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: key, PartNumber: 2})
		require.NoError(f, err)
		assert.EqualValues(f, len(first), head.Offset)
		_, parts, err := f.Writer.Objects.GetObjectParts(f.Ctx, testobject.Bucket, key)
		require.NoError(f, err)
		assert.Equal(f, codec.Part{Number: 3, Size: 100, Checksum: request.Parts[1].Checksum}, parts[1])
	})
}

func TestInvalidCompletionLeavesTheUploadOpen(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := f.GenerateData(codec.MinPartBytes + 10)
		valid := f.UploadParts(multipart.CreateUploadRequest{Key: "key", Algorithm: codec.ChecksumCRC32, ChecksumType: codec.ChecksumFullObject},
			data[:codec.MinPartBytes], data[codec.MinPartBytes:], nil)
		allParts := valid.Parts
		valid.Parts, valid.Size = allParts[:2], new(int64(len(data)))
		valid.Checksum = codec.Checksum{Algorithm: codec.ChecksumCRC32, Value: binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data))}
		for index, c := range []struct {
			modify   func(*multipart.CompleteRequest)
			expected error
		}{
			{func(r *multipart.CompleteRequest) { r.Parts = nil }, s3error.ErrNoParts},
			{func(r *multipart.CompleteRequest) { slices.Reverse(r.Parts) }, s3error.ErrInvalidPartOrder},
			{func(r *multipart.CompleteRequest) { r.Parts[1].Number = 4 }, s3error.ErrInvalidPart},
			{func(r *multipart.CompleteRequest) { r.Parts[1].ETag = r.Parts[0].ETag }, s3error.ErrInvalidPart},
			{func(r *multipart.CompleteRequest) { r.Parts[1].Checksum = r.Checksum }, s3error.ErrInvalidPart},
			{func(r *multipart.CompleteRequest) { r.Parts = allParts }, s3error.ErrEntityTooSmall},
			{func(r *multipart.CompleteRequest) { r.Checksum = r.Parts[0].Checksum }, s3error.ErrBadDigest},
			{func(r *multipart.CompleteRequest) { r.Size = new(int64(1)) }, s3error.ErrInvalidRequest},
			{func(r *multipart.CompleteRequest) { r.Condition.IfMatch = "*" }, s3error.ErrNoSuchKey},
			{func(r *multipart.CompleteRequest) { r.Key = "other" }, s3error.ErrNoSuchUpload},
			{func(r *multipart.CompleteRequest) { r.UploadID = "" }, s3error.ErrNoSuchUpload},
		} {
			request := valid
			request.Parts = slices.Clone(valid.Parts)
			c.modify(&request)
			require.ErrorIs(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, request)), c.expected, "case %d", index)
		}
		f.RequireAbsent("key")
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, valid)))
		assert.Equal(f, valid.Checksum, f.RequireContent("key", data).Checksum)
	})
}

func TestUploadValidatesParameters(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for algorithm, checksumType := range map[codec.ChecksumAlgorithm]codec.ChecksumType{
			codec.ChecksumNone: codec.ChecksumComposite, codec.ChecksumCRC64NVME: codec.ChecksumComposite, codec.ChecksumSHA1: codec.ChecksumFullObject,
		} {
			_, err := f.Writer.Uploads.CreateUpload(f.Ctx, multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: "key", Algorithm: algorithm, ChecksumType: checksumType})
			assert.ErrorIs(f, err, s3error.ErrInvalidRequest)
		}
		request := f.UploadParts(multipart.CreateUploadRequest{Key: "key", Algorithm: codec.ChecksumCRC64NVME}, nil)
		body := testobject.NewBody(nil)
		assert.ErrorIs(f, testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, request.UploadRef, codec.MaxPartCount+1, body)), s3error.ErrInvalidArgument)
		body.Algorithm = codec.ChecksumSHA1
		assert.ErrorIs(f, testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, request.UploadRef, 1, body)), s3error.ErrInvalidRequest)
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, request)))
		assert.Equal(f, codec.ChecksumFullObject, f.RequireContent("key", nil).Checksum.Type())
	})
}

func TestCopyPart(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := f.GenerateData(testobject.ExtentSize)
		f.PutObject("source", data)
		source, request := object.CopySource{Bucket: testobject.Bucket, Key: "source"}, f.UploadText("key", "replaced")
		assert.ErrorIs(f, testobject.GetError(f.Writer.Uploads.CopyPart(f.Ctx, request.UploadRef, 1, source, &object.Range{Last: testobject.ExtentSize})), s3error.ErrInvalidRange)
		assert.ErrorIs(f, testobject.GetError(f.Writer.Uploads.CopyPart(f.Ctx, request.UploadRef, 0, source, nil)), s3error.ErrInvalidArgument)
		part, err := f.Writer.Uploads.CopyPart(f.Ctx, request.UploadRef, 1, source, &object.Range{First: 5, Last: testobject.ExtentSize - 1})
		require.NoError(f, err)
		request.Parts[0].ETag = `"` + part.ETag + `"`
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireContent("key", data[5:])
	})
}
