package bucket_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func TestRecreatedBucketInheritsNothing(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		expectedTags := []codec.Pair{{Name: "owner", Value: "lab"}}
		require.NoError(f, f.Writer.Buckets.SetBucketTags(f.Ctx, testobject.Bucket, expectedTags))
		upload := f.UploadText("upload", "data")
		f.PutObject("key", nil)
		require.NoError(f, f.Reader.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		require.ErrorIs(f, f.Reader.Buckets.DeleteBucket(f.Ctx, testobject.Bucket), s3error.ErrBucketNotEmpty)
		tags, err := f.Reader.Buckets.GetBucketTags(f.Ctx, testobject.Bucket)
		require.NoError(f, err)
		assert.Equal(f, expectedTags, tags)

		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "key", object.Condition{}))
		require.NoError(f, f.Reader.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		for index, err := range []error{
			f.TryPut("key", nil),
			f.TryPut("key", f.GenerateData(testobject.ExtentSize)),
			f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "key", object.Condition{}),
			f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket),
			testobject.GetError(f.Writer.Buckets.GetBucket(f.Ctx, testobject.Bucket)),
			testobject.GetError(f.Writer.Objects.GetObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: "key"})),
			testobject.GetError(f.Writer.Objects.ListObjects(f.Ctx, object.ListRequest{Bucket: testobject.Bucket, Limit: 1})),
			testobject.GetError(f.Writer.Uploads.CreateUpload(f.Ctx, multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: "key"})),
			testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, upload)),
		} {
			assert.ErrorIs(f, err, s3error.ErrNoSuchBucket, "operation %d", index)
		}

		require.NoError(f, f.Reader.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		assert.ErrorIs(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, upload)), s3error.ErrNoSuchUpload)
		listing, err := f.Writer.Uploads.ListUploads(f.Ctx, multipart.ListUploadsRequest{Bucket: testobject.Bucket, Limit: 10})
		require.NoError(f, err)
		assert.Empty(f, listing.Uploads)
		tags, err = f.Writer.Buckets.GetBucketTags(f.Ctx, testobject.Bucket)
		require.NoError(f, err)
		assert.Empty(f, tags)
		f.RequireAbsent("key")
		f.ExpireUploads(time.Hour)
		assert.Empty(f, f.ScanRecords(recordname.KindUpload))
		assert.Empty(f, f.ScanRecords(recordname.KindPart))
	})
}

func TestListBucketsSkipsDeletedOnes(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for index := range 4 {
			require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, fmt.Sprint("run-", index)))
		}
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, "run-1"))
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, "run-3"))
		for after, expected := range map[string]string{"": "run-0", "run-0": "run-2"} {
			buckets, truncated, err := f.Reader.Buckets.ListBuckets(f.Ctx, "run-", after, 1)
			require.NoError(f, err)
			require.Len(f, buckets, 1)
			assert.Equal(f, expected, buckets[0].Name)
			assert.Equal(f, after == "", truncated)
		}
	})
}

func TestPutAndDeleteBucketNeverBothSucceed(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		deletionCount := 0
		const roundCount = 100
		for round := range roundCount {
			key, data := fmt.Sprint(round), f.GenerateData([]int{10, object.MaxInlineBytes + 1}[round%2])
			results := f.RunRace(40*time.Millisecond, func() error { return f.TryPut(key, data) }, func() error { return f.Reader.Buckets.DeleteBucket(f.Ctx, testobject.Bucket) })
			if results[1] == nil {
				deletionCount++
				require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
				require.ErrorIs(f, results[0], s3error.ErrNoSuchBucket)
				f.RequireAbsent(key)
				continue
			}
			require.ErrorIs(f, results[1], s3error.ErrBucketNotEmpty)
			require.NoError(f, results[0])
			f.RequireContent(key, data)
			require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
		}
		assert.Positive(f, deletionCount)
		assert.Less(f, deletionCount, roundCount)
	})
}

func TestWriteAbortsStalledBucketDeletion(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		upload := f.UploadText("upload", "data")
		finishDeletion, err := f.Reader.Buckets.BeginDeletion(f.Ctx, testobject.Bucket)
		require.NoError(f, err)
		f.RequireAbsent("key")
		f.PutObject("key", nil)
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "key", object.Condition{}))

		require.Error(f, finishDeletion(), "an aborted deletion must fail even though the bucket is empty")
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, upload)))
	})
}

func TestRecoveryAbortsStalledBucketDeletion(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := []byte("data")
		f.PutObject("key", data)
		finishDeletion, err := f.Reader.Buckets.BeginDeletion(f.Ctx, testobject.Bucket)
		require.NoError(f, err)

		require.NoError(f, f.Writer.References.RecoverRecord(f.Ctx, f.Writer.Objects.LocateObject(testobject.Bucket, "key")))
		require.Error(f, finishDeletion())
		f.RequireContent("key", data)
	})
}

func findKeyInSet(f *testobject.Fixture, set int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(index); f.Writer.Objects.LocateObject(testobject.Bucket, key).Set == set {
			return key
		}
	}
}

func TestSetWithoutQuorumFailsOnlyItsOwnKeys(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		mainSet := f.Cluster.Topology.LocateSet(testobject.Bucket, "")
		unavailableKey, key := findKeyInSet(f, mainSet), findKeyInSet(f, 1-mainSet)
		defer f.Cluster.DetachSet(mainSet)()

		f.RequireAbsent(key)
		f.PutObject(key, f.GenerateData(testobject.ExtentSize))
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, f.UploadText(key, "data"))))
		f.RequireContent(key, []byte("data"))
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
		require.NoError(f, testobject.GetError(f.Reader.Buckets.GetBucket(f.Ctx, testobject.Bucket)))

		assert.ErrorIs(f, testobject.GetError(f.Reader.Objects.HeadObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: unavailableKey})), record.ErrUnavailable)
		assert.ErrorIs(f, testobject.GetError(f.Reader.Objects.ListObjects(f.Ctx, object.ListRequest{Bucket: testobject.Bucket, Limit: 1})), record.ErrUnavailable)
		assert.ErrorIs(f, f.Reader.Buckets.DeleteBucket(f.Ctx, testobject.Bucket), record.ErrUnavailable)
	})
}

func TestFirstWriteOpensAScopeThatCreationMissed(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		otherSet := 1 - f.Cluster.Topology.LocateSet(testobject.Bucket, "")
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		attachSet := f.Cluster.DetachSet(otherSet)
		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		attachSet()
		key := findKeyInSet(f, otherSet)
		f.RequireAbsent(key)
		f.PutObject(key, []byte("data"))
		f.RequireContent(key, []byte("data"))
	})
}
