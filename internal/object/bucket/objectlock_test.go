package bucket_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testobject"
)

func TestSlowCreationWithLockIsTooLateOnlyForTheChangesOfOthers(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		ownRequest, overtakenRequest := f.Writer.Records.BeginRequest(f.Ctx), f.Writer.Records.BeginRequest(f.Ctx)
		time.Sleep(2 * record.ReorderingLimit)
		require.NoError(f, f.Writer.Buckets.CreateBucketWithLock(ownRequest, "own"))
		lock, err := f.Reader.Buckets.GetObjectLock(f.Ctx, "own")
		require.NoError(f, err)
		require.Equal(f, protocol.ObjectLock{IsEnabled: true}, lock)

		require.NoError(f, f.Reader.Buckets.CreateBucket(f.Ctx, "newer"))
		require.ErrorIs(f, f.Writer.Buckets.CreateBucketWithLock(overtakenRequest, "newer"), record.ErrTooLate)
		lock, err = f.Reader.Buckets.GetObjectLock(f.Ctx, "newer")
		require.NoError(f, err)
		require.Zero(f, lock)
	})
}
