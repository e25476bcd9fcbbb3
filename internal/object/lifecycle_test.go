package object_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

const (
	expireAtOnce    = "<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>"
	temporaryFilter = "<Tag><Key>temporary</Key><Value>yes</Value></Tag>"
)

var temporaryTags = []codec.Pair{{Name: "temporary", Value: "yes"}}

func formatRules(filter, actions string) []byte {
	return []byte("<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter>" + actions + "</Rule></LifecycleConfiguration>")
}

func setRules(f *testobject.Fixture, document []byte) {
	require.NoError(f, f.Writer.Buckets.SetBucketConfiguration(f.Ctx, testobject.Bucket, recordname.KindLifecycle, document))
}

func beginPass(f *testobject.Fixture, key string) *object.LifecyclePass {
	pass, err := f.Reader.Objects.BeginLifecyclePass(f.Ctx, f.Reader.Objects.LocateObject(testobject.Bucket, key).Set, testobject.Bucket)
	require.NoError(f, err)
	return pass
}

func TestLifecycleNeverDeletesAConcurrentChange(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		setRules(f, formatRules(temporaryFilter, expireAtOnce))
		roundsByDeletedCount := map[int]int{}
		for round := range 2 * testobject.RaceRoundCount {
			key := fmt.Sprint(round)
			f.PutObject(key, []byte("data"))
			require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, key, temporaryTags))
			pass := beginPass(f, key)
			expire := func() error {
				deleted, err := pass.ExpirePage(f.Ctx)
				roundsByDeletedCount[len(deleted)]++
				return err
			}
			// Both changes remove the tag and keep the ETag.
			change := func() error { return f.TryPut(key, []byte("data")) }
			if round%2 == 0 {
				change = func() error { return f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, key, nil) }
			}
			results := f.RunRace(5*time.Millisecond, expire, change)
			require.NoError(f, results[0])
			if results[1] == nil {
				f.RequireContent(key, []byte("data"))
			} else {
				require.ErrorIs(f, results[1], s3error.ErrNoSuchKey)
			}
		}
		assert.Len(f, roundsByDeletedCount, 2, "the rounds must cover both orders")
	})
}

func TestRunningPassStopsWithItsRules(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		removeRules := func() { setRules(f, nil) }
		narrowRules := func() { setRules(f, formatRules(temporaryFilter, expireAtOnce)) }
		recreateBucket := func() {
			require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
			require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		}
		for _, change := range []func(){recreateBucket, removeRules, narrowRules} {
			setRules(f, formatRules("", expireAtOnce))
			pass := beginPass(f, "key")
			change()
			f.PutObject("key", []byte("data"))
			require.NoError(f, testobject.GetError(pass.ExpirePage(f.Ctx)))
			require.NoError(f, testobject.GetError(beginPass(f, "key").ExpirePage(f.Ctx)))
			f.RequireContent("key", []byte("data"))
		}
	})
}

