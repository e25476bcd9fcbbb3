package message_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
)

func FuzzRepairBatch(f *testing.F) {
	const diskCount = 4
	item := message.RepairItem{Extent: extent.Extent{Size: 1 << 20, DataShards: 2}, Parent: []byte("parent"), CompletesObject: true}
	valid := message.RepairBatch{
		Requester: 1, IsShared: true, SourceOrder: []int{3, 0, 2, 1},
		Ranges: []message.RepairRange{{RepairItem: item, Offset: extent.BlockSize, Length: extent.BlockSize, Stored: []byte("data")}},
	}
	decoded, err := message.ReadRepairBatch(wire.NewDecoder(valid.AppendTo(nil)), diskCount)
	require.NoError(f, err)
	require.Equal(f, valid, decoded)
	f.Add(valid.AppendTo(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		batch, err := message.ReadRepairBatch(wire.NewDecoder(input), diskCount)
		if err != nil {
			return
		}
		require.ElementsMatch(t, valid.SourceOrder, batch.SourceOrder)
		for _, r := range batch.Ranges {
			require.LessOrEqual(t, r.Offset+r.Length, r.Extent.ShardSize())
		}
	})
}
