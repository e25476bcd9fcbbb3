package topology

import (
	"fmt"

	"github.com/dchest/siphash"
)

// SlotCount is the number of hash slots. It is part of the storage format.
const SlotCount = 1 << 16

// Slot is the unit in which keys are assigned to sets.
type Slot uint16

// SlotTableVersion is the slot table format that this release reads.
const SlotTableVersion = 1

// SlotRange assigns the slots FirstSlot to LastSlot round-robin to the sets
// FirstSet to LastSet. All bounds are inclusive.
type SlotRange struct {
	FirstSlot int `yaml:"first_slot"`
	LastSlot  int `yaml:"last_slot"`
	FirstSet  int `yaml:"first_set"`
	LastSet   int `yaml:"last_set"`
}

// AssignSlots sets the initial slot table. The ranges must cover every slot once,
// in ascending order. It must be called before the topology is shared.
func (t *Topology) AssignSlots(ranges []SlotRange) error {
	slotSets := make([]uint16, 0, SlotCount)
	for _, r := range ranges {
		if r.FirstSlot != len(slotSets) || r.LastSlot < r.FirstSlot || r.LastSlot >= SlotCount {
			return fmt.Errorf("slot range %d to %d must start at slot %d and end at or before slot %d",
				r.FirstSlot, r.LastSlot, len(slotSets), SlotCount-1)
		}
		if r.FirstSet < 0 || r.LastSet < r.FirstSet || r.LastSet >= len(t.Sets) {
			return fmt.Errorf("slot range names sets %d to %d, but the servers and disks form sets 0 to %d",
				r.FirstSet, r.LastSet, len(t.Sets)-1)
		}
		for offset := range r.LastSlot - r.FirstSlot + 1 {
			slotSets = append(slotSets, uint16(r.FirstSet+offset%(r.LastSet-r.FirstSet+1)))
		}
	}
	if len(slotSets) != SlotCount {
		return fmt.Errorf("slot table covers %d slots, expected %d", len(slotSets), SlotCount)
	}
	t.slotSets = slotSets
	t.initialSlotSets = slotSets
	t.slotCounts = countSlots(slotSets)
	return nil
}

// ListDefaultSlotRanges spreads the slots evenly over the sets of t.
func (t *Topology) ListDefaultSlotRanges() []SlotRange {
	return []SlotRange{{LastSlot: SlotCount - 1, LastSet: len(t.Sets) - 1}}
}

// LocateSlot returns the slot of key in bucket. It is the same in every epoch.
func (t *Topology) LocateSlot(bucket, key string) Slot {
	var storage [256]byte
	name := append(append(append(storage[:0], bucket...), 0), key...)
	return Slot(siphash.Hash(t.hashKey[0], t.hashKey[1], name) % SlotCount)
}

// GetSlotOwner returns the index of the set that serves slot.
func (t *Topology) GetSlotOwner(slot Slot) int { return int(t.slotSets[slot]) }

// LocateSet returns the index of the set that serves key in bucket.
func (t *Topology) LocateSet(bucket, key string) int {
	return t.GetSlotOwner(t.LocateSlot(bucket, key))
}

// LocateInitialSet is LocateSet at InitialEpoch.
func (t *Topology) LocateInitialSet(bucket, key string) int {
	return int(t.initialSlotSets[t.LocateSlot(bucket, key)])
}

// CountSlots returns the number of slots that each set owns, by set index.
func (t *Topology) CountSlots() []int {
	counts := make([]int, len(t.Sets))
	copy(counts, t.slotCounts)
	return counts
}

func countSlots(slotSets []uint16) []int {
	var counts []int
	for _, set := range slotSets {
		for int(set) >= len(counts) {
			counts = append(counts, 0)
		}
		counts[set]++
	}
	return counts
}
