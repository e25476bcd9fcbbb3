package message_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
)

func TestReadRequestMustLieWithinTheShardOfItsDisk(t *testing.T) {
	const diskCount, position = 8, 3
	e := extent.Extent{
		Size: 2000, DataShards: 2, Rotation: 2,
		Coding: extent.Coding{Code: extent.CodeReedSolomon, UnitSize: extent.BlockSize, Members: 0b111_1100},
	}
	decodeRange := func(r extent.ShardRange, position, diskCount int) ([]message.RangeRead, error) {
		request := message.AppendReadRequest(nil, []*message.RangeRead{{ShardRange: r, Extent: e}})
		return message.DecodeReadRequest(wire.NewDecoder(request), position, diskCount)
	}
	valid := extent.ShardRange{Index: 1, Offset: 900, Length: 100}
	actual, err := decodeRange(valid, position, diskCount)
	require.NoError(t, err)
	require.Equal(t, []message.RangeRead{{ShardRange: valid, Extent: e}}, actual)

	_, err = decodeRange(extent.ShardRange{Offset: 900, Length: 101}, position, diskCount)
	require.ErrorIs(t, err, wire.ErrMalformed, "beyond the shard")
	_, err = decodeRange(valid, 0, diskCount)
	require.ErrorIs(t, err, wire.ErrMalformed, "placeholder")
	_, err = decodeRange(valid, position, 4)
	require.ErrorIs(t, err, wire.ErrMalformed, "members outside the set")
}
