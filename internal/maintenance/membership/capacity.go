package membership

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
)

const (
	// capacityTolerance keeps a filesystem whose size fluctuates from causing moves between old sets.
	capacityTolerance = 0.05
	// maxPlannedFullness is the level at which a disk is reported as almost full.
	maxPlannedFullness = 0.9
)

// recordCapacities stores the measured disk size of each active set in draft.
func recordCapacities(draft *topology.Topology, spaces map[int]health.SetSpace) error {
	for index := range draft.Sets {
		set := &draft.Sets[index]
		if set.State != topology.Active {
			continue
		}
		recorded := float64(set.DiskCapacityBytes)
		measured := spaces[index].CapacityBytes
		if measured > 0 && math.Abs(float64(measured)-recorded) > capacityTolerance*recorded {
			set.DiskCapacityBytes = measured
		}
		if set.DiskCapacityBytes == 0 {
			return fmt.Errorf("the capacity of set %d is unknown, because none of its disks is in service", index)
		}
	}
	return nil
}

// RemoveServers makes servers retire in draft, unless their data cannot be read or would not fit on the others.
func RemoveServers(draft *topology.Topology, ids []int, spaces map[int]health.SetSpace) error {
	if err := draft.RemoveServers(ids); err != nil {
		return err
	}
	if !draft.HasSets(topology.Retiring) {
		return nil // The servers had no data.
	}
	for _, set := range draft.ListServingSets() {
		if votingCount := spaces[set].VotingCount; votingCount < draft.Geometry.WriteQuorum() {
			return fmt.Errorf("data cannot move while set %d has %d voting disks, below the write quorum of %d",
				set, votingCount, draft.Geometry.WriteQuorum())
		}
	}
	if err := recordCapacities(draft, spaces); err != nil {
		return err
	}
	return checkFit(draft, spaces)
}

// checkFit assumes that all slots have the same size, as the keyed hash makes them.
func checkFit(draft *topology.Topology, spaces map[int]health.SetSpace) error {
	var usedBytes uint64
	for _, set := range draft.ListServingSets() {
		usedBytes += spaces[set].UsedBytes
	}
	for set, slotCount := range draft.ComputeTargetSlotCounts() {
		space := spaces[set]
		neededBytes := uint64(float64(usedBytes) * float64(slotCount) / topology.SlotCount)
		// Other files on the filesystem reduce FreeBytes without counting as used.
		usableBytes := min(uint64(maxPlannedFullness*float64(space.CapacityBytes)), space.UsedBytes+space.FreeBytes)
		if neededBytes > usableBytes {
			return fmt.Errorf("the data would not fit: each disk of set %d would hold %s, and has room for %s while staying below %.0f%% full",
				set, humanize.IBytes(neededBytes), humanize.IBytes(usableBytes), 100*maxPlannedFullness)
		}
	}
	return nil
}
