package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedPlaceholderKeepsItsFenceAndIsListedOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shard := newTestShard(0, 0)
		require.NoError(t, f.PutPlaceholder(shard.ID, shard.Owner))
		require.NoError(t, f.SetExtentFences(true, shard.ID))
		require.NoError(t, f.Checkpoint())
		require.NoError(t, f.PutPlaceholder(shard.ID, shard.Owner))
		f.reopen()
		info, err := f.StatExtent(shard.ID)
		require.NoError(t, err)
		require.True(t, info.Fenced)
		require.Equal(t, shard.Owner, info.Owner)
		require.Equal(t, []ExtentID{shard.ID}, f.listAllExtents())

		require.NoError(t, f.RemoveFencedExtents(shard.ID))
		require.Empty(t, f.listAllExtents())
	})
}
