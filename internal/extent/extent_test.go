package extent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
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
			last := e.LocateBytes(int(e.Size) - 1)
			require.Equal(t, 1, last.Length)
			require.Less(t, last.Index, e.DataShards)
			require.LessOrEqual(t, last.End(), e.ShardSize())
		}
	})
}

func listExtentsWithCodings() []Extent {
	extents := slices.Concat(listSampleExtents(), listSampleExtents())
	extents[0].Coding = Coding{Code: CodeReedSolomon, Set: 300, UnitSize: 4 * BlockSize}
	extents[1].Coding = extents[0].Coding
	extents[2].Coding = Coding{Code: CodeReedSolomon, UnitSize: BlockSize, Members: 0b1011_0000_0000_0011}
	return extents
}

func TestExtentListWithCodings(t *testing.T) {
	encoded := AppendExtents(nil, listExtentsWithCodings())
	require.Equal(t, listExtentsWithCodings(), ReadExtents(wire.NewDecoder(encoded)))
	for size := range encoded {
		require.Nil(t, ReadExtents(wire.NewDecoder(encoded[:size])))
	}
	unknown := listExtentsWithCodings()
	unknown[0].Code++
	require.Nil(t, ReadExtents(wire.NewDecoder(AppendExtents(nil, unknown))))
}