func TestInterruptedPassAppliesNoRemovedRule(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		roundsByOutcome := map[error]int{}
		for delay := time.Duration(0); delay < 16*time.Millisecond; delay += time.Millisecond {
			key := delay.String()
			f.PutObject(key, nil)
			setRules(f, formatRules("<Prefix>"+key+"</Prefix>", expireAtOnce))
			pass := beginPass(f, key)
			var running sync.WaitGroup
			running.Go(func() { _, _ = pass.ExpirePage(f.Ctx) })
			time.Sleep(delay)
			f.Cluster.Network.Pause(f.Cluster.Address(1))
			setRules(f, nil)
			time.Sleep(record.ReorderingLimit)
			expected := testobject.GetError(f.Writer.Objects.StatObject(f.Ctx, testobject.Bucket, key))
			roundsByOutcome[expected]++

			f.Cluster.Network.Resume(f.Cluster.Address(1))
			running.Wait()
			f.Cluster.WaitUntilHealthy()
			require.Equal(f, expected, testobject.GetError(f.Writer.Objects.StatObject(f.Ctx, testobject.Bucket, key)), "delay=%v", delay)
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
		testobject.RunWithOptions(t, options, func(f *testobject.Fixture) {
			f.Writer, f.Reader = f.Cluster.Nodes[0], f.Cluster.Nodes[0]
			setRules(f, formatRules("<Prefix>tmp/</Prefix>", "<Expiration><Days>2</Days></Expiration>"+
				"<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"))
			const keyCount = 16
			for index := range keyCount {
				for _, prefix := range []string{"raw/", "tmp/"} {
					f.PutObject(fmt.Sprint(prefix, index), nil)
					f.UploadText(fmt.Sprint(prefix, index), "part")
				}
			}
			expectRemaining := func(count int) {
				for pass := beginPass(f, "key"); !pass.IsDone(); {
					require.NoError(f, testobject.GetError(pass.ExpirePage(f.Ctx)))
				}
				require.Len(f, f.ScanRecords(recordname.KindObject), count)
				require.Len(f, f.ScanRecords(recordname.KindUpload), count)
			}
			expectRemaining(2 * keyCount)
			commonOffset.Store(int64(clockError))
			time.Sleep(5 * time.Second)
			expectRemaining(keyCount)
		})
	}
}

func TestSchedulerAppliesRulesWithoutTheAssignedServer(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
		// The expired objects follow more than a page of others.
		for index := range codec.MaxPageEntries + 1 {
			f.PutObject(fmt.Sprint("kept/", index), nil)
		}
		putTemporary := func(key string) {
			f.PutObject(key, nil)
			require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, key, temporaryTags))
		}
		putTemporary("tmp/first")
		f.Cluster.Stop(0)
		setRules(f, formatRules(temporaryFilter, expireAtOnce))
		time.Sleep(30 * time.Second)
		f.RequireAbsent("tmp/first")
		putTemporary("tmp/second")
		time.Sleep(90 * time.Second)
		f.RequireAbsent("tmp/second")
		listing, err := f.Reader.Objects.ListObjects(f.Ctx, object.ListRequest{Bucket: testobject.Bucket, Limit: codec.MaxPageEntries})
		require.NoError(f, err)
		assert.True(f, listing.Truncated, "an object without the tag was deleted")
	})
}

func TestPassRepeatsThePageThatAnOutageHasInterrupted(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		setRules(f, formatRules("", expireAtOnce))
		failureCount := 0
		for delay := time.Duration(0); delay < 12*time.Millisecond; delay += time.Millisecond {
			f.PutObject("key", nil)
			pass := beginPass(f, "key")
			ctx, cancel := context.WithTimeout(f.Ctx, delay)
			_, err := pass.ExpirePage(ctx)
			cancel()
			if err != nil {
				failureCount++
				require.False(f, pass.IsDone(), "delay=%v", delay)
			}
			require.NoError(f, testobject.GetError(pass.ExpirePage(f.Ctx)))
			require.True(f, pass.IsDone())
			require.ErrorIs(f, testobject.GetError(f.Writer.Objects.StatObject(f.Ctx, testobject.Bucket, "key")), s3error.ErrNoSuchKey)
		}
		assert.Positive(f, failureCount)
	})
}

func TestResumedPassVisitsOnlyTheRemainingPages(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const abortUploads = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
		f.PutObject("key", nil)
		setRules(f, formatRules("", expireAtOnce+abortUploads))
		first := beginPass(f, "key")
		first.Resume("")
		require.NoError(f, testobject.GetError(first.ExpirePage(f.Ctx))) // the page of the uploads
		second := beginPass(f, "key")
		second.Resume(first.GetPosition())
		deleted, err := second.ExpirePage(f.Ctx)
		require.NoError(f, err)
		assert.Len(f, deleted, 1)
		assert.Empty(f, second.GetPosition())
	})
}
