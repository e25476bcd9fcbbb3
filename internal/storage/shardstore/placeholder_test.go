package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testdisk"
)

func TestRepeatedPlaceholderKeepsItsQuarantineAndIsListedOnce(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		shard := testdisk.GenerateExtentShard(0, 0)
		require.NoError(t, f.PutPlaceholder(shard.ID, shard.Parent))
		require.NoError(t, f.SetQuarantine(true, shard.ID))
		require.NoError(t, f.Checkpoint())
		require.NoError(t, f.PutPlaceholder(shard.ID, shard.Parent))
		f.Reopen()
		info, err := f.StatExtent(shard.ID)
		require.NoError(t, err)
		require.True(t, info.Quarantined)
		require.Equal(t, shard.Parent, info.Parent)
		require.Equal(t, []disk.ExtentID{shard.ID}, f.ListAllExtents())

		require.NoError(t, f.RemoveQuarantined(shard.ID))
		require.Empty(t, f.ListAllExtents())
	})
}
