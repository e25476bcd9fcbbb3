package bucketconfig_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/object/codec"
	"skerry/internal/object/lifecycle"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// storeRules announces nothing, like a server that fails after its write. The author identifies the rules.
func storeRules(ctx context.Context, node *server.Node, bucket, author string) error {
	const document = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>7</Days></Expiration></Rule></LifecycleConfiguration>"
	return node.Buckets.SetBucketConfiguration(ctx, bucket, recordname.KindLifecycle, lifecycle.AppendAuthor([]byte(document), author))
}

func getConfiguration(f *testobject.Fixture, bucket string) bucketconfig.Configuration {
	configuration, err := f.Reader.Configurations.GetConfiguration(f.Ctx, bucket)
	require.NoError(f, err)
	return configuration
}

func TestChangeAppliesAtOnceIfAnnouncedAndWithinMaxAgeOtherwise(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		assert.Nil(f, getConfiguration(f, "absent").Lifecycle)
		time.Sleep(time.Minute)
		require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "FIRST"))
		f.Writer.Configurations.AnnounceChange(f.Ctx, testobject.Bucket)
		assert.Equal(f, "FIRST", getConfiguration(f, testobject.Bucket).LifecycleAuthor)

		require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "SECOND"))
		time.Sleep(bucketconfig.MaxAge)
		assert.Equal(f, "SECOND", getConfiguration(f, testobject.Bucket).LifecycleAuthor)
	})
}

func TestUnchangedConfigurationsAreNeitherReadAgainNorAwaited(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "FIRST"))
		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, "other"))
		first := getConfiguration(f, testobject.Bucket)
		for round := range 20 {
			require.NoError(f, storeRules(f.Ctx, f.Writer, "other", strconv.Itoa(round)))
			time.Sleep(time.Duration(round+1) * 700 * time.Millisecond)
			started := time.Now()
			assert.Same(f, first.Lifecycle, getConfiguration(f, testobject.Bucket).Lifecycle)
			assert.Nil(f, getConfiguration(f, fmt.Sprint("unused-", round)).Lifecycle)
			assert.Zero(f, time.Since(started))
		}
		listed, err := f.Reader.Configurations.ListRevisions(f.Ctx, recordname.KindLifecycle)
		require.NoError(f, err)
		expected, err := f.Reader.Buckets.ListConfigurations(f.Ctx, recordname.KindLifecycle)
		require.NoError(f, err)
		assert.Equal(f, expected, listed)
	})
}

// writeBucketRecord changes a bucket's state and leaves its documents.
func writeBucketRecord(f *testobject.Fixture, bucket codec.BucketRecord) {
	_, err := f.Writer.Records.Write(f.Ctx, f.ScanRecords(recordname.KindBucket)[0].Key, record.Write{ETag: "revision", Meta: bucket.EncodeMeta()})
	require.NoError(f, err)
}

func TestRecreatedBucketLosesTheCachedConfiguration(t *testing.T) {
	for version, recreateBucket := range map[format.Version]func(*testobject.Fixture){
		format.Version4: func(f *testobject.Fixture) { // as the previous release does
			writeBucketRecord(f, codec.BucketRecord{State: codec.BucketActive, Epoch: 4, BucketIdentity: codec.BucketIdentity{Generation: 4}})
		},
		format.Version5: func(f *testobject.Fixture) { // after a deletion whose server has failed
			writeBucketRecord(f, codec.BucketRecord{State: codec.BucketDeleted, Epoch: 3})
			require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		},
	} {
		testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, FormatVersion: version}, func(f *testobject.Fixture) {
			require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "FIRST"))
			require.NotNil(f, getConfiguration(f, testobject.Bucket).Lifecycle)
			recreateBucket(f)
			time.Sleep(bucketconfig.MaxAge)
			assert.Nil(f, getConfiguration(f, testobject.Bucket).Lifecycle, "format version %d", version)
		})
	}
}

