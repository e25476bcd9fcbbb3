package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExt4FullOfContainerShardsRegainsSpace(t *testing.T) {
	f, _ := newLoopFixture(t)
	const shardSize = 700_000
	shardCount := 0
	var err error
	for ; err == nil; shardCount++ {
		err = f.PutExtents(Bulk, newTestShard(shardCount, shardSize))
	}
	require.ErrorIs(t, err, ErrFull)
	shardCount--

	var ids []ExtentID
	for index := 0; index < shardCount; index += 2 {
		ids = append(ids, newTestShard(index, 0).ID)
	}
	require.NoError(t, f.SetExtentFences(true, ids...))
	require.NoError(t, f.RemoveFencedExtents(ids...))
	waitUntil(t, func() bool { return f.Stats().FreeBytes > uint64(len(ids)*shardSize*8/10) })
	require.NoError(t, f.PutExtents(Bulk, newTestShard(0, shardSize)))
	for index := 1; index < shardCount; index += 2 {
		shard := newTestShard(index, shardSize)
		f.requireExtent(shard.ID, shard.Data)
	}
}
