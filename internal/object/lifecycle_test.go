package object_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const (
	expireAtOnce    = "<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>"
	temporaryFilter = "<Tag><Key>temporary</Key><Value>yes</Value></Tag>"
)

var temporaryTags = []object.Pair{{Name: "temporary", Value: "yes"}}

func formatRules(filter, actions string) []byte {
	return []byte("<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter>" + actions + "</Rule></LifecycleConfiguration>")
}

func (f *fixture) setRules(document []byte) {
	require.NoError(f, f.writer.SetBucketConfiguration(f.ctx, bucket, recordname.KindLifecycle, document))
}

func (f *fixture) beginPass(key string) *object.LifecyclePass {
	pass, err := f.reader.BeginLifecyclePass(f.ctx, f.reader.LocateObject(bucket, key).Set, bucket)
	require.NoError(f, err)
	return pass
}

func runTestWithOptions(t *testing.T, options testnode.Options, test func(f *fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, options)
		last := cluster.Nodes[len(cluster.Nodes)-1].Objects
		f := &fixture{T: t, ctx: t.Context(), cluster: cluster, writer: last, reader: last}
		require.NoError(t, f.writer.CreateBucket(f.ctx, bucket))
		test(f)
	})
}

func TestLifecycleNeverDeletesAConcurrentChange(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		f.setRules(formatRules(temporaryFilter, expireAtOnce))
		roundsByDeletedCount := map[int]int{}
		for round := range 2 * raceRoundCount {
			key := fmt.Sprint(round)
			f.putObject(key, []byte("data"))
			require.NoError(f, f.writer.SetObjectTags(f.ctx, bucket, key, temporaryTags))
			pass := f.beginPass(key)
			expire := func() error {
				deleted, err := pass.ExpirePage(f.ctx)
				roundsByDeletedCount[len(deleted)]++
				return err
			}
			// Both changes remove the tag and keep the ETag.
			change := func() error { return f.tryPut(key, []byte("data")) }
			if round%2 == 0 {
				change = func() error { return f.writer.SetObjectTags(f.ctx, bucket, key, nil) }
			}
			results := f.runRace(5*time.Millisecond, expire, change)
			require.NoError(f, results[0])
			if results[1] == nil {
				f.requireContent(key, []byte("data"))
			} else {
				require.ErrorIs(f, results[1], object.ErrNoSuchKey)
			}
		}
		assert.Len(f, roundsByDeletedCount, 2, "the rounds must cover both orders")
	})
}

func TestRunningPassStopsWithItsRules(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		removeRules := func() { f.setRules(nil) }
		narrowRules := func() { f.setRules(formatRules(temporaryFilter, expireAtOnce)) }
		recreateBucket := func() {
			require.NoError(f, f.writer.DeleteBucket(f.ctx, bucket))
			require.NoError(f, f.writer.CreateBucket(f.ctx, bucket))
		}
		for _, change := range []func(){recreateBucket, removeRules, narrowRules} {
			f.setRules(formatRules("", expireAtOnce))
			pass := f.beginPass("key")
			change()
			f.putObject("key", []byte("data"))
			require.NoError(f, getError(pass.ExpirePage(f.ctx)))
			require.NoError(f, getError(f.beginPass("key").ExpirePage(f.ctx)))
			f.requireContent("key", []byte("data"))
		}
	})
}

func TestInterruptedPassAppliesNoRemovedRule(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		roundsByOutcome := map[error]int{}
		for delay := time.Duration(0); delay < 16*time.Millisecond; delay += time.Millisecond {
			key := delay.String()
			f.putObject(key, nil)
			f.setRules(formatRules("<Prefix>"+key+"</Prefix>", expireAtOnce))
			pass := f.beginPass(key)
			var running sync.WaitGroup
			running.Go(func() { _, _ = pass.ExpirePage(f.ctx) })
			time.Sleep(delay)
			f.cluster.Network.Pause(f.cluster.Address(1))
			f.setRules(nil)
			time.Sleep(record.ReorderingLimit)
			expected := getError(f.writer.StatObject(f.ctx, bucket, key))
			roundsByOutcome[expected]++

			f.cluster.Network.Resume(f.cluster.Address(1))
			running.Wait()
			f.cluster.WaitUntilHealthy()
			require.Equal(f, expected, getError(f.writer.StatObject(f.ctx, bucket, key)), "delay=%v", delay)
		}
		assert.Len(f, roundsByOutcome, 2, "the delays must cover the whole pass")
	})
}

func TestLifecycleAgesFollowTheMajorityOfClocks(t *testing.T) {
	const clockError = 4 * 24 * time.Hour
	for _, firstServerOffset := range []time.Duration{clockError, -clockError} {
		var commonOffset atomic.Int64
		options := testnode.Options{ServerCount: 4, Configure: func(node *server.NodeOptions) {
			var offset time.Duration
			if node.Self == 0 {
				offset = firstServerOffset
			}
			node.ReadWallClock = func() time.Time { return time.Now().Add(offset + time.Duration(commonOffset.Load())) }
		}}
		runTestWithOptions(t, options, func(f *fixture) {
			f.writer, f.reader = f.cluster.Nodes[0].Objects, f.cluster.Nodes[0].Objects
			f.setRules(formatRules("<Prefix>tmp/</Prefix>", "<Expiration><Days>2</Days></Expiration>"+
				"<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"))
			const keyCount = 16
			for index := range keyCount {
				for _, prefix := range []string{"raw/", "tmp/"} {
					f.putObject(fmt.Sprint(prefix, index), nil)
					f.uploadText(fmt.Sprint(prefix, index), "part")
				}
			}
			expectRemaining := func(count int) {
				for pass := f.beginPass("key"); !pass.IsDone(); {
					require.NoError(f, getError(pass.ExpirePage(f.ctx)))
				}
				require.Len(f, f.scanRecords(recordname.KindObject), count)
				require.Len(f, f.scanRecords(recordname.KindUpload), count)
			}
			expectRemaining(2 * keyCount)
			commonOffset.Store(int64(clockError))
			time.Sleep(5 * time.Second)
			expectRemaining(keyCount)
		})
	}
}

func TestSchedulerAppliesRulesWithoutTheAssignedServer(t *testing.T) {
	runTestWithOptions(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		// The expired objects follow more than a page of others.
		for index := range object.MaxPageEntries + 1 {
			f.putObject(fmt.Sprint("kept/", index), nil)
		}
		putTemporary := func(key string) {
			f.putObject(key, nil)
			require.NoError(f, f.writer.SetObjectTags(f.ctx, bucket, key, temporaryTags))
		}
		putTemporary("tmp/first")
		f.cluster.Stop(0)
		f.setRules(formatRules(temporaryFilter, expireAtOnce))
		time.Sleep(30 * time.Second)
		f.requireAbsent("tmp/first")
		putTemporary("tmp/second")
		time.Sleep(90 * time.Second)
		f.requireAbsent("tmp/second")
		listing, err := f.reader.ListObjects(f.ctx, object.ListRequest{Bucket: bucket, Limit: object.MaxPageEntries})
		require.NoError(f, err)
		assert.True(f, listing.Truncated, "an object without the tag was deleted")
	})
}

func TestConfigurationNeedsFormatVersion2(t *testing.T) {
	runTestWithOptions(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version1}, func(f *fixture) {
		err := f.writer.SetBucketConfiguration(f.ctx, bucket, recordname.KindLifecycle, formatRules("", expireAtOnce))
		assert.ErrorIs(f, err, format.ErrNotFinalized)
		f.setRules(nil)
		assert.Empty(f, f.scanRecords(recordname.KindLifecycle))
	})
}
