package container

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Every byte that the allocator assigns must end up either in one shard or in one released range.
func TestAllocatorNeitherOverlapsNorLeaks(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var allocator Allocator
		var now time.Time
		var lastID ID
		var open, finished []Range
		ends := map[ID]int64{}
		finishLast := func() {
			reserved := open[len(open)-1]
			open = open[:len(open)-1]
			usedSize := reserved.Size * random.Int64N(4) / 3
			allocator.Finish(reserved, usedSize)
			if usedSize > 0 {
				finished = append(finished, Range{Container: reserved.Container, Offset: reserved.Offset, Size: alignUp(usedSize)})
			}
		}
		reclaim := func(isComplete bool) {
			allocator.ExpireGroups(now)
			for _, work := range allocator.BeginReclamations() {
				if isComplete {
					finished = append(finished, work.Released...)
				}
				allocator.EndReclamation(work, isComplete)
			}
		}
		for range 100 {
			now = now.Add(time.Duration(random.IntN(3)) * time.Second)
			sequence := Sequence{ID: random.Uint64N(3), Index: random.IntN(2 * GroupLength)}
			reservation, found := allocator.Reserve(10_000*(1+random.Int64N(2)), sequence, now)
			if !found {
				lastID++
				allocator.Activate(lastID, 300_000)
				continue
			}
			ends[reservation.Container] = max(ends[reservation.Container], reservation.Preallocation.End())
			open = slices.Insert(open, random.IntN(len(open)+1), reservation.Range)
			if random.IntN(4) > 0 {
				finishLast()
			}
			reclaim(random.IntN(2) == 0)
		}
		for len(open) > 0 {
			finishLast()
		}
		now = now.Add(GroupTimeout)
		reclaim(true)

		slices.SortFunc(finished, Range.Compare)
		actualEnds := map[ID]int64{}
		for _, r := range finished {
			require.Equal(t, actualEnds[r.Container], r.Offset, "seed=%d", seed)
			actualEnds[r.Container] = r.End()
		}
		require.Equal(t, ends, actualEnds, "seed=%d", seed)
		require.Len(t, allocator.tracked, 1, "only the active container may use memory")
		require.Empty(t, allocator.groups)
	}
}

func TestContainerIsNotRetiredWhileAShardCanAppear(t *testing.T) {
	var allocator Allocator
	allocator.Activate(1, 1<<20)
	reserve := func() Range {
		reservation, found := allocator.Reserve(100, Sequence{}, time.Time{})
		require.True(t, found)
		return reservation.Range
	}
	beginReclamation := func() Reclamation {
		allocator.Finish(reserve(), 0)
		return allocator.BeginReclamations()[0]
	}

	earlier := reserve()
	work := beginReclamation()
	allocator.Finish(earlier, 100)
	require.False(t, allocator.TryRetire(work))

	work = beginReclamation()
	allocator.Finish(reserve(), 100)
	require.False(t, allocator.TryRetire(work))

	require.True(t, allocator.TryRetire(beginReclamation()))
	_, found := allocator.Reserve(100, Sequence{}, time.Time{})
	require.False(t, found)
}
