// Package topology groups disks into erasure sets and maps keys to sets. It
// performs no I/O.
package topology

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// MaxServerCount and MaxDisksPerServer bound a cluster, so that a set index
// fits in 16 bits and every set owns slots.
const (
	MaxServerCount    = 1024
	MaxDisksPerServer = 256
)

// DiskRef names a disk by its server's index and its index on that server.
type DiskRef struct{ Server, Disk int }

// Set is an erasure set. The index of a disk in Disks is its position.
type Set struct {
	Index int
	Disks []DiskRef
}

// FindPosition returns the position of server's disk, if it has one in the set.
func (s *Set) FindPosition(server int) (int, bool) {
	for position, disk := range s.Disks {
		if disk.Server == server {
			return position, true
		}
	}
	return 0, false
}

// Topology is the immutable layout of a cluster.
type Topology struct {
	Geometry       Geometry
	ServerCount    int
	DisksPerServer int
	Sets           []Set
	SlotRanges     []SlotRange

	hashKey  [2]uint64
	slotSets []uint16
}

// New assigns disks to sets round-robin and spreads the slots evenly over the
// sets. A parityCount of 0 selects a quarter of the set size.
func New(serverCount, disksPerServer, parityCount int, placementKey [16]byte) (*Topology, error) {
	geometry, err := ChooseGeometry(serverCount, disksPerServer, parityCount)
	if err != nil {
		return nil, err
	}
	t := &Topology{
		Geometry:       geometry,
		ServerCount:    serverCount,
		DisksPerServer: disksPerServer,
		Sets:           make([]Set, serverCount*disksPerServer/geometry.DiskCount),
		hashKey: [2]uint64{
			binary.LittleEndian.Uint64(placementKey[:8]),
			binary.LittleEndian.Uint64(placementKey[8:]),
		},
	}
	for disk := range disksPerServer {
		for server := range serverCount {
			ref := DiskRef{Server: server, Disk: disk}
			index, _ := t.LocateDisk(ref)
			t.Sets[index].Index = index
			t.Sets[index].Disks = append(t.Sets[index].Disks, ref)
		}
	}
	return t, t.AssignSlots([]SlotRange{{LastSlot: SlotCount - 1, LastSet: len(t.Sets) - 1}})
}

// ChooseGeometry returns the set shape for a cluster, or an error that names
// the nearest cluster that can form sets.
func ChooseGeometry(serverCount, disksPerServer, parityCount int) (Geometry, error) {
	if disksPerServer < 1 || disksPerServer > MaxDisksPerServer {
		return Geometry{}, fmt.Errorf("%d disks per server cannot form sets: the count must be between 1 and %d",
			disksPerServer, MaxDisksPerServer)
	}
	if serverCount > MaxServerCount {
		return Geometry{}, fmt.Errorf("%d servers exceed the limit of %d", serverCount, MaxServerCount)
	}
	if serverCount < MinSetSize {
		return Geometry{}, fmt.Errorf("%s cannot form sets: a set needs disks on at least %d servers; "+
			"the nearest valid topology is %s",
			describeSize(serverCount, disksPerServer), MinSetSize, describeSize(MinSetSize, disksPerServer))
	}
	setSize := min(serverCount, MaxSetSize)
	if !canFormSets(serverCount, disksPerServer) {
		return Geometry{}, fmt.Errorf("%s cannot form sets: %d disks are not a multiple of the set size %d; "+
			"the nearest valid topology is %s",
			describeSize(serverCount, disksPerServer), serverCount*disksPerServer, setSize,
			describeNearestSizes(serverCount, disksPerServer))
	}
	if parityCount == 0 {
		parityCount = setSize / 4
	}
	if maxParity := (setSize - 1) / 2; parityCount < 1 || parityCount > maxParity {
		return Geometry{}, fmt.Errorf("parity %d is invalid for sets of %d disks: it must be at least 1 and "+
			"below half of the set; the nearest valid parity is %d",
			parityCount, setSize, max(1, min(parityCount, maxParity)))
	}
	return Geometry{DiskCount: setSize, ParityCount: parityCount}, nil
}

func canFormSets(serverCount, disksPerServer int) bool {
	return disksPerServer > 0 && serverCount*disksPerServer%min(serverCount, MaxSetSize) == 0
}

func describeSize(serverCount, disksPerServer int) string {
	if disksPerServer == 1 {
		return fmt.Sprintf("%d servers x 1 disk", serverCount)
	}
	return fmt.Sprintf("%d servers x %d disks", serverCount, disksPerServer)
}

// describeNearestSizes proposes one change of each dimension.
func describeNearestSizes(serverCount, disksPerServer int) string {
	nearestServers := findNearest(serverCount, func(count int) bool { return canFormSets(count, disksPerServer) })
	nearestDisks := findNearest(disksPerServer, func(count int) bool { return canFormSets(serverCount, count) })
	return describeSize(nearestServers, disksPerServer) + " or " + describeSize(serverCount, nearestDisks)
}

func findNearest(start int, isValid func(int) bool) int {
	for distance := 1; ; distance++ {
		for _, candidate := range []int{start - distance, start + distance} {
			if isValid(candidate) {
				return candidate
			}
		}
	}
}

// LocateDisk returns the set and position of a disk.
func (t *Topology) LocateDisk(disk DiskRef) (set, position int) {
	ordinal := disk.Disk*t.ServerCount + disk.Server
	return ordinal / t.Geometry.DiskCount, ordinal % t.Geometry.DiskCount
}

// ListServerSets returns the set of each of server's disks, in disk order.
func (t *Topology) ListServerSets(server int) []int {
	sets := make([]int, t.DisksPerServer)
	for disk := range sets {
		sets[disk], _ = t.LocateDisk(DiskRef{Server: server, Disk: disk})
	}
	return sets
}

// Digest identifies everything that determines where a key is stored. Servers
// with different digests must not exchange data.
func (t *Topology) Digest() [32]byte {
	encoded := fmt.Appendf(nil, "version=%d servers=%d disks=%d set=%d parity=%d key=%x slots=",
		SlotTableVersion, t.ServerCount, t.DisksPerServer, t.Geometry.DiskCount, t.Geometry.ParityCount, t.hashKey)
	for _, set := range t.slotSets {
		encoded = binary.LittleEndian.AppendUint16(encoded, set)
	}
	return sha256.Sum256(encoded)
}
