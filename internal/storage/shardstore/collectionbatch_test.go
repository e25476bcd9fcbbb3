package shardstore_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/testdisk"
)

func TestRewritesAfterAQuarantineShareCommitsOnRotatingDisk(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const partCount = 60
		f.UseDefaultThresholds()
		syncCount := f.CountRotatingCalls(hookfs.Sync, ".log")
		f.PutShards(partCount, 100)
		require.NoError(t, f.SetQuarantine(true, f.ListAllExtents()...))
		syncCount.Store(0)
		var rewrites sync.WaitGroup
		for index := range partCount {
			rewrites.Add(1)
			_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{Revision: revisioned.Revision{Token: 2}, Flags: revisioned.Tombstone | revisioned.Essential}, nil, func(err error) {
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
