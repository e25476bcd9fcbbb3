package scheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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
		synctest.Wait()
		require.Equal(t, maxReadDepth, f.classes[Client].runningCount)
		f.callers.Wait()
		require.Zero(t, f.readers.readers[owner].readCount)
	})
}
