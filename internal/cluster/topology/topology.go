// Package topology describes the layout of a cluster: its servers, the disks of each erasure set,
// and the set of each key. It performs no I/O.
package topology

import (
	"reflect"
	"slices"
	"strconv"
)

// MaxServerCount and MaxDisksPerServer bound a cluster, so that a set index
// fits in 16 bits. Removed servers count, because their IDs are never reused.
const (
	MaxServerCount    = 1024
	MaxDisksPerServer = 256
)

// InitialEpoch is the epoch of the layout that cluster.yaml describes. That layout is not stored.
const InitialEpoch = 1

// State is the stage of a server or set in its life cycle. It only advances.
type State uint8

// The values are stored.
const (
	// Joining was added, and has no data. Its servers may never have run.
	Joining State = iota + 1
	// Active owns slots in proportion to its capacity, or will once the moves end.
	Active
	// Retiring serves its slots until they have moved.
	Retiring
	// Retired has no data and is never contacted.
	Retired
)

// IsServing reports whether requests may need a server or set in state s.
func (s State) IsServing() bool { return s == Active || s == Retiring }

func (s State) isValid() bool { return s >= Joining && s <= Retired }

func (s State) String() string {
	return [...]string{"unknown", "joining", "active", "retiring", "retired"}[s]
}

// Server is a current or former member of the cluster. Its ID is its index in Topology.Servers.
type Server struct {
	Name string
	Machine
	State State
	// Replacements has an entry for each disk that was ever copied to new hardware.
	Replacements []DiskReplacement
	// ReplacedAddresses has the peer address of each machine that those disks were copied from.
	ReplacedAddresses []string
	// ReplacedMachines has the Machine.ComputeFingerprint of those machines.
	ReplacedMachines []uint64
}

// Machine is what an operator may change about a server by editing its configuration.
type Machine struct {
	Host        string `json:"host"`
	S3URL       string `json:"s3_url"`
	PeerAddress string `json:"peer_address"`
	// Rack is empty if the server has no label.
	Rack string `json:"rack,omitempty"`
	// Disks has the path of each disk.
	Disks []string `json:"disks"`
}

// Equal reports whether all fields of m and other are equal.
func (m Machine) Equal(other Machine) bool { return reflect.DeepEqual(m, other) }

// IsServerRetired reports whether the server with the given ID was removed. An added server may start with a layout that lacks it.
func (t *Topology) IsServerRetired(id int) bool {
	return id < len(t.Servers) && t.Servers[id].State == Retired
}

// FormatServerName returns the name of the server with the given ID.
func FormatServerName(id int) string { return "server" + strconv.Itoa(id) }

// DiskRef names a disk by its server's ID and its index on that server.
type DiskRef struct{ Server, Disk int }

// Set is an erasure set. Its Index is never reused.
type Set struct {
	Index int
	// Disks is indexed by position, and never changes: new hardware inherits the ID of the server that it replaces.
	Disks []DiskRef
	State State
	// DiskCapacityBytes is the size of the set's smallest disk, or 0 until the cluster first changes its size.
	DiskCapacityBytes uint64
	// TokenFloor exceeds every token that another set has used for a slot that has moved here.
	TokenFloor uint64
	// ImportedAt is the Unix time, in milliseconds, at which the latest move into this set completed, or 0.
	ImportedAt int64
	// IsDrained is set once a retiring set has no slots, moves or extents.
	IsDrained bool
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

// Topology is the layout of a cluster in one epoch. It is immutable once it is shared; NewDraft
// returns a copy to edit. Servers and Sets only grow, so an index stays valid in all later epochs.
type Topology struct {
	Epoch    uint64
	Geometry Geometry
	Servers  []Server
	Sets     []Set
	// Moves are in progress, in ascending order of Number. No two share a slot.
	Moves []Move
	// ResizeSlotCount is the highest CountRemainingSlots since the layout was last settled. It is 0 before format version 3.
	ResizeSlotCount int

	// RecordSet is the set that stores the layout record.
	RecordSet int
	// KeyTableSets store the copies of the access key table. NextKeyTableSets is nil except during their handover.
	KeyTableSets, NextKeyTableSets []int

	hashKey                   [2]uint64
	serverOrder               []int // of StrideSets
	slotSets, initialSlotSets []uint16
	slotCounts                []int // by set; it may omit added sets
	// encoded is what Decode read, so that a server stores and forwards a layout without encoding it again.
	encoded []byte
}

// NewDraft returns a copy of t with the next epoch. It shares the disks of servers and sets, the
// slots of moves and the key table's sets with t: replace those slices instead of modifying them.
func (t *Topology) NewDraft() *Topology {
	draft := *t
	draft.Epoch++
	draft.encoded = nil
	draft.Servers = slices.Clone(t.Servers)
	draft.Sets = slices.Clone(t.Sets)
	draft.Moves = slices.Clone(t.Moves)
	return &draft
}

// ListServingSets returns the indexes of the sets that may hold data, in ascending order.
func (t *Topology) ListServingSets() []int {
	indexes := make([]int, 0, len(t.Sets))
	for _, set := range t.Sets {
		if set.State.IsServing() {
			indexes = append(indexes, set.Index)
		}
	}
	return indexes
}

// ListMembers returns the IDs of the servers that are not retired, in ascending order.
func (t *Topology) ListMembers() []int {
	ids := make([]int, 0, len(t.Servers))
	for id, server := range t.Servers {
		if server.State != Retired {
			ids = append(ids, id)
		}
	}
	return ids
}

// LocateDisk returns the set and position of a disk, which must exist.
func (t *Topology) LocateDisk(disk DiskRef) (set, position int) {
	set = t.ListServerSets(disk.Server)[disk.Disk]
	position, _ = t.Sets[set].FindPosition(disk.Server)
	return set, position
}

// ListServerSets returns the set of each of server's disks, in disk order.
func (t *Topology) ListServerSets(server int) []int {
	sets := make([]int, len(t.Servers[server].Disks))
	for _, set := range t.Sets {
		if position, found := set.FindPosition(server); found {
			sets[set.Disks[position].Disk] = set.Index
		}
	}
	return sets
}
