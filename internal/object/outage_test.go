package object_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// maxOutageWait is the documented 4 s, plus the last attempt.
const maxOutageWait = 4500 * time.Millisecond

// runWithoutQuorum runs test while stoppedCount of 8 servers are stopped.
func runWithoutQuorum(t *testing.T, stoppedCount int, test func(f *testobject.Fixture)) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 8}, func(f *testobject.Fixture) {
		time.Sleep(2 * time.Second) // The bucket's records need their commit marks to stay readable.
		for index := range stoppedCount {
			f.Cluster.Stop(index)
		}
		test(f)
	})
}

func TestWriteWithoutQuorumWaitsOnce(t *testing.T) {
	runWithoutQuorum(t, 4, func(f *testobject.Fixture) {
		f.Ctx = f.Writer.Records.BeginRequest(f.Ctx)
		time.Sleep(time.Second)
		startTime := time.Now()
		require.ErrorIs(f, f.TryPut("key", nil), record.ErrUnavailable)
		require.Less(f, time.Since(startTime), maxOutageWait)
	})
}

func TestDeleteObjectsWithoutQuorumWaitsOnce(t *testing.T) {
	runWithoutQuorum(t, 3, func(f *testobject.Fixture) {
		entries := make([]object.DeleteEntry, 400)
		for index := range entries {
			entries[index].Key = fmt.Sprint(index)
		}
		startTime := time.Now()
		results, err := f.Writer.Objects.DeleteObjects(f.Ctx, testobject.Bucket, entries,
			func(ctx context.Context, _, _ int, step func(context.Context) error) error { return step(ctx) })
		require.NoError(f, err)
		require.Less(f, time.Since(startTime), maxOutageWait)
		for _, result := range results {
			require.ErrorIs(f, result, record.ErrUnavailable)
		}
	})
}

func TestDeleteBucketDoesNotWaitForAPausedServer(t *testing.T) {
	for paused := range 3 {
		testobject.RunWithOptions(t, testnode.Options{ServerCount: 8}, func(f *testobject.Fixture) {
			f.Cluster.Network.Pause(f.Cluster.Address(paused))
			startTime := time.Now()
			require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
			require.Less(f, time.Since(startTime), 1500*time.Millisecond, "paused=%d", paused)
		})
	}
}
