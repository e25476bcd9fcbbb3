package extent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
)

func TestListOfFormatVersion1IsDecodedAndEncodedAgain(t *testing.T) {
	dataID := NewDataID()
	expected := []Extent{{ID: NewExtentID(dataID), Size: 5000, DataShards: 3, Rotation: 2}, {ID: NewExtentID(dataID), Size: 7, DataShards: 1}}
	encodeList := func(firstSize uint64) []byte {
		return slices.Concat([]byte{2, 2},
			wire.AppendUvarint(nil, firstSize*2), []byte{2*erasure.MaxShards + 2}, expected[0].ID[:],
			[]byte{7*2 + 1, 0}, expected[1].ID[len(dataID):])
	}
	actual := ReadExtents(wire.NewDecoder(encodeList(5000)))
	require.Equal(t, expected, actual)
	require.Equal(t, expected, ReadExtents(wire.NewDecoder(AppendExtents(nil, actual))))
	require.Nil(t, ReadExtents(wire.NewDecoder(encodeList(1<<61+5000))))
}
