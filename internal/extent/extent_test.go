package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/storage/disk"
)

func listSampleExtents() []Extent {
	return []Extent{
		{ID: disk.ExtentID{0: 1, 15: 1}, Size: MaxSize, DataShards: 12, Rotation: 15},
		{ID: disk.ExtentID{0: 1, 15: 2}, Size: 8 << 20, DataShards: 16},
		{ID: disk.ExtentID{15: 3}, Size: 1, DataShards: 1, Rotation: 7},
	}
}

func TestExtentListEncoding(t *testing.T) {
	encoded := AppendExtents(nil, listSampleExtents())
	require.Len(t, encoded, 2+22+13+18)
	require.Equal(t, listSampleExtents(), ReadExtents(wire.NewDecoder(encoded)))
	for size := range encoded {
		d := wire.NewDecoder(encoded[:size])
		require.Nil(t, ReadExtents(d))
		require.Error(t, d.Err())
	}
	encoded[0]++
	require.Nil(t, ReadExtents(wire.NewDecoder(encoded)), "unknown version")
}

func FuzzReadExtents(f *testing.F) {
	f.Add(AppendExtents(nil, listSampleExtents()))
	f.Add(AppendExtents(nil, listExtentsWithCodings()))
	f.Fuzz(func(t *testing.T, input []byte) {
		extents := ReadExtents(wire.NewDecoder(input))
		if extents == nil {
			return
		}
		require.Equal(t, extents, ReadExtents(wire.NewDecoder(AppendExtents(nil, extents))))
		for _, e := range extents {
			last := e.locateBytes(int(e.Size) - 1)
			require.Equal(t, 1, last.length)
			require.Less(t, last.index, e.DataShards)
			require.LessOrEqual(t, last.end(), e.ShardSize())
		}
	})
}

func TestDataShardCountGrowsWithSize(t *testing.T) {
	geometry := topology.Geometry{DiskCount: 16, ParityCount: 4}
	for size, expected := range map[int]int{1: 4, 512 << 10: 4, 513 << 10: 5, 1 << 20: 8, 1536 << 10: 12} {
		require.Equal(t, expected, chooseDataShards(geometry, size, true), "part size=%d", size)
	}
	for size, expected := range map[int]int{1: 2, 640 << 10: 2, 641 << 10: 3, 1 << 20: 4, 3 << 20: 4, 4 << 20: 6, 8 << 20: 12} {
		require.Equal(t, expected, chooseDataShards(geometry, size, false), "object size=%d", size)
	}
}
