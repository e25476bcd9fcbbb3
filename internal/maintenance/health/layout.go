package health

import (
	"cmp"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/heal"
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
	// RemainingSlots counts the slots that are being copied or wait for it. RemainingObjects is an estimate, and 0 if it is unknown.
	RemainingSlots   int     `json:"remaining_slots"`
	RemainingObjects uint64  `json:"remaining_objects"`
	ObjectsPerSecond float64 `json:"objects_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	// Progress is the fraction of the slots whose copy is complete. It is nil if it is unknown, or if nothing moves.
	Progress *float64 `json:"progress,omitempty"`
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
	Source           int     `json:"source"`
	CopiedObjects    uint64  `json:"copied_objects"`
	CopiedBytes      uint64  `json:"copied_bytes"`
	ObjectsPerSecond float64 `json:"objects_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	// ObjectsPerSlot is the mean of the source's earlier moves, or 0 if this server ran none.
	ObjectsPerSlot float64 `json:"objects_per_slot"`
	// SkippedCount counts the objects whose last copy failed, and Skipped lists the first of them. All are retried.
	SkippedCount int                       `json:"skipped_count,omitempty"`
	Skipped      []heal.UnrepairableObject `json:"skipped,omitempty"`
	// Cause says why the move is not advancing, if that is known.
	Cause string `json:"cause,omitempty"`
}

// MoveStatus describes a move in progress.
type MoveStatus struct {
	MoveProgress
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
	for _, move := range layout.Moves {
		status.Moves = append(status.Moves, MoveStatus{
			MoveProgress: c.findMoveProgress(move), Destination: move.Destination, SlotCount: len(move.Slots), Phase: move.Phase.String(),
		})
	}
	isCountKnown := true
	var remainingSeconds float64
	for _, source := range c.listMoveSources(layout) {
		status.Cause = cmp.Or(status.Cause, source.startCause)
		status.ObjectsPerSecond += source.ObjectsPerSecond
		status.BytesPerSecond += source.BytesPerSecond
		status.RemainingSlots += source.remainingSlots
		objectCount, isKnown := source.estimateRemainingObjects()
		status.RemainingObjects += objectCount
		isCountKnown = isCountKnown && isKnown
		if objectCount > 0 {
			// The sources move independently, so the slowest decides. Without a rate, the result is infinite.
			remainingSeconds = max(remainingSeconds, float64(objectCount)/source.ObjectsPerSecond)
		}
	}
	if layout.ResizeSlotCount > 0 {
		status.Progress = new(1 - float64(status.RemainingSlots)/float64(layout.ResizeSlotCount))
	}
	const maxETA = 10 * 365 * 24 * time.Hour
	if !isCountKnown {
		status.RemainingObjects = 0
	} else if remainingSeconds < maxETA.Seconds() {
		status.ETA = time.Duration(remainingSeconds * float64(time.Second))
	}
	return status
}

// moveSource describes the running and planned moves from one set.
type moveSource struct {
	// MoveProgress is the report of the set's mover, if there is one.
	MoveProgress
	// startCause says why the set's next move cannot start.
	startCause string
	space      SetSpace
	// storedSlots includes those of running moves, whose records a source keeps.
	storedSlots, remainingSlots int
	// importedObjects is the part of the objects of remainingSlots that is already copied.
	importedObjects uint64
}

// listMoveSources returns an element for each set.
func (c *ClusterStatus) listMoveSources(layout *topology.Topology) []moveSource {
	sources := make([]moveSource, len(layout.Sets))
	spaces := c.MeasureSets()
	for set, slotCount := range layout.CountSlots() {
		source := &sources[set]
		source.space = spaces[set]
		source.storedSlots = slotCount
		for _, report := range c.listMoveReports(set) {
			if report.ObjectsPerSecond >= source.ObjectsPerSecond {
				source.MoveProgress = report
			}
			if report.Number == 0 {
				source.startCause = cmp.Or(source.startCause, report.Cause)
			}
		}
	}
	for _, move := range layout.Moves {
		source := &sources[move.Source]
		source.startCause = ""
		source.storedSlots += len(move.Slots)
		if move.Phase == topology.MoveImporting {
			source.remainingSlots += len(move.Slots)
			source.importedObjects += c.findMoveProgress(move).CopiedObjects
		}
	}
	for _, move := range layout.PlanMoves() {
		sources[move.Source].remainingSlots += len(move.Slots)
	}
	return sources
}

// estimateRemainingObjects prefers what the mover has counted. A disk's record count
// includes tombstones, and reflects a drop only after the next checkpoint.
func (s *moveSource) estimateRemainingObjects() (objectCount uint64, isKnown bool) {
	switch {
	case s.remainingSlots == 0:
	case s.ObjectsPerSlot > 0:
		objectCount = uint64(s.ObjectsPerSlot * float64(s.remainingSlots))
	case s.space.VotingCount > 0:
		objectCount = s.space.RecordCount * uint64(s.remainingSlots) / uint64(s.storedSlots)
	default:
		return 0, false
	}
	return objectCount - min(objectCount, s.importedObjects), true
}

func (c *ClusterStatus) listMoveReports(source int) (reports []MoveProgress) {
	for _, server := range c.Servers {
		reports = append(reports, server.Moves...)
	}
	return slices.DeleteFunc(reports, func(report MoveProgress) bool { return report.Source != source })
}

// findMoveProgress returns the most advanced report, because two servers may run a move for a while.
func (c *ClusterStatus) findMoveProgress(move topology.Move) MoveProgress {
	reports := slices.DeleteFunc(c.listMoveReports(move.Source), func(report MoveProgress) bool { return report.Number != move.Number })
	reports = append(reports, MoveProgress{Number: move.Number, Source: move.Source})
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
