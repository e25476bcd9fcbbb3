package object_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/base/worker"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func runStepAtOnce(ctx context.Context, _, _ int, step func(context.Context) error) error {
	return step(ctx)
}

func createEntries(f *testobject.Fixture, prefix string, count int) []object.DeleteEntry {
	entries := make([]object.DeleteEntry, count)
	for index := range entries {
		entries[index].Key = fmt.Sprint(prefix, index)
	}
	worker.RunConcurrently(entries, 50, func(_ int, entry object.DeleteEntry) { f.PutObject(entry.Key, []byte("old")) })
	return entries
}

func deleteEntries(f *testobject.Fixture, entries []object.DeleteEntry, runStep object.StepRunner) error {
	results, err := f.Writer.Objects.DeleteObjects(f.Ctx, testobject.Bucket, entries, runStep)
	return errors.Join(append(results, err)...)
}

func requireEmptyListing(f *testobject.Fixture, prefix string) {
	listing, err := f.Reader.Objects.ListObjects(f.Ctx, object.ListRequest{Bucket: testobject.Bucket, Prefix: prefix, Limit: 10})
	require.NoError(f, err)
	require.Empty(f, listing.Objects)
}

func TestDeleteObjectsTakesOneRoundForAllKeys(t *testing.T) {
	for _, hasCachedLocks := range []bool{true, false} {
		testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
			const roundTrip = 10 * time.Millisecond
			entries := createEntries(f, "", 1000)
			f.Cluster.Network.SetDefaultLink(memnet.Link{Delay: roundTrip / 2})
			time.Sleep(2 * time.Second)
			for _, node := range f.Cluster.Nodes {
				if !hasCachedLocks {
					node.Records.ReleaseIdleLocks()
				}
			}
			time.Sleep(time.Second)
			stepCount, startTime := 0, time.Now()
			require.NoError(f, deleteEntries(f, entries, func(ctx context.Context, _, _ int, step func(context.Context) error) error {
				stepCount++
				return step(ctx)
			}))
			require.Equal(f, 1, stepCount)
			require.Less(f, time.Since(startTime), 6*roundTrip, "the bucket and the keys take two round trips each")
			requireEmptyListing(f, "")
		})
	}
}

func TestDeleteObjectsDividesRefusedSteps(t *testing.T) {
	const entryCount = 150
	for maxKeyCount, expectedStepCount := range map[int]int{1: entryCount, 64: 3} {
		testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
			var stepCount atomic.Int64
			require.NoError(f, deleteEntries(f, createEntries(f, "", entryCount), func(ctx context.Context, _, keyCount int, step func(context.Context) error) error {
				if keyCount > maxKeyCount {
					return fair.ErrOverloaded
				}
				stepCount.Add(1)
				return step(ctx)
			}))
			require.EqualValues(f, expectedStepCount, stepCount.Load())
			requireEmptyListing(f, "")
		})
	}
}

// Each round repeats some keys, reads and overwrites others meanwhile, and pauses or disconnects a server at a random time.
func TestBundledDeletionsSurviveFaultsAndApplyAtMostOnce(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		random, network := rand.New(rand.NewPCG(1, 2)), f.Cluster.Network
		for round := range 12 {
			prefix, faulty := fmt.Sprint(round, "/"), f.Cluster.Address(2+round%2)
			entries := createEntries(f, prefix, 60)
			injectFault := func() error {
				if round%3 == 0 {
					network.ResetConnections(f.Cluster.Address(0), faulty)
				} else {
					network.Pause(faulty)
				}
				return nil
			}
			read := func() error {
				if _, err := f.Reader.Objects.StatObject(f.Ctx, testobject.Bucket, entries[round].Key); !errors.Is(err, s3error.ErrNoSuchKey) {
					return err
				}
				return nil
			}
			shuffled := slices.Concat(entries, entries[:10])
			random.Shuffle(len(shuffled), func(first, second int) { shuffled[first], shuffled[second] = shuffled[second], shuffled[first] })
			require.NoError(f, errors.Join(f.RunRace(5*time.Millisecond, injectFault, read, func() error { return deleteEntries(f, shuffled, runStepAtOnce) })...))
			requireEmptyListing(f, prefix)

			for _, entry := range entries {
				f.PutObject(entry.Key, []byte("new"))
			}
			network.Resume(faulty) // It may now receive the bundle.
			time.Sleep(5 * time.Second)
			for _, entry := range entries {
				f.RequireContent(entry.Key, []byte("new"))
			}
			f.Cluster.WaitUntilHealthy()
		}
	})
}
