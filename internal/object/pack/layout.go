package pack

import (
	"cmp"
	"slices"

	"skerry/internal/extent"
)

// maxPaddingRatio bounds the space that is spent on keeping each member on one disk: 1.33 raw bytes per byte become 1.39.
const maxPaddingRatio = 0.04

// Layout assigns a range of a pack to each of its members.
type Layout struct {
	Offsets []int64
	// Size is a multiple of the number of data shards.
	Size int64
}

// PlanLayout places members of the given sizes in dataShards shards, each member within one shard.
// If that needs too much padding, it concatenates them, and up to dataShards-1 members are on two disks or more.
func PlanLayout(sizes []int64, dataShards int) Layout {
	if layout, isDense := fillShards(sizes, dataShards); isDense {
		return layout
	}
	var layout Layout
	for _, size := range sizes {
		layout.Offsets = append(layout.Offsets, layout.Size)
		layout.Size += size
	}
	layout.Size = int64(extent.DivideRoundingUp(int(layout.Size), dataShards) * dataShards)
	return layout
}

// SelectMemberCount returns how many of the first sizes the next pack should have: the most that have at most
// maxBytes, or slightly fewer if each of those then is within one shard. sizes[0] must fit.
func SelectMemberCount(sizes []int64, dataShards int, maxBytes int64) int {
	maxCount := 0
	for ; maxCount < len(sizes) && sizes[maxCount] <= maxBytes; maxCount++ {
		maxBytes -= sizes[maxCount]
	}
	// Members of equal size need a multiple of dataShards.
	for count := maxCount; count > max(0, maxCount-dataShards); count-- {
		if _, isDense := fillShards(sizes[:count], dataShards); isDense {
			return count
		}
	}
	return maxCount
}

// fillShards adds the members, largest first, each to the shortest shard.
func fillShards(sizes []int64, dataShards int) (layout Layout, isDense bool) {
	order := make([]int, len(sizes))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(first, second int) int { return cmp.Compare(sizes[second], sizes[first]) })
	shardSizes, shardIndexes := make([]int64, dataShards), make([]int, len(sizes))
	var memberBytes int64
	for _, index := range order {
		shortest := slices.Index(shardSizes, slices.Min(shardSizes))
		shardIndexes[index] = shortest
		shardSizes[shortest] += sizes[index]
		memberBytes += sizes[index]
	}
	shardSize := slices.Max(shardSizes)
	layout = Layout{Offsets: make([]int64, len(sizes)), Size: shardSize * int64(dataShards)}
	clear(shardSizes)
	for index, shardIndex := range shardIndexes {
		layout.Offsets[index] = int64(shardIndex)*shardSize + shardSizes[shardIndex]
		shardSizes[shardIndex] += sizes[index]
	}
	return layout, float64(layout.Size) <= (1+maxPaddingRatio)*float64(memberBytes)
}
