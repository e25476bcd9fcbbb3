package object_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object"
)

func TestMultipartWithCompositeChecksum(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		const key = "reads\x00\x00.bam"
		first, second := f.generateData(object.MinPartBytes), f.generateData(100)
		request := f.uploadParts(object.CreateUploadRequest{Key: key, Algorithm: object.ChecksumSHA256, Metadata: object.Metadata{CacheControl: "no-cache"}}, first, []byte("unused"), second)
		listing, err := f.reader.ListParts(f.ctx, request.UploadRef, 1, 1)
		require.NoError(f, err)
		require.Len(f, listing.Parts, 1)
		assert.Equal(f, computeETag([]byte("unused")), listing.Parts[0].ETag)
		assert.True(f, listing.Truncated)

		request.Parts = slices.Delete(request.Parts, 1, 2)
		info, err := f.reader.CompleteUpload(f.ctx, request)
		require.NoError(f, err)
		assert.Zero(f, f.cluster.Nodes[1].Extents.Stats().WrittenBytes)
		assert.Empty(f, f.scanRecords(recordname.KindPart))
		firstMD5, secondMD5, firstSHA, secondSHA := md5.Sum(first), md5.Sum(second), sha256.Sum256(first), sha256.Sum256(second)
		composite := sha256.Sum256(append(firstSHA[:], secondSHA[:]...))
		assert.Equal(f, computeETag(append(firstMD5[:], secondMD5[:]...))+"-2", info.ETag)
		assert.Equal(f, object.Checksum{Algorithm: object.ChecksumSHA256, Value: composite[:], PartCount: 2}, info.Checksum)

		data := slices.Concat(first, second)
		assert.Equal(f, "no-cache", f.requireContent(key, data).CacheControl)
		f.requireSelection(object.GetRequest{Key: key, Range: &object.Range{First: -1, Last: 200}}, data[len(data)-200:])
		assert.Equal(f, secondSHA[:], f.requireSelection(object.GetRequest{Key: key, PartNumber: 2}, second).BodyChecksum.Value)
		head, err := f.writer.HeadObject(f.ctx, object.GetRequest{Bucket: bucket, Key: key, PartNumber: 2})
		require.NoError(f, err)
		assert.EqualValues(f, len(first), head.Offset)
		_, parts, err := f.writer.GetObjectParts(f.ctx, bucket, key)
		require.NoError(f, err)
		assert.Equal(f, object.Part{Number: 3, Size: 100, Checksum: request.Parts[1].Checksum}, parts[1])
	})
}

func TestInvalidCompletionLeavesTheUploadOpen(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		data := f.generateData(object.MinPartBytes + 10)
		valid := f.uploadParts(object.CreateUploadRequest{Key: "key", Algorithm: object.ChecksumCRC32, ChecksumType: object.ChecksumFullObject},
			data[:object.MinPartBytes], data[object.MinPartBytes:], nil)
		allParts := valid.Parts
		valid.Parts, valid.Size = allParts[:2], new(int64(len(data)))
		valid.Checksum = object.Checksum{Algorithm: object.ChecksumCRC32, Value: binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data))}
		for index, c := range []struct {
			modify   func(*object.CompleteRequest)
			expected error
		}{
			{func(r *object.CompleteRequest) { r.Parts = nil }, object.ErrNoParts},
			{func(r *object.CompleteRequest) { slices.Reverse(r.Parts) }, object.ErrInvalidPartOrder},
			{func(r *object.CompleteRequest) { r.Parts[1].Number = 4 }, object.ErrInvalidPart},
			{func(r *object.CompleteRequest) { r.Parts[1].ETag = r.Parts[0].ETag }, object.ErrInvalidPart},
			{func(r *object.CompleteRequest) { r.Parts[1].Checksum = r.Checksum }, object.ErrInvalidPart},
			{func(r *object.CompleteRequest) { r.Parts = allParts }, object.ErrEntityTooSmall},
			{func(r *object.CompleteRequest) { r.Checksum = r.Parts[0].Checksum }, object.ErrBadDigest},
			{func(r *object.CompleteRequest) { r.Size = new(int64(1)) }, object.ErrInvalidRequest},
			{func(r *object.CompleteRequest) { r.Condition.IfMatch = "*" }, object.ErrNoSuchKey},
			{func(r *object.CompleteRequest) { r.Key = "other" }, object.ErrNoSuchUpload},
			{func(r *object.CompleteRequest) { r.UploadID = "" }, object.ErrNoSuchUpload},
		} {
			request := valid
			request.Parts = slices.Clone(valid.Parts)
			c.modify(&request)
			require.ErrorIs(f, getError(f.writer.CompleteUpload(f.ctx, request)), c.expected, "case %d", index)
		}
		f.requireAbsent("key")
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, valid)))
		assert.Equal(f, valid.Checksum, f.requireContent("key", data).Checksum)
	})
}

