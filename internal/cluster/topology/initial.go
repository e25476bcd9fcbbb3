package topology

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// MaxKeyTableCopyCount copies of the access key table tolerate one set without quorum.
const MaxKeyTableCopyCount = 3

// New returns an initial layout. It fills one set after another with the first disk of each server,
// then the second, and spreads the slots evenly over the sets. A parityCount of 0 selects a quarter
// of the set size. The caller completes each server's Machine.
func New(serverCount, disksPerServer, parityCount int, placementKey [16]byte) (*Topology, error) {
	geometry, err := ChooseGeometry(serverCount, disksPerServer, parityCount)
	if err != nil {
		return nil, err
	}
	t := &Topology{
		Epoch:    InitialEpoch,
		Geometry: geometry,
		hashKey: [2]uint64{
			binary.LittleEndian.Uint64(placementKey[:8]),
			binary.LittleEndian.Uint64(placementKey[8:]),
		},
	}
	for id := range serverCount {
		machine := Machine{Disks: make([]string, disksPerServer)}
		t.Servers = append(t.Servers, Server{Name: FormatServerName(id), Machine: machine, State: Active})
	}
	for index := range serverCount * disksPerServer / geometry.DiskCount {
		set := Set{Index: index, State: Active}
		for position := range geometry.DiskCount {
			ordinal := index*geometry.DiskCount + position
			set.Disks = append(set.Disks, DiskRef{Server: ordinal % serverCount, Disk: ordinal / serverCount})
		}
		t.Sets = append(t.Sets, set)
	}
	t.KeyTableSets = t.ListServingSets()[:min(MaxKeyTableCopyCount, len(t.Sets))]
	return t, t.AssignSlots(t.ListDefaultSlotRanges())
}

// Digest identifies everything that determines where an initial layout stores a key. Servers whose
// initial layouts have different digests must not exchange data.
func (t *Topology) Digest() [32]byte {
	encoded := fmt.Appendf(nil, "version=%d servers=%d disks=%d set=%d parity=%d key=%x slots=",
		SlotTableVersion, len(t.Servers), len(t.Servers[0].Disks), t.Geometry.DiskCount, t.Geometry.ParityCount, t.hashKey)
	for _, set := range t.slotSets {
		encoded = binary.LittleEndian.AppendUint16(encoded, set)
	}
	if t.serverOrder != nil {
		encoded = fmt.Appendf(encoded, " order=%v", t.serverOrder)
	}
	return sha256.Sum256(encoded)
}
