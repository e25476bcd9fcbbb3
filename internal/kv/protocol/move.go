package protocol

import (
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
)

// A move assigns slots to their destination at once. Before the destination serves one of their keys, it
// fences both sets: W disks of each durably learn the move's epoch. Every read or write quorum of the
// source then contains a disk that refuses the slots, so the source's revisions are final and can be read
// without a lock. A key without a record in the destination continues from the source's revision.

// Role is the relation of a set to a slot.
type Role uint8

const (
	// Owner serves the slot, and has all its keys.
	Owner Role = iota
	// Importer serves the slot, and reads a key of which it has no record from the Exporter.
	Importer
	// Exporter keeps the slot's records unchanged until all are imported.
	Exporter
	// Foreign may have leftover records of the slot, which mean nothing.
	Foreign
	// Fixed is the role for a name without a slot. It holds in every layout, so the layout's own record can be read with an old one.
	Fixed
)

// IsServing reports whether the set grants locks, validates reads and accepts writes for the slot.
func (r Role) IsServing() bool { return r.HasAllKeys() || r == Importer }

// HasAllKeys reports whether the set serves the slot from its own records alone.
func (r Role) HasAllKeys() bool { return r == Owner || r == Fixed }

// IsCurrent reports whether r, which was found in layout, may be relied on in a set with state.
func (r Role) IsCurrent(layout *topology.Topology, state *diskset.SetState) bool {
	return r == Fixed || IsLayoutCurrent(layout, state)
}

// FindRole returns the role of set for slot, and the slot's move or nil.
func FindRole(layout *topology.Topology, set int, slot topology.Slot) (Role, *topology.Move) {
	move := layout.FindMove(slot)
	isImporting := move != nil && move.Phase == topology.MoveImporting
	switch {
	case isImporting && set == move.Destination:
		return Importer, move
	case isImporting && set == move.Source:
		return Exporter, move
	case set == layout.GetSlotOwner(slot):
		return Owner, move
	}
	return Foreign, move
}

// IsLayoutCurrent reports whether layout may decide the roles of a set with state.
//
// Layouts spread asynchronously. A set's fenced epoch arrives with the replies of
// any quorum, so a test after the round detects every move that has taken effect.
func IsLayoutCurrent(layout *topology.Topology, state *diskset.SetState) bool {
	return layout.Epoch >= state.LayoutEpoch
}

// ComputeAbsenceToken returns the token below which a key of set without a record may have had a revision.
// A purge removes tombstones below purgeEpoch, and a move leaves those below the set's TokenFloor behind.
func ComputeAbsenceToken(layout *topology.Topology, set int, purgeEpoch uint64) uint64 {
	return max(purgeEpoch, layout.Sets[set].TokenFloor)
}

// MayPurgeSlot reports whether a set may purge the tombstones of a slot.
// Without its tombstone, a deleted key would be imported again.
func MayPurgeSlot(role Role, move *topology.Move) bool { return role.HasAllKeys() && move == nil }
