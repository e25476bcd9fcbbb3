package bucketconfig_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/bucket"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/server"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// storePolicy announces nothing. The number identifies the policy.
func storePolicy(ctx context.Context, node *server.Node, number int) error {
	return storeAndAnnouncePolicy(ctx, node, number, func() {})
}

func storeAndAnnouncePolicy(ctx context.Context, node *server.Node, number int, announce func()) error {
	document := fmt.Appendf(nil, `{"Statement": {"Effect": "Deny", "Principal": {"AWS": %q}, "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::%s"}}`,
		policy.Principal{KeyID: strconv.Itoa(number)}.FormatARN(), testobject.Bucket)
	encoded := (&policy.BucketAccess{Policy: policy.LoadBucketPolicy(document)}).Encode()
	return node.Buckets.UpdateAccess(ctx, testobject.Bucket, func([]byte) ([]byte, error) { return encoded, nil }, announce)
}

// findPolicyNumber returns 0 for a bucket without a policy.
func findPolicyNumber(ctx context.Context, node *server.Node) (number int, err error) {
	current, _, err := node.Configurations.GetAccess(ctx, testobject.Bucket)
	if current == nil {
		return 0, err
	}
	return strconv.Atoi(current.Policy.ListPrincipals()[0].KeyID)
}

func requirePolicyNumber(f *testobject.Fixture, node *server.Node, expected int) {
	f.Helper()
	actual, err := findPolicyNumber(f.Ctx, node)
	require.NoError(f, err)
	require.Equal(f, expected, actual)
}

func locateDocumentSet(f *testobject.Fixture) int {
	return f.Writer.Layout.Current().LocateSet(testobject.Bucket, "")
}

func TestPolicyOutlastsTheQuorumOfItsSetWithoutAWait(t *testing.T) {
	for number := range 2 {
		testobject.Run(t, func(f *testobject.Fixture) {
			if number > 0 {
				require.NoError(f, storePolicy(f.Ctx, f.Writer, number))
			}
			requirePolicyNumber(f, f.Reader, number)
			time.Sleep(time.Minute)
			f.Cluster.DetachSet(locateDocumentSet(f))
			for range 100 {
				started := time.Now()
				requirePolicyNumber(f, f.Reader, number)
				assert.Zero(f, time.Since(started))
				time.Sleep(100 * time.Millisecond)
			}
			requirePolicyNumber(f, f.Cluster.Nodes[2], number) // This server has cached nothing.

			f.Cluster.DetachSet(1 - locateDocumentSet(f))
			time.Sleep(bucketconfig.MaxAge)
			assert.ErrorIs(f, testobject.GetError(findPolicyNumber(f.Ctx, f.Reader)), record.ErrUnavailable)
		})
	}
}

func TestChangeThatMissesASetAppliesAndIsCompletedLater(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storePolicy(f.Ctx, f.Writer, 1))
		attachSet := f.Cluster.DetachSet(1 - locateDocumentSet(f))
		require.ErrorIs(f, storePolicy(f.Ctx, f.Writer, 2), bucket.ErrPartlyCopied)
		requirePolicyNumber(f, f.Reader, 2)
		attachSet()
		f.Cluster.WaitUntilHealthy()
		require.NoError(f, f.Writer.Buckets.RepairAccessCopies(f.Ctx, locateDocumentSet(f)))
		defer f.Cluster.DetachSet(locateDocumentSet(f))()
		requirePolicyNumber(f, f.Cluster.Nodes[2], 2)
	})
}

func TestChangeThatMissesASetOutlastsAnOutageOfTheOtherSet(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storePolicy(f.Ctx, f.Writer, 1))
		attachSet := f.Cluster.DetachSet(1 - locateDocumentSet(f))
		require.ErrorIs(f, storePolicy(f.Ctx, f.Writer, 2), bucket.ErrPartlyCopied)
		requirePolicyNumber(f, f.Reader, 2)
		attachSet()
		defer f.Cluster.DetachSet(locateDocumentSet(f))()
		time.Sleep(bucketconfig.MaxAge)
		var violation error
		if number, err := findPolicyNumber(f.Ctx, f.Reader); err == nil && number != 2 {
			violation = fmt.Errorf("policy number=%d applies after number=2", number)
		}
		knownbug.Expect(t, "a set that missed an unacknowledged change serves the previous policy", violation)
	})
}

func TestRecreatedBucketHasNoCopyOfTheEarlierPolicy(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storePolicy(f.Ctx, f.Writer, 1))
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
		defer f.Cluster.DetachSet(locateDocumentSet(f))()
		requirePolicyNumber(f, f.Reader, 0)
	})
}

