package health

import (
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

// Outage names the reason for which a set fails requests.
type Outage string

// The outages, from the most to the least severe.
const (
	// NoQuorum fails writes, and may fail reads.
	NoQuorum Outage = "no_quorum"
	// TooFewShards fails reads of large objects.
	TooFewShards Outage = "too_few_shards"
	// NoSpace fails writes other than deletions.
	NoSpace Outage = "no_space"
)

// SetStatus describes one erasure set.
type SetStatus struct {
	Index int   `json:"index"`
	State State `json:"state"`
	// Outage is empty unless State is Unavailable.
	Outage      Outage `json:"outage,omitempty"`
	VotingCount int    `json:"voting_count"`
	// CompleteCount counts the voting disks that lack no shard.
	CompleteCount int `json:"complete_count"`
	// FailureTolerance is how many more disks can fail without any request failing.
	FailureTolerance int `json:"failure_tolerance"`
}

// setDisks are the disks of one set.
type setDisks []*DiskStatus

func (disks setDisks) count(matches func(*DiskStatus) bool) (diskCount int) {
	for _, disk := range disks {
		if matches(disk) {
			diskCount++
		}
	}
	return diskCount
}

// CountSetsWithQuorum takes, for each server, the sets in which its disks vote. It counts only sets that serve.
func CountSetsWithQuorum(votingSets [][]int, layout *topology.Topology) (setCount int) {
	votingCounts := map[int]int{}
	for _, set := range slices.Concat(votingSets...) {
		votingCounts[set]++
	}
	for _, set := range layout.ListServingSets() {
		if hasQuorum(votingCounts[set], layout.Geometry) {
			setCount++
		}
	}
	return setCount
}

func hasQuorum(votingCount int, geometry topology.Geometry) bool {
	return votingCount >= geometry.WriteQuorum()
}

func (disks setDisks) summarize(index int, geometry topology.Geometry) SetStatus {
	set := SetStatus{
		Index:            index,
		Outage:           disks.findOutage(geometry),
		VotingCount:      disks.count((*DiskStatus).isVoting),
		CompleteCount:    disks.count((*DiskStatus).isComplete),
		FailureTolerance: max(0, disks.count((*DiskStatus).canServeAnyRequest)-geometry.WriteQuorum()),
	}
	hasLagReport := slices.ContainsFunc(disks, func(disk *DiskStatus) bool { return disk.LaggingPositions != 0 })
	switch {
	case set.Outage != "":
		set.State = Unavailable
	case disks.count((*DiskStatus).acceptsData) < geometry.DiskCount:
		set.State = Degraded
	case set.CompleteCount < geometry.DiskCount || hasLagReport:
		set.State = Healing
	default:
		set.State = Healthy
	}
	return set
}

func (disks setDisks) findOutage(geometry topology.Geometry) Outage {
	// A write is acknowledged with ParityCount shards to spare, not counting the disks
	// that missed it. So reads fail only for shards that were stored and are now away or lost.
	// A rebuilt disk votes long before it has those of large objects.
	awayCount := disks.count(func(disk *DiskStatus) bool { return !disk.State.IsInService() || disk.isRebuilding() })
	damagedCount := disks.count(func(disk *DiskStatus) bool { return disk.Heal.UnrepairableCount > 0 && !disk.isRebuilding() })
	switch {
	case !hasQuorum(disks.count((*DiskStatus).isVoting), geometry):
		return NoQuorum
	case awayCount > 0 && awayCount+damagedCount > geometry.ParityCount:
		return TooFewShards
	case disks.count((*DiskStatus).acceptsData) < geometry.WriteQuorum():
		return NoSpace
	}
	return ""
}

// markLagging covers disks that have not yet noticed that they missed
// writes. All but parityCount voting disks hold an acknowledged write and report
// a peer that lacks it. Fewer reports come from disks that have just started,
// which report each peer until it has polled them.
func (disks setDisks) markLagging(parityCount int) {
	minReportCount := max(1, disks.count((*DiskStatus).isVoting)-parityCount)
	for _, disk := range disks {
		reportCount := disks.count(func(peer *DiskStatus) bool { return peer.LaggingPositions.Has(disk.Position) })
		if disk.State == DiskOnline && reportCount >= minReportCount {
			disk.State = DiskHealing
		}
	}
}

func (disks setDisks) markSlow(getLatency func(*DiskStatus) time.Duration) {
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
