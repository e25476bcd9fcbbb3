package topology

import (
	"errors"
	"fmt"
	"slices"
)

// Validate checks the invariants that every published layout has.
func (t *Topology) Validate() error {
	for _, validatePart := range []func() error{t.validateSets, t.validateReferences, t.validateMoves} {
		if err := validatePart(); err != nil {
			return fmt.Errorf("layout epoch=%d is invalid: %w", t.Epoch, err)
		}
	}
	return nil
}

// validateSets checks that each disk is in exactly one set, and each set on distinct servers.
func (t *Topology) validateSets() error {
	unassigned := map[DiskRef]bool{}
	for id, server := range t.Servers {
		if id >= MaxServerCount || !server.State.isValid() {
			return fmt.Errorf("server=%d with state=%d is out of range", id, server.State)
		}
		for disk := range server.Disks {
			unassigned[DiskRef{Server: id, Disk: disk}] = true
		}
	}
	for _, set := range t.Sets {
		if len(set.Disks) != t.Geometry.DiskCount || !set.State.isValid() {
			return fmt.Errorf("set=%d has diskCount=%d and state=%d", set.Index, len(set.Disks), set.State)
		}
		for position, disk := range set.Disks {
			firstPosition, _ := set.FindPosition(disk.Server)
			if !unassigned[disk] || firstPosition != position {
				return fmt.Errorf("set=%d has disk=%+v, which is unknown, in use, or the set's second on that server", set.Index, disk)
			}
			if t.Servers[disk.Server].State == Retired && set.State != Retired {
				return fmt.Errorf("set=%d is %v, but its server=%d is retired", set.Index, set.State, disk.Server)
			}
			delete(unassigned, disk)
		}
	}
	if len(unassigned) > 0 {
		return fmt.Errorf("%d disks are in no set", len(unassigned))
	}
	return nil
}

func (t *Topology) isServingSet(index int) bool {
	return index >= 0 && index < len(t.Sets) && t.Sets[index].State.IsServing()
}

func (t *Topology) validateReferences() error {
	if len(t.slotSets) != SlotCount {
		return fmt.Errorf("slotCount=%d, expected %d", len(t.slotSets), SlotCount)
	}
	for set, slotCount := range t.slotCounts {
		canHoldData := t.isServingSet(set) && !t.Sets[set].IsDrained
		if slotCount > 0 && !canHoldData {
			return fmt.Errorf("set=%d has slotCount=%d, but cannot hold data", set, slotCount)
		}
	}
	if len(t.KeyTableSets) == 0 {
		return errors.New("no set stores the key table")
	}
	for _, set := range t.listMetadataSets() {
		if !t.isServingSet(set) {
			return fmt.Errorf("set=%d stores the layout record or the key table, but does not serve", set)
		}
	}
	return nil
}

func (t *Topology) validateMoves() error {
	isMoving := make([]bool, SlotCount)
	for _, move := range t.Moves {
		hasKnownPhase := move.Phase == MoveImporting || move.Phase == MoveDropping
		if !hasKnownPhase || !t.isServingSet(move.Source) || len(move.Slots) == 0 || !slices.IsSorted(move.Slots) {
			return fmt.Errorf("move=%d has phase=%d, source=%d and slotCount=%d", move.Number, move.Phase, move.Source, len(move.Slots))
		}
		for _, slot := range move.Slots {
			if isMoving[slot] || t.GetSlotOwner(slot) != move.Destination {
				return fmt.Errorf("slot=%d of move=%d is in another move, or not owned by destination=%d", slot, move.Number, move.Destination)
			}
			isMoving[slot] = true
		}
	}
	return nil
}