// No server is told of the deletion, like one that is paused.
func TestRecreatedBucketNeverGetsACachedPolicyOfTheEarlierOne(t *testing.T) {
	for _, awaitsDeletion := range []bool{true, false} {
		testobject.Run(t, func(f *testobject.Fixture) {
			require.NoError(f, storePolicy(f.Ctx, f.Writer, 1))
			_, validUntil, err := f.Reader.Configurations.GetAccess(f.Ctx, testobject.Bucket)
			require.NoError(f, err)
			var deletion sync.WaitGroup
			defer deletion.Wait()
			deletion.Go(func() { assert.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket)) })
			time.Sleep(100 * time.Millisecond)
			if awaitsDeletion {
				deletion.Wait()
			}
			require.NoError(f, f.Cluster.Nodes[2].Buckets.CreateBucket(f.Ctx, testobject.Bucket))
			require.GreaterOrEqual(f, f.Reader.Transport.Clock().Stalls().Now(), validUntil)
			requirePolicyNumber(f, f.Reader, 0)
			deletion.Wait()
			require.NoError(f, testobject.GetError(f.Reader.Buckets.GetBucket(f.Ctx, testobject.Bucket)))
		})
	}
}

func TestRecreatedBucketNeverGetsACachedPolicyThatWasNotCopied(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		recreateBeforeTheCopies := func() {
			requirePolicyNumber(f, f.Reader, 1)
			require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
			require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
			requirePolicyNumber(f, f.Reader, 0)
		}
		require.NoError(f, storeAndAnnouncePolicy(f.Ctx, f.Writer, 1, recreateBeforeTheCopies))
	})
}

func TestPolicyNeedsAFinalizedUpgrade(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4}, func(f *testobject.Fixture) {
		require.ErrorIs(f, storePolicy(f.Ctx, f.Writer, 1), format.ErrNotFinalized)
		requirePolicyNumber(f, f.Reader, 0)
	})
}

func TestInventedNamesCauseFewReadsAndNoEntries(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, storePolicy(f.Ctx, f.Writer, 1))
		ctx := fair.WithOwner(f.Ctx, fair.Anonymous)
		// countAnswers looks up 2,000 names in one second.
		countAnswers := func() (answerCount int) {
			results := make([]error, 2000)
			var lookups sync.WaitGroup
			for index := range results {
				lookups.Go(func() { _, _, results[index] = f.Reader.Configurations.GetAccess(ctx, fmt.Sprint("invented-", index)) })
				time.Sleep(time.Second / time.Duration(len(results)))
			}
			lookups.Wait()
			for _, err := range results {
				if err == nil {
					answerCount++
				} else if !errors.Is(err, fair.ErrOverloaded) {
					require.ErrorIs(f, err, record.ErrUnavailable)
					answerCount++
				}
			}
			return answerCount
		}
		assert.Equal(f, 2000, countAnswers(), "the watcher answers them")
		defer f.Cluster.DetachSet(1 - locateDocumentSet(f))()
		time.Sleep(bucketconfig.MaxAge)
		assert.Less(f, countAnswers(), 200, "each answer or failure is now a read")
		assert.Zero(f, f.Reader.Configurations.CountAccessEntries())
		number, err := findPolicyNumber(ctx, f.Reader)
		require.NoError(f, err)
		assert.Equal(f, 1, number)
	})
}

func TestNoPolicyOutlastsItsValidityUnderFaults(t *testing.T) {
	for seed := range uint64(4) {
		testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, DisksPerServer: 3}, func(f *testobject.Fixture) {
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
			acknowledgedAt := map[int]time.Time{} // by the number of the policy
			type answer struct {
				number     int
				validUntil time.Time
			}
			var answers []answer
			number := 0
			repeatUntilEnd(10, 3*time.Second, func(random *rand.Rand) {
				if number++; storePolicy(ctx, f.Cluster.Nodes[random.IntN(4)], number) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					acknowledgedAt[number] = time.Now()
				}
			})
			repeatUntilEnd(11, 12*time.Second, func(random *rand.Rand) {
				if random.IntN(3) == 0 {
					address := f.Cluster.Address(random.IntN(4))
					f.Cluster.Network.Pause(address)
					defer f.Cluster.Network.Resume(address)
				} else {
					set := []int{locateDocumentSet(f), random.IntN(3)}[random.IntN(2)]
					for _, node := range f.Cluster.Nodes {
						defer node.Replicas.Attach(node.Replicas.Store(set))
						node.Replicas.Detach(set)
					}
				}
				time.Sleep(time.Duration(random.Int64N(int64(8 * time.Second))))
			})
			for index, node := range f.Cluster.Nodes {
				repeatUntilEnd(uint64(index), time.Duration(1+index*index)*100*time.Millisecond, func(*rand.Rand) {
					current, validUntil, err := node.Configurations.GetAccess(ctx, testobject.Bucket)
					if err != nil {
						return
					}
					given := answer{validUntil: time.Now().Add(validUntil - node.Transport.Clock().Stalls().Now())}
					if current != nil {
						given.number, _ = strconv.Atoi(current.Policy.ListPrincipals()[0].KeyID)
					}
					mutex.Lock()
					defer mutex.Unlock()
					answers = append(answers, given)
				})
			}
			tasks.Wait()
			for _, given := range answers {
				for later, acknowledged := range acknowledgedAt {
					if later > given.number {
						require.LessOrEqual(f, given.validUntil.Sub(acknowledged), bucketconfig.MaxAge, "seed=%d: policy %d instead of %d", seed, given.number, later)
					}
				}
			}
			assert.Greater(f, len(acknowledgedAt), 10)
			assert.Greater(f, len(answers), 1000)
		})
	}
}
