package testdisk

import (
	"fmt"
	"io"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/container"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
)

// LargeShardSize is too large for the log.
const LargeShardSize = shardstore.MaxLoggedExtentSize + 1000

func GenerateExtentShard(index, size int) disk.WholeShard {
	shard := disk.NewShard{ID: disk.ExtentID{0: 1, 15: byte(index)}, Parent: fmt.Appendf(nil, "parent%03d", index)}
	return disk.WholeShard{NewShard: shard, Data: testbytes.Generate(index, size)}
}

func (f *Fixture) PutShards(count, size int) []disk.WholeShard {
	shards := make([]disk.WholeShard, count)
	for index := range shards {
		shards[index] = GenerateExtentShard(index, size)
	}
	require.NoError(f.T, f.PutExtents(disk.Bulk, shards...))
	return shards
}

func (f *Fixture) RequireExtent(id disk.ExtentID, expected []byte) {
	const offset = 2
	actual := make([]byte, len(expected))
	size, err := f.ReadExtent(f.T.Context(), id, actual, offset, disk.Client)
	require.ErrorIs(f.T, err, io.EOF)
	require.Equal(f.T, expected[offset:], actual[:size])
}

func (f *Fixture) ListAllExtents() (ids []disk.ExtentID) {
	for cursor := ""; ; {
		infos, next, err := f.ListExtents(cursor, 3, 1<<20)
		require.NoError(f.T, err)
		for _, info := range infos {
			ids = append(ids, info.ID)
		}
		if next == "" {
			return ids
		}
		cursor = next
	}
}

func CountSectors(size int) int { return (size + container.Alignment - 1) / container.Alignment }

// CountUsedSectors counts the sectors of extent files and containers that are not holes.
func (f *Fixture) CountUsedSectors() (count int) {
	for _, path := range f.ListPaths(volume.ExtentDirectory) {
		size, err := faultfs.MeasureDataSize(f.Memory, path)
		require.NoError(f.T, err)
		count += CountSectors(int(size))
	}
	return count
}
