package record

import (
	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
)

// FindSlot returns the slot of the record name. A name without one, such as
// a scope's, belongs to a particular set and never moves. docs/object-format.md lists the names.
func FindSlot(layout *topology.Topology, name string) (slot topology.Slot, hasSlot bool) {
	bucket, key, hasSlot := recordname.FindSlotKey(name)
	return layout.LocateSlot(bucket, key), hasSlot
}

// FindRole returns the role of k.Set for k, and the move of its slot or nil.
func (k Key) FindRole(layout *topology.Topology) (protocol.Role, *topology.Move) {
	slot, hasSlot := FindSlot(layout, k.Name)
	if !hasSlot {
		return protocol.Fixed, nil
	}
	return protocol.FindRole(layout, k.Set, slot)
}

// Relocate returns k in the set that serves it in layout.
func (k Key) Relocate(layout *topology.Topology) Key {
	if slot, hasSlot := FindSlot(layout, k.Name); hasSlot {
		k.Set = layout.GetSlotOwner(slot)
	}
	return k
}
