package disk

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/hookfs"
)

func TestRewritesAfterAFenceShareCommitsOnRotatingDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const partCount = 60
		f.useDefaultThresholds()
		syncCount := f.countRotatingCalls(hookfs.Sync, ".log")
		f.putShards(partCount, 100)
		require.NoError(t, f.SetExtentFences(true, f.listAllExtents()...))
		syncCount.Store(0)
		var rewrites sync.WaitGroup
		for index := range partCount {
			rewrites.Add(1)
			_, err := f.Put(formatKey(index), Record{Version: Version{Token: 2}, Flags: Tombstone | Essential}, nil, func(err error) {
				assert.NoError(t, err)
				rewrites.Done()
			})
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		rewrites.Wait()
		require.LessOrEqual(t, syncCount.Load(), int64(3), "two ticks, and the end of a segment")
	})
}
