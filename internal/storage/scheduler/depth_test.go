package scheduler

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
)

func TestReadDepthIsTheSmallestBacklogOfAnAccessKey(t *testing.T) {
	var table readerTable
	now := time.Now()
	first, second := fair.HashAccessKey("first"), fair.HashAccessKey("second")
	table.countReads(fair.System, 100, now)
	require.Equal(t, minReadDepth, table.computeDepth(now))
	table.countReads(first, 100, now)
	require.Equal(t, maxReadDepth, table.computeDepth(now))
	table.countReads(second, 9, now)
	require.Equal(t, 9, table.computeDepth(now.Add(time.Hour)))
	table.countReads(second, -9, now)
	require.Equal(t, minReadDepth, table.computeDepth(now.Add(readerTimeout-1)))
	require.Equal(t, maxReadDepth, table.computeDepth(now.Add(readerTimeout)))
}

func TestCanceledAndRefusedReadsLeaveNoBacklog(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		owner := fair.HashAccessKey("key")
		for index := range 500 {
			f.callers.Go(func() {
				ctx, cancel := context.WithTimeout(fair.WithOwner(t.Context(), owner), time.Duration(index)*seekTime)
				defer cancel()
				_ = f.readBlock(ctx)
			})
		}
		f.callers.Wait()
		require.Zero(t, f.readers.readers[owner].readCount)
	})
}

func TestOldestReadReachesTheDriveFirst(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		const readCount = 10
		ctx := fair.WithOwner(t.Context(), fair.HashAccessKey("key"))
		f.startCall(Commit, seekTime, make(chan Class, 1))
		commitEnd := time.Now().Add(seekTime)
		var delays [readCount]time.Duration
		for index := range delays {
			f.callers.Go(func() {
				assert.NoError(t, f.Run(ctx, Client, func() error {
					delays[index] = time.Since(commitEnd)
					time.Sleep(seekTime)
					return nil
				}))
			})
			synctest.Wait()
		}
		f.callers.Wait()
		require.Zero(t, delays[0])
		require.Equal(t, slices.Repeat([]time.Duration{headStartTime}, readCount-1), delays[1:])
	})
}
