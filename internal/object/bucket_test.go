package object_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
)

func TestBucketNames(t *testing.T) {
	for _, name := range []string{"abc", "1000-genomes.v2", strings.Repeat("a", 63)} {
		assert.NoError(t, object.ValidateBucketName(name))
	}
	for _, name := range []string{"", "ab", "Upper", "-abc", "abc.", "a..b", "a/b", "a_b", "a\x00b", "192.0.2.1", strings.Repeat("a", 64)} {
		assert.ErrorIs(t, object.ValidateBucketName(name), object.ErrInvalidBucketName, name)
	}
}

func TestRecreatedBucketInheritsNothing(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		expectedTags := []object.Pair{{Name: "owner", Value: "lab"}}
		require.NoError(f, f.writer.SetBucketTags(f.ctx, bucket, expectedTags))
		upload := f.uploadText("upload", "data")
		f.putObject("key", nil)
		require.NoError(f, f.reader.CreateBucket(f.ctx, bucket))
		require.ErrorIs(f, f.reader.DeleteBucket(f.ctx, bucket), object.ErrBucketNotEmpty)
		tags, err := f.reader.GetBucketTags(f.ctx, bucket)
		require.NoError(f, err)
		assert.Equal(f, expectedTags, tags)

		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, "key", object.Condition{}))
		require.NoError(f, f.reader.DeleteBucket(f.ctx, bucket))
		for index, err := range []error{
			f.tryPut("key", nil),
			f.tryPut("key", f.generateData(extentSize)),
			f.writer.DeleteObject(f.ctx, bucket, "key", object.Condition{}),
			f.writer.DeleteBucket(f.ctx, bucket),
			getError(f.writer.GetBucket(f.ctx, bucket)),
			getError(f.writer.GetObject(f.ctx, object.GetRequest{Bucket: bucket, Key: "key"})),
			getError(f.writer.ListObjects(f.ctx, object.ListRequest{Bucket: bucket, Limit: 1})),
			getError(f.writer.CreateUpload(f.ctx, object.CreateUploadRequest{Bucket: bucket, Key: "key"})),
			getError(f.writer.CompleteUpload(f.ctx, upload)),
		} {
			assert.ErrorIs(f, err, object.ErrNoSuchBucket, "operation %d", index)
		}

		require.NoError(f, f.reader.CreateBucket(f.ctx, bucket))
		assert.ErrorIs(f, getError(f.writer.CompleteUpload(f.ctx, upload)), object.ErrNoSuchUpload)
		listing, err := f.writer.ListUploads(f.ctx, object.ListUploadsRequest{Bucket: bucket, Limit: 10})
		require.NoError(f, err)
		assert.Empty(f, listing.Uploads)
		tags, err = f.writer.GetBucketTags(f.ctx, bucket)
		require.NoError(f, err)
		assert.Empty(f, tags)
		f.requireAbsent("key")
		f.expireUploads(time.Hour)
		assert.Empty(f, f.scanRecords(recordname.KindUpload))
		assert.Empty(f, f.scanRecords(recordname.KindPart))
	})
}

func TestListBucketsSkipsDeletedOnes(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for index := range 4 {
			require.NoError(f, f.writer.CreateBucket(f.ctx, fmt.Sprint("run-", index)))
		}
		require.NoError(f, f.writer.DeleteBucket(f.ctx, "run-1"))
		require.NoError(f, f.writer.DeleteBucket(f.ctx, "run-3"))
		for after, expected := range map[string]string{"": "run-0", "run-0": "run-2"} {
			buckets, truncated, err := f.reader.ListBuckets(f.ctx, "run-", after, 1)
			require.NoError(f, err)
			require.Len(f, buckets, 1)
			assert.Equal(f, expected, buckets[0].Name)
			assert.Equal(f, after == "", truncated)
		}
	})
}

func TestPutAndDeleteBucketNeverBothSucceed(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		deletionCount := 0
		const roundCount = 100
		for round := range roundCount {
			key, data := fmt.Sprint(round), f.generateData([]int{10, object.MaxInlineBytes + 1}[round%2])
			results := f.runRace(40*time.Millisecond, func() error { return f.tryPut(key, data) }, func() error { return f.reader.DeleteBucket(f.ctx, bucket) })
			if results[1] == nil {
				deletionCount++
				require.NoError(f, f.writer.CreateBucket(f.ctx, bucket))
				require.ErrorIs(f, results[0], object.ErrNoSuchBucket)
				f.requireAbsent(key)
				continue
			}
			require.ErrorIs(f, results[1], object.ErrBucketNotEmpty)
			require.NoError(f, results[0])
			f.requireContent(key, data)
			require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, key, object.Condition{}))
		}
		assert.Positive(f, deletionCount)
		assert.Less(f, deletionCount, roundCount)
	})
}

func TestWriteAbortsStalledBucketDeletion(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		upload := f.uploadText("upload", "data")
		finishDeletion, err := f.reader.BeginDeletion(f.ctx, bucket)
		require.NoError(f, err)
		f.requireAbsent("key")
		f.putObject("key", nil)
		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, "key", object.Condition{}))

		require.Error(f, finishDeletion(), "an aborted deletion must fail even though the bucket is empty")
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, upload)))
	})
}

func TestRecoveryAbortsStalledBucketDeletion(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		data := []byte("data")
		f.putObject("key", data)
		finishDeletion, err := f.reader.BeginDeletion(f.ctx, bucket)
		require.NoError(f, err)

		require.NoError(f, f.writer.RecoverRecord(f.ctx, f.writer.LocateObject(bucket, "key")))
		require.Error(f, finishDeletion())
		f.requireContent("key", data)
	})
}

func (f *fixture) findKeyInSet(set int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(index); f.writer.LocateObject(bucket, key).Set == set {
			return key
		}
	}
}

func TestSetWithoutQuorumFailsOnlyItsOwnKeys(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		mainSet := f.cluster.Topology.LocateSet(bucket, "")
		unavailableKey, key := f.findKeyInSet(mainSet), f.findKeyInSet(1-mainSet)
		defer f.cluster.DetachSet(mainSet)()

		f.requireAbsent(key)
		f.putObject(key, f.generateData(extentSize))
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, f.uploadText(key, "data"))))
		f.requireContent(key, []byte("data"))
		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, key, object.Condition{}))
		require.NoError(f, getError(f.reader.GetBucket(f.ctx, bucket)))

		assert.ErrorIs(f, getError(f.reader.HeadObject(f.ctx, object.GetRequest{Bucket: bucket, Key: unavailableKey})), record.ErrUnavailable)
		assert.ErrorIs(f, getError(f.reader.ListObjects(f.ctx, object.ListRequest{Bucket: bucket, Limit: 1})), record.ErrUnavailable)
		assert.ErrorIs(f, f.reader.DeleteBucket(f.ctx, bucket), record.ErrUnavailable)
	})
}

func TestFirstWriteOpensAScopeThatCreationMissed(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		otherSet := 1 - f.cluster.Topology.LocateSet(bucket, "")
		require.NoError(f, f.writer.DeleteBucket(f.ctx, bucket))
		attachSet := f.cluster.DetachSet(otherSet)
		require.NoError(f, f.writer.CreateBucket(f.ctx, bucket))
		attachSet()
		key := f.findKeyInSet(otherSet)
		f.requireAbsent(key)
		f.putObject(key, []byte("data"))
		f.requireContent(key, []byte("data"))
	})
}
