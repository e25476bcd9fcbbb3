package record

import (
	"strings"

	"skerry/internal/cluster/topology"
	"skerry/internal/kv/protocol"
)

// In the names of uploads and parts, the object's key is followed by further fields. Escaping
// its NUL bytes makes the terminator unambiguous, and preserves key order and prefixes.
const (
	EscapedNUL    = "\x00\x01"
	KeyTerminator = "\x00\x00"
)

// FindSlot returns the slot of the record name. A name without one, such as
// a scope's, belongs to a particular set and never moves. docs/object-format.md lists the names.
func FindSlot(layout *topology.Topology, name string) (slot topology.Slot, hasSlot bool) {
	if name == "" {
		return 0, false
	}
	bucket, key, hasKey := strings.Cut(name[1:], "\x00")
	switch name[0] {
	case 'o':
		hasSlot = hasKey
	case 'U', 'P':
		key, _, hasSlot = strings.Cut(key, KeyTerminator)
		key = strings.ReplaceAll(key, EscapedNUL, "\x00")
	case 'B', 'C', 'L', 'Q':
		hasSlot = !hasKey
	}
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
