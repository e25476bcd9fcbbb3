package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testdisk"
)

func TestExt4FullOfContainerShardsRegainsSpace(t *testing.T) {
	f, _ := testdisk.NewOnExt4(t)
	const shardSize = 700_000
	shardCount := 0
	var err error
	for ; err == nil; shardCount++ {
		err = f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(shardCount, shardSize))
	}
	require.ErrorIs(t, err, disk.ErrFull)
	shardCount--

	var ids []disk.ExtentID
	for index := 0; index < shardCount; index += 2 {
		ids = append(ids, testdisk.GenerateExtentShard(index, 0).ID)
	}
	require.NoError(t, f.SetQuarantine(true, ids...))
	require.NoError(t, f.RemoveQuarantined(ids...))
	testdisk.WaitUntil(t, func() bool { return f.Stats().FreeBytes > uint64(len(ids)*shardSize*8/10) })
	require.NoError(t, f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(0, shardSize)))
	for index := 1; index < shardCount; index += 2 {
		shard := testdisk.GenerateExtentShard(index, shardSize)
		f.RequireExtent(shard.ID, shard.Data)
	}
}
