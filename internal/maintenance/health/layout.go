package health

import (
	"cmp"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
)

// LayoutStatus describes the progress of a change of the cluster's size.
type LayoutStatus struct {
	Epoch uint64 `json:"epoch"`
	// Settled means that no server is joining or retiring, and no slot has to move.
	Settled         bool     `json:"settled"`
	JoiningServers  []string `json:"joining_servers"`
	RetiringServers []string `json:"retiring_servers"`
	// RetiredServers can be switched off.
	RetiredServers []string `json:"retired_servers"`
	// RemainingSlots counts the slots that are being copied or wait for it. RemainingObjects is an estimate.
	RemainingSlots   int     `json:"remaining_slots"`
	RemainingObjects uint64  `json:"remaining_objects"`
	ObjectsPerSecond float64 `json:"objects_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	// ETA is 0 if it is unknown.
	ETA   time.Duration `json:"eta_ns"`
	Moves []MoveStatus  `json:"moves"`
	// Cause says why a further move cannot start, if that is known.
	Cause string `json:"cause,omitempty"`
}

// MoveProgress is what the server that runs a move knows about it.
type MoveProgress struct {
	// Number is 0 for a move that has yet to start.
	Number           uint64  `json:"number"`
	CopiedObjects    uint64  `json:"copied_objects"`
	CopiedBytes      uint64  `json:"copied_bytes"`
	ObjectsPerSecond float64 `json:"objects_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	// Cause says why the move is not advancing, if that is known.
	Cause string `json:"cause,omitempty"`
}

// MoveStatus describes a move in progress.
type MoveStatus struct {
	MoveProgress
	Source      int    `json:"source"`
	Destination int    `json:"destination"`
	SlotCount   int    `json:"slot_count"`
	Phase       string `json:"phase"`
}

// nominalCapacityBytes gives equal shares to disks whose filesystems report no size.
const nominalCapacityBytes = 1 << 40

// SetSpace describes the voting disks of a set by their least favorable values.
type SetSpace struct {
	VotingCount int
	// Capacity is that of one disk.
	Capacity
	RecordCount uint64
}

// MeasureSets returns the space of each set that has a voting disk, by set index.
func (c *ClusterStatus) MeasureSets() map[int]SetSpace {
	spaces := map[int]SetSpace{}
	for disk := range c.AllDisks() {
		if !disk.isVoting() {
			continue
		}
		capacity := disk.Capacity
		if capacity.CapacityBytes == 0 {
			capacity.CapacityBytes = nominalCapacityBytes
			capacity.FreeBytes = nominalCapacityBytes
		}
		space, found := spaces[disk.Set]
		if !found {
			space.Capacity = capacity
		}
		space.VotingCount++
		space.CapacityBytes = min(space.CapacityBytes, capacity.CapacityBytes)
		space.FreeBytes = min(space.FreeBytes, capacity.FreeBytes)
		space.UsedBytes = max(space.UsedBytes, capacity.UsedBytes)
		space.RecordCount = max(space.RecordCount, disk.RecordCount)
		spaces[disk.Set] = space
	}
	return spaces
}

func (c *ClusterStatus) summarizeLayout(layout *topology.Topology) LayoutStatus {
	status := LayoutStatus{
		Epoch:           layout.Epoch,
		Settled:         layout.IsSettled(),
		JoiningServers:  listServerNames(layout, topology.Joining),
		RetiringServers: listServerNames(layout, topology.Retiring),
		RetiredServers:  listServerNames(layout, topology.Retired),
		Moves:           []MoveStatus{},
	}
	if status.Settled {
		return status
	}
	status.Cause = c.findMoveProgress(0).Cause
	spaces := c.MeasureSets()
	// A source keeps the records of a slot until the move ends.
	storedSlotCounts := layout.CountSlots()
	for _, move := range layout.Moves {
		storedSlotCounts[move.Source] += len(move.Slots)
		status.Moves = append(status.Moves, MoveStatus{
			MoveProgress: c.findMoveProgress(move.Number),
			Source:       move.Source, Destination: move.Destination, SlotCount: len(move.Slots), Phase: move.Phase.String(),
		})
	}
	for _, move := range slices.Concat(layout.Moves, layout.PlanMoves()) {
		progress := c.findMoveProgress(move.Number)
		status.ObjectsPerSecond += progress.ObjectsPerSecond
		status.BytesPerSecond += progress.BytesPerSecond
		if move.Phase == topology.MoveDropping {
			continue
		}
		objectCount := spaces[move.Source].RecordCount * uint64(len(move.Slots)) / uint64(storedSlotCounts[move.Source])
		status.RemainingSlots += len(move.Slots)
		status.RemainingObjects += objectCount - min(objectCount, progress.CopiedObjects)
	}
	if status.ObjectsPerSecond > 0 {
		const maxETA = 10 * 365 * 24 * time.Hour // prevents an overflow
		status.ETA = time.Duration(min(float64(status.RemainingObjects)/status.ObjectsPerSecond*float64(time.Second), float64(maxETA)))
	}
	return status
}

// findMoveProgress returns the most advanced report, because two servers may run a move for a while.
func (c *ClusterStatus) findMoveProgress(number uint64) MoveProgress {
	var reports []MoveProgress
	for _, server := range c.Servers {
		reports = append(reports, server.Moves...)
	}
	reports = slices.DeleteFunc(reports, func(report MoveProgress) bool { return report.Number != number })
	reports = append(reports, MoveProgress{Number: number})
	return slices.MaxFunc(reports, func(a, b MoveProgress) int { return cmp.Compare(a.CopiedObjects, b.CopiedObjects) })
}

func listServerNames(layout *topology.Topology, state topology.State) []string {
	names := []string{}
	for _, server := range layout.Servers {
		if server.State == state {
			names = append(names, server.Name)
		}
	}
	return names
}

// FindEpochWithMoreSets returns the epoch of a server that knows sets which layout
// lacks, or 0. A status from layout then covers only a part of the cluster.
func FindEpochWithMoreSets(layout *topology.Topology, servers []ServerStatus) uint64 {
	for _, server := range servers {
		if server.SetCount > len(layout.Sets) {
			return server.LayoutEpoch
		}
	}
	return 0
}
