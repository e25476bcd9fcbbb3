package pack_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/pack"
)

func TestLayoutsAreDisjointAndDense(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		dataShards, sizes := 1+random.IntN(12), make([]int64, 1+random.IntN(60))
		var memberBytes int64
		for index := range sizes {
			sizes[index] = 1 + random.Int64N(4<<20)
			memberBytes += sizes[index]
		}
		layout := pack.PlanLayout(sizes, dataShards)
		require.Zero(t, layout.Size%int64(dataShards))
		require.LessOrEqual(t, float64(layout.Size), 1.04*float64(memberBytes)+float64(dataShards))
		starts := append(slices.Sorted(slices.Values(layout.Offsets)), layout.Size)
		for index, offset := range layout.Offsets {
			require.LessOrEqual(t, offset+sizes[index], starts[slices.Index(starts, offset)+1], "sizes=%v", sizes)
		}
	}
}

func TestFullPacksKeepMembersOnOneDisk(t *testing.T) {
	const dataShards, maxBytes = 12, 96 << 20
	random := rand.New(rand.NewPCG(3, 4))
	for name, drawSize := range map[string]func() int64{
		"129 KiB":          func() int64 { return 129 << 10 },
		"1.5 MiB":          func() int64 { return 1536 << 10 },
		"3 MiB":            func() int64 { return 3 << 20 },
		"4 MiB":            func() int64 { return 4 << 20 },
		"1.9 to 2 MiB":     func() int64 { return 2<<20 - random.Int64N(100<<10) },
		"128 KiB to 4 MiB": func() int64 { return int64(math.Exp2(17 + 5*random.Float64())) },
	} {
		sizes := make([]int64, 1000)
		for index := range sizes {
			sizes[index] = drawSize()
		}
		sizes = sizes[:pack.SelectMemberCount(sizes, dataShards, maxBytes)]
		layout := pack.PlanLayout(sizes, dataShards)
		require.InDelta(t, maxBytes, layout.Size, maxBytes/3, name)
		shardSize := layout.Size / dataShards
		for index, offset := range layout.Offsets {
			require.Equal(t, offset/shardSize, (offset+sizes[index]-1)/shardSize, name)
		}
	}
}
