package bucket_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func getGeneration(f *testobject.Fixture) uint64 {
	identity, err := f.Reader.Buckets.FindBucketInAnySet(f.Ctx, testobject.Bucket)
	require.NoError(f, err)
	return identity.Generation
}

func TestDeletedBucketLeavesNothingToListAndKeepsItsEpoch(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for range 3 {
			previous := getGeneration(f)
			require.NoError(f, f.Writer.Buckets.SetBucketConfiguration(f.Ctx, testobject.Bucket, recordname.KindCORS, []byte("rules")))
			require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
			assert.Empty(f, f.ScanRecords(recordname.KindBucket))
			assert.Empty(f, f.ScanRecords(recordname.KindCORS))
			require.NoError(f, f.Reader.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
			require.Greater(f, getGeneration(f), previous)
		}
		f.PutObject("key", nil)
	})
}

func TestBucketsThatWereDeletedBeforeTheUpgradeAreRemovedAfterIt(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4, Heal: heal.Settings{UploadExpiry: time.Minute}}, func(f *testobject.Fixture) {
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		require.NoError(f, f.Writer.Buckets.RemoveDeletedBuckets(f.Ctx, 0))
		assert.Len(f, f.ScanRecords(recordname.KindBucket), 1)
		assert.Empty(f, f.ScanRecords(recordname.KindDeletedBucket))

		require.NoError(f, testobject.GetError(f.Writer.Admin.FinalizeUpgrade(f.Ctx, admin.FinalizeRequest{FormatVersion: format.Newest})))
		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, "other"))
		time.Sleep(3 * time.Minute) // The expiry of uploads runs.
		assert.Len(f, f.ScanRecords(recordname.KindBucket), 1)
		require.NoError(f, testobject.GetError(f.Reader.Buckets.GetBucket(f.Ctx, "other")))
		require.NoError(f, f.Reader.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		assert.EqualValues(f, 4, getGeneration(f))
	})
}

func TestPausedCreationReusesNoEpoch(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		finishCreation, err := f.Reader.Buckets.BeginCreation(f.Ctx, testobject.Bucket)
		require.NoError(f, err)
		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		assert.Error(f, finishCreation())
	})
}
