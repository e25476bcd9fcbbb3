package shardstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/shardstore"
	"skerry/internal/testutil/testdisk"
)

func TestDeferredReclamationLeavesContainersUnchanged(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		removed := f.PutShards(2, 2*shardstore.MaxLoggedExtentSize)[0].ID
		sectorCount := f.CountUsedSectors()
		f.DeferReclamation(5 * shardstore.ReclaimInterval)
		require.NoError(t, f.SetQuarantine(true, removed))
		require.NoError(t, f.RemoveQuarantined(removed))
		time.Sleep(4 * shardstore.ReclaimInterval)
		require.Equal(t, sectorCount, f.CountUsedSectors())
		time.Sleep(4 * shardstore.ReclaimInterval)
		require.Less(t, f.CountUsedSectors(), sectorCount)
	})
}
