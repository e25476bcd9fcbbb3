package object_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func setQuota(f *testobject.Fixture, maxBytes *int64) {
	require.NoError(f, testobject.GetError(f.Cluster.Nodes[1].Admin.SetQuota(f.Ctx, admin.QuotaRequest{Bucket: testobject.Bucket, QuotaBytes: maxBytes})))
}

func requireUsage(f *testobject.Fixture, expected codec.Usage) {
	f.Helper()
	time.Sleep(testobject.RaceDelay) // A write is acknowledged before it has reached the last disk.
	usage, err := f.Cluster.Nodes[2].Admin.MeasureUsage(f.Ctx, nil, false)
	require.NoError(f, err)
	require.Equal(f, expected, usage[testobject.Bucket])
}

func TestUsageFollowsWritesAndSurvivesFaults(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for index := range 10 {
			f.PutObject(fmt.Sprint(index), make([]byte, 100))
		}
		f.PutObject("0", make([]byte, testobject.ExtentSize))
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "1", object.Condition{}))
		upload := f.UploadText("multipart", "12345")
		requireUsage(f, codec.Usage{ObjectCount: 9, ObjectBytes: testobject.ExtentSize + 800, UploadBytes: 5})

		f.Cluster.Crash(0)
		require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, upload)))
		expected := codec.Usage{ObjectCount: 10, ObjectBytes: testobject.ExtentSize + 805}
		requireUsage(f, expected)
		for _, change := range []func(){func() { f.Cluster.Restart(0) }, func() { f.Cluster.ReplaceDisk(0, 0) }} {
			change()
			requireUsage(f, expected)
			f.Cluster.WaitUntilHealthy()
			requireUsage(f, expected)
		}
	})
}

func TestQuotaLimitsEveryWriteOfData(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := make([]byte, 400)
		setQuota(f, new(int64(1000)))
		// Overwrites exceed the quota in sum, but never in use.
		for range 5 {
			f.PutObject("source", data)
		}
		upload := f.UploadText("multipart", string(data))

		source := object.CopySource{Bucket: testobject.Bucket, Key: "source"}
		unknownSize := testobject.NewBody(data)
		unknownSize.Size = -1
		for index, err := range []error{
			f.TryPut("key", data),
			testobject.GetError(f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: "key", Body: unknownSize})),
			testobject.GetError(f.Writer.Objects.CopyObject(f.Ctx, object.CopyRequest{Bucket: testobject.Bucket, Key: "key", Source: source})),
			testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, upload.UploadRef, 2, testobject.NewBody(data))),
			testobject.GetError(f.Writer.Uploads.CopyPart(f.Ctx, upload.UploadRef, 2, source, nil)),
		} {
			assert.ErrorIs(f, err, quota.ErrExceeded, "write %d", index)
		}
		f.RequireAbsent("key")
		time.Sleep(6 * time.Second)
		f.Writer = f.Reader
		require.ErrorIs(f, f.TryPut("key", data), quota.ErrExceeded)

		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, "other"))
		require.NoError(f, testobject.GetError(f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: "other", Key: "key", Body: testobject.NewBody(data)})))
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, upload)))
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "source", object.Condition{}))
		f.PutObject("key", data)
		setQuota(f, nil)
		f.PutObject("unlimited", data)
	})
}

func TestQuotaOutlivesItsBucket(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		setQuota(f, new(int64(1)))
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		assert.ErrorIs(f, f.Writer.Buckets.SetQuota(f.Ctx, testobject.Bucket, nil), s3error.ErrNoSuchBucket)
		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		assert.ErrorIs(f, f.TryPut("key", []byte("data")), quota.ErrExceeded)
	})
}
