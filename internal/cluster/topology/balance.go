package topology

import "slices"

// ComputeTargetSlotCounts returns how many slots each set should own, by set index: shares in
// proportion to the capacity of the active sets. While a capacity is unknown, nothing should move.
//
// The remainders go to the highest averages (the D'Hondt method). Unlike largest remainders, that
// never gives an old set more slots when sets are added, nor fewer when sets retire.
func (t *Topology) ComputeTargetSlotCounts() []int {
	weights := make([]float64, len(t.Sets))
	var totalWeight float64
	for _, set := range t.Sets {
		if set.State != Active {
			continue
		}
		if set.DiskCapacityBytes == 0 {
			return t.CountSlots()
		}
		weights[set.Index] = float64(set.DiskCapacityBytes)
		totalWeight += weights[set.Index]
	}
	if totalWeight == 0 {
		return t.CountSlots()
	}
	counts := make([]int, len(t.Sets))
	unassignedCount := SlotCount
	for index, weight := range weights {
		counts[index] = int(SlotCount * weight / totalWeight)
		unassignedCount -= counts[index]
	}
	for range unassignedCount {
		best := 0
		for index, weight := range weights {
			if weight/float64(counts[index]+1) > weights[best]/float64(counts[best]+1) {
				best = index
			}
		}
		counts[best]++
	}
	return counts
}

// PlanMoves returns the moves, without Number and Phase, that would bring each set to its target. They
// share no slot, so any of them, or any part of one, may be started; the rest is then planned again.
//
// Slots go only from sets above their target to sets below it, so none moves without need. A move
// scans its source's whole index, so sources and destinations are paired in order, which yields
// fewer moves than there are sets. A slot that is still moving is left for a later plan.
func (t *Topology) PlanMoves() []Move {
	surpluses := t.CountSlots()
	for index, target := range t.ComputeTargetSlotCounts() {
		surpluses[index] -= target
	}
	if slices.Max(surpluses) == 0 {
		return nil
	}
	departing := make([][]Slot, len(t.Sets))
	for slot, owner := range t.slotSets {
		if len(departing[owner]) < surpluses[owner] && t.FindMove(Slot(slot)) == nil {
			departing[owner] = append(departing[owner], Slot(slot))
		}
	}
	var moves []Move
	destination := 0
	for source, slots := range departing {
		for len(slots) > 0 {
			// The surpluses add up to 0, so a departing slot implies a later set with a deficit.
			for surpluses[destination] >= 0 {
				destination++
			}
			count := min(len(slots), -surpluses[destination])
			moves = append(moves, Move{Source: source, Destination: destination, Slots: slots[:count:count]})
			surpluses[destination] += count
			slots = slots[count:]
		}
	}
	return moves
}