func TestUploadValidatesParameters(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for algorithm, checksumType := range map[object.ChecksumAlgorithm]object.ChecksumType{
			object.ChecksumNone: object.ChecksumComposite, object.ChecksumCRC64NVME: object.ChecksumComposite, object.ChecksumSHA1: object.ChecksumFullObject,
		} {
			_, err := f.writer.CreateUpload(f.ctx, object.CreateUploadRequest{Bucket: bucket, Key: "key", Algorithm: algorithm, ChecksumType: checksumType})
			assert.ErrorIs(f, err, object.ErrInvalidRequest)
		}
		request := f.uploadParts(object.CreateUploadRequest{Key: "key", Algorithm: object.ChecksumCRC64NVME}, nil)
		body := newBody(nil)
		assert.ErrorIs(f, getError(f.writer.PutPart(f.ctx, request.UploadRef, object.MaxPartCount+1, body)), object.ErrInvalidArgument)
		body.Algorithm = object.ChecksumSHA1
		assert.ErrorIs(f, getError(f.writer.PutPart(f.ctx, request.UploadRef, 1, body)), object.ErrInvalidRequest)
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, request)))
		assert.Equal(f, object.ChecksumFullObject, f.requireContent("key", nil).Checksum.Type())
	})
}

func TestCopyPart(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		data := f.generateData(extentSize)
		f.putObject("source", data)
		source, request := object.CopySource{Bucket: bucket, Key: "source"}, f.uploadText("key", "replaced")
		assert.ErrorIs(f, getError(f.writer.CopyPart(f.ctx, request.UploadRef, 1, source, &object.Range{Last: extentSize})), object.ErrInvalidRange)
		assert.ErrorIs(f, getError(f.writer.CopyPart(f.ctx, request.UploadRef, 0, source, nil)), object.ErrInvalidArgument)
		part, err := f.writer.CopyPart(f.ctx, request.UploadRef, 1, source, &object.Range{First: 5, Last: extentSize - 1})
		require.NoError(f, err)
		request.Parts[0].ETag = `"` + part.ETag + `"`
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, request)))
		f.requireContent("key", data[5:])
	})
}

func (f *fixture) expireUploads(maxIdle time.Duration) (total object.UploadStats) {
	for set := range f.cluster.Topology.Sets {
		stats, err := f.reader.ExpireUploads(f.ctx, set, maxIdle)
		require.NoError(f, err)
		total.OpenCount += stats.OpenCount
		total.OpenBytes += stats.OpenBytes
		total.ExpiredCount += stats.ExpiredCount
	}
	return total
}

func TestOnlyIdleUploadsExpire(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		idle, active := f.uploadText("idle", "data"), f.uploadText("active", "data")
		commitStalled, err := f.writer.BeginCompletion(f.ctx, f.uploadText("stalled", "data"))
		require.NoError(f, err)
		time.Sleep(3 * time.Second)
		require.NoError(f, getError(f.writer.PutPart(f.ctx, active.UploadRef, 2, newBody([]byte("more")))))

		assert.Equal(f, object.UploadStats{OpenCount: 1, OpenBytes: 8, ExpiredCount: 2}, f.expireUploads(2*time.Second))
		assert.Len(f, f.scanRecords(recordname.KindPart), 2)
		assert.ErrorIs(f, getError(f.writer.CompleteUpload(f.ctx, idle)), object.ErrNoSuchUpload)
		assert.Error(f, commitStalled())
		assert.NoError(f, getError(f.writer.CompleteUpload(f.ctx, active)))
	})
}
