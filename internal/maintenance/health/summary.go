package health

import (
	"iter"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
)

// A disk is slow if a latency exceeds both slowLatencyFloor and slowLatencyRatio
// times the median of its set, whose disks receive the same load.
const (
	slowLatencyRatio = 4
	slowLatencyFloor = 20 * time.Millisecond
)

// AllDisks iterates over the disks of all servers.
func (c *ClusterStatus) AllDisks() iter.Seq[*DiskStatus] {
	return func(yield func(*DiskStatus) bool) {
		for _, server := range c.Servers {
			for index := range server.Disks {
				if !yield(&server.Disks[index]) {
					return
				}
			}
		}
	}
}

// Summarize derives the state of every set from what the servers report about themselves.
func Summarize(layout *topology.Topology, servers []ServerStatus, now time.Time) *ClusterStatus {
	geometry := layout.Geometry
	c := &ClusterStatus{
		State: Healthy, Time: now, Servers: servers,
		SetSize: geometry.DiskCount, ParityCount: geometry.ParityCount, WriteQuorum: geometry.WriteQuorum(),
	}
	members := make([][]*DiskStatus, len(layout.Sets))
	countedFilesystems := map[string]bool{}
	for disk := range c.AllDisks() {
		members[disk.Set] = append(members[disk.Set], disk)
		c.UsedBytes += disk.UsedBytes
		if disk.Filesystem == "" || !countedFilesystems[disk.Filesystem] {
			countedFilesystems[disk.Filesystem] = true
			c.CapacityBytes += disk.CapacityBytes
			c.FreeBytes += disk.FreeBytes
		}
	}
	severity := []State{Healthy, Healing, Degraded, Unavailable}
	for index, disks := range members {
		markLaggingDisks(disks, geometry.ParityCount)
		markSlowDisks(disks, func(d *DiskStatus) time.Duration { return d.ReadLatency })
		markSlowDisks(disks, func(d *DiskStatus) time.Duration { return d.FsyncLatency })
		set := summarizeSet(index, disks, geometry)
		c.Sets = append(c.Sets, set)
		c.State = severity[max(slices.Index(severity, c.State), slices.Index(severity, set.State))]
	}
	for disk := range c.AllDisks() {
		c.Healing.addDisk(disk)
	}
	return c
}

func (h *HealSummary) addDisk(disk *DiskStatus) {
	h.UnrepairableCount += disk.Heal.UnrepairableCount
	h.PendingSweeps += disk.Heal.Sweep.PendingRequests
	if disk.State != DiskHealing {
		return
	}
	h.DiskCount++
	h.RemainingObjects += disk.Heal.RemainingObjects
	h.RemainingBytes += disk.Heal.RemainingBytes
	h.ObjectsPerSecond += disk.Heal.ObjectsPerSecond
	h.BytesPerSecond += disk.Heal.BytesPerSecond
	h.ETA = max(h.ETA, disk.EstimateRemainingTime())
}

// markLaggingDisks covers disks that have not yet noticed that they missed
// writes. All but parityCount voting disks hold an acknowledged write and report
// a peer that lacks it. Fewer reports come from disks that have just started,
// which report each peer until it has polled them.
func markLaggingDisks(disks []*DiskStatus, parityCount int) {
	var reportCounts [topology.MaxSetSize]int
	votingCount := 0
	for _, disk := range disks {
		if disk.Voting {
			votingCount++
		}
		for position := range disk.LaggingPositions.Positions() {
			reportCounts[position]++
		}
	}
	for _, disk := range disks {
		if disk.State == DiskOnline && reportCounts[disk.Position] >= max(1, votingCount-parityCount) {
			disk.State = DiskHealing
		}
	}
}

func markSlowDisks(disks []*DiskStatus, getLatency func(*DiskStatus) time.Duration) {
	var latencies []time.Duration
	for _, disk := range disks {
		if latency := getLatency(disk); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	if len(latencies) == 0 {
		return
	}
	slices.Sort(latencies)
	threshold := max(slowLatencyFloor, slowLatencyRatio*latencies[(len(latencies)-1)/2])
	for _, disk := range disks {
		disk.Slow = disk.Slow || getLatency(disk) > threshold
	}
}

func summarizeSet(index int, disks []*DiskStatus, geometry topology.Geometry) SetStatus {
	set := SetStatus{Index: index, State: Healthy}
	inServiceCount, hasLagReport := 0, false
	for _, disk := range disks {
		hasLagReport = hasLagReport || disk.LaggingPositions != 0
		if disk.Voting {
			set.VotingCount++
		}
		if disk.State == DiskOnline {
			set.CompleteCount++
		}
		if disk.State.IsInService() {
			inServiceCount++
		}
	}
	set.FailureTolerance = max(0, set.CompleteCount-geometry.WriteQuorum())
	switch {
	case set.VotingCount < geometry.WriteQuorum():
		set.State = Unavailable
	case inServiceCount < geometry.DiskCount:
		set.State = Degraded
	case set.CompleteCount < geometry.DiskCount || hasLagReport:
		set.State = Healing
	}
	return set
}

// StopVerdict tells whether servers can stop without making any object unavailable.
type StopVerdict struct {
	Safe         bool          `json:"safe"`
	Servers      []string      `json:"servers"`
	WriteQuorum  int           `json:"write_quorum"`
	BlockingSets []BlockingSet `json:"blocking_sets"`
	// FailureTolerance is the lowest tolerance among the affected sets after the stop.
	FailureTolerance int `json:"failure_tolerance"`
}

// BlockingSet is a set that would be left with fewer complete disks than the write quorum.
type BlockingSet struct {
	Index          int `json:"index"`
	RemainingCount int `json:"remaining_count"`
	// ImpairedDisks are the set's incomplete disks on other servers.
	ImpairedDisks []DiskStatus `json:"impaired_disks"`
}

// CheckStop evaluates stopping the named servers together.
func (c *ClusterStatus) CheckStop(servers []string) StopVerdict {
	sets := make([]BlockingSet, len(c.Sets))
	isAffected := make([]bool, len(c.Sets))
	for disk := range c.AllDisks() {
		set := &sets[disk.Set]
		set.Index = disk.Set
		switch {
		case slices.Contains(servers, disk.Server):
			isAffected[disk.Set] = true
		case disk.State == DiskOnline && !c.isDraining(disk.Server):
			set.RemainingCount++
		default:
			set.ImpairedDisks = append(set.ImpairedDisks, *disk)
		}
	}
	verdict := StopVerdict{
		Servers: servers, WriteQuorum: c.WriteQuorum, FailureTolerance: c.ParityCount, BlockingSets: []BlockingSet{},
	}
	for index, set := range sets {
		if !isAffected[index] {
			continue
		}
		verdict.FailureTolerance = min(verdict.FailureTolerance, max(0, set.RemainingCount-c.WriteQuorum))
		if set.RemainingCount < c.WriteQuorum {
			verdict.BlockingSets = append(verdict.BlockingSets, set)
		}
	}
	verdict.Safe = len(verdict.BlockingSets) == 0
	return verdict
}

func (c *ClusterStatus) isDraining(name string) bool {
	return slices.ContainsFunc(c.Servers, func(s ServerStatus) bool { return s.Name == name && s.State == ServerDraining })
}
