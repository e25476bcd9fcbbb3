package object_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/object"
)

func (f *fixture) setQuota(maxBytes *int64) {
	require.NoError(f, getError(f.cluster.Nodes[1].Admin.SetQuota(f.ctx, admin.QuotaRequest{Bucket: bucket, QuotaBytes: maxBytes})))
}

func (f *fixture) requireUsage(expected object.Usage) {
	f.Helper()
	time.Sleep(raceDelay) // A write is acknowledged before it has reached the last disk.
	usage, err := f.cluster.Nodes[2].Admin.MeasureUsage(f.ctx, nil)
	require.NoError(f, err)
	require.Equal(f, expected, usage[bucket])
}

func TestUsageFollowsWritesAndSurvivesFaults(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for index := range 10 {
			f.putObject(fmt.Sprint(index), make([]byte, 100))
		}
		f.putObject("0", make([]byte, extentSize))
		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, "1", object.Condition{}))
		upload := f.uploadText("multipart", "12345")
		f.requireUsage(object.Usage{ObjectCount: 9, ObjectBytes: extentSize + 800, UploadBytes: 5})

		f.cluster.Crash(0)
		require.NoError(f, getError(f.reader.CompleteUpload(f.ctx, upload)))
		expected := object.Usage{ObjectCount: 10, ObjectBytes: extentSize + 805}
		f.requireUsage(expected)
		for _, change := range []func(){func() { f.cluster.Restart(0) }, func() { f.cluster.ReplaceDisk(0, 0) }} {
			change()
			f.requireUsage(expected)
			f.cluster.WaitUntilHealthy()
			f.requireUsage(expected)
		}
	})
}

func TestQuotaLimitsEveryWriteOfData(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		data := make([]byte, 400)
		f.setQuota(new(int64(1000)))
		// Overwrites exceed the quota in sum, but never in use.
		for range 5 {
			f.putObject("source", data)
		}
		upload := f.uploadText("multipart", string(data))

		source := object.CopySource{Bucket: bucket, Key: "source"}
		unknownSize := newBody(data)
		unknownSize.Size = -1
		for index, err := range []error{
			f.tryPut("key", data),
			getError(f.writer.PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: "key", Body: unknownSize})),
			getError(f.writer.CopyObject(f.ctx, object.CopyRequest{Bucket: bucket, Key: "key", Source: source})),
			getError(f.writer.PutPart(f.ctx, upload.UploadRef, 2, newBody(data))),
			getError(f.writer.CopyPart(f.ctx, upload.UploadRef, 2, source, nil)),
		} {
			assert.ErrorIs(f, err, object.ErrQuotaExceeded, "write %d", index)
		}
		f.requireAbsent("key")
		time.Sleep(6 * time.Second)
		f.writer = f.reader
		require.ErrorIs(f, f.tryPut("key", data), object.ErrQuotaExceeded)

		require.NoError(f, f.writer.CreateBucket(f.ctx, "other"))
		require.NoError(f, getError(f.writer.PutObject(f.ctx, object.PutRequest{Bucket: "other", Key: "key", Body: newBody(data)})))
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, upload)))
		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, "source", object.Condition{}))
		f.putObject("key", data)
		f.setQuota(nil)
		f.putObject("unlimited", data)
	})
}

func TestQuotaOutlivesItsBucket(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		f.setQuota(new(int64(1)))
		require.NoError(f, f.writer.DeleteBucket(f.ctx, bucket))
		assert.ErrorIs(f, f.writer.SetQuota(f.ctx, bucket, nil), object.ErrNoSuchBucket)
		require.NoError(f, f.writer.CreateBucket(f.ctx, bucket))
		assert.ErrorIs(f, f.tryPut("key", []byte("data")), object.ErrQuotaExceeded)
	})
}
