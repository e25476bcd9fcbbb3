package rulecache_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/testutil/testobject"
)

func storeRules(f *testobject.Fixture) {
	const document = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>7</Days></Expiration></Rule></LifecycleConfiguration>"
	require.NoError(f, f.Writer.Buckets.SetBucketConfiguration(f.Ctx, testobject.Bucket, recordname.KindLifecycle, []byte(document)))
}

func hasRules(f *testobject.Fixture) bool {
	return f.Reader.LifecycleRules.GetRules(f.Ctx, testobject.Bucket) != nil
}

func TestChangeReachesOtherServersWithOrWithoutItsAnnouncement(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		assert.False(f, hasRules(f))
		storeRules(f)
		f.Writer.LifecycleRules.AnnounceChange(f.Ctx, testobject.Bucket)
		assert.True(f, hasRules(f))

		require.NoError(f, f.Writer.Buckets.SetBucketConfiguration(f.Ctx, testobject.Bucket, recordname.KindLifecycle, nil))
		assert.True(f, hasRules(f), "a request must not read the rules")
		time.Sleep(5*time.Minute + time.Second)
		assert.False(f, hasRules(f))
	})
}

func TestUnreadableRulesDelayResponsesOnlyOnce(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		storeRules(f)
		attachSet := f.Cluster.DetachSet(f.ScanRecords(recordname.KindLifecycle)[0].Key.Set)
		started := time.Now()
		for range 10 {
			assert.False(f, hasRules(f))
		}
		assert.LessOrEqual(f, time.Since(started), 100*time.Millisecond)
		attachSet()
		time.Sleep(11 * time.Second)
		assert.True(f, hasRules(f))
	})
}