func TestOutageOfAnotherSetFailsNoLookup(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "FIRST"))
		getConfiguration(f, testobject.Bucket)
		time.Sleep(time.Minute)
		defer f.Cluster.DetachSet(1 - f.ScanRecords(recordname.KindLifecycle)[0].Key.Set)()
		require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "SECOND"))
		time.Sleep(bucketconfig.MaxAge)
		require.Equal(f, "SECOND", getConfiguration(f, testobject.Bucket).LifecycleAuthor)
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			started := time.Now()
			getConfiguration(f, testobject.Bucket)
			assert.Zero(f, time.Since(started), "a bucket in use is read in the background")
		}
	})
}

func TestUnreadableConfigurationDelaysAdvisoryLookupsOnlyOnce(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storeRules(f.Ctx, f.Writer, testobject.Bucket, "FIRST"))
		attachSet := f.Cluster.DetachSet(f.ScanRecords(recordname.KindLifecycle)[0].Key.Set)
		var delay time.Duration
		for range 100 {
			started := time.Now()
			assert.Nil(f, f.Reader.Configurations.GetAdvisoryConfiguration(f.Ctx, testobject.Bucket).Lifecycle)
			delay += time.Since(started)
			time.Sleep(130 * time.Millisecond)
		}
		assert.LessOrEqual(f, delay, 100*time.Millisecond)
		_, err := f.Reader.Configurations.GetConfiguration(f.Ctx, testobject.Bucket)
		assert.ErrorIs(f, err, record.ErrUnavailable)
		attachSet()
		time.Sleep(11 * time.Second)
		assert.NotNil(f, getConfiguration(f, testobject.Bucket).Lifecycle)
	})
}

func TestNoLookupExceedsMaxAgeUnderFaults(t *testing.T) {
	for seed := range uint64(4) {
		testobject.Run(t, func(f *testobject.Fixture) {
			ctx, cancel := context.WithTimeout(f.Ctx, 2*time.Minute)
			defer cancel()
			var tasks sync.WaitGroup
			repeatUntilEnd := func(stream uint64, maxPause time.Duration, step func(*rand.Rand)) {
				random := rand.New(rand.NewPCG(seed, stream))
				tasks.Go(func() {
					for ctx.Err() == nil {
						time.Sleep(time.Duration(random.Int64N(int64(maxPause))))
						step(random)
					}
				})
			}
			var mutex sync.Mutex
			acknowledgedAt := map[int]time.Time{} // by the number of the rules
			number, answerCount := 0, 0
			repeatUntilEnd(10, 6*time.Second, func(random *rand.Rand) {
				if number++; storeRules(ctx, f.Cluster.Nodes[random.IntN(4)], testobject.Bucket, strconv.Itoa(number)) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					acknowledgedAt[number] = time.Now()
				}
			})
			repeatUntilEnd(11, 8*time.Second, func(random *rand.Rand) {
				// Two paused servers leave no quorum.
				for _, index := range random.Perm(4)[:1+random.IntN(2)] {
					f.Cluster.Network.Pause(f.Cluster.Address(index))
					defer f.Cluster.Network.Resume(f.Cluster.Address(index))
				}
				time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
			})
			for index, node := range f.Cluster.Nodes {
				repeatUntilEnd(uint64(index), time.Duration(1+index*index)*100*time.Millisecond, func(*rand.Rand) {
					arrival := time.Now()
					configuration, err := node.Configurations.GetConfiguration(ctx, testobject.Bucket)
					if err != nil {
						return
					}
					actual, _ := strconv.Atoi(configuration.LifecycleAuthor)
					mutex.Lock()
					defer mutex.Unlock()
					answerCount++
					for later, acknowledged := range acknowledgedAt {
						if later > actual {
							assert.Less(f, arrival.Sub(acknowledged), bucketconfig.MaxAge, "seed=%d, server=%d: rules %d instead of %d", seed, index, actual, later)
						}
					}
				})
			}
			tasks.Wait()
			assert.Greater(f, len(acknowledgedAt), 10)
			assert.Greater(f, answerCount, 1000)
		})
	}
}
