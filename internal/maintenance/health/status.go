// Package health defines the state of a cluster, the failures that it can still take and its
// problems. The command line, readiness, console and metrics all use it. It performs no I/O.
package health

import (
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pace"
)

// State summarizes the redundancy of a set, or of the cluster's worst set.
type State string

// The states, from best to worst.
const (
	// Healthy means that every disk votes and no repair is outstanding.
	Healthy State = "healthy"
	// Healing means that every disk is in service and repairs are outstanding.
	Healing State = "healing"
	// Degraded means that a disk or server is out of service, but requests succeed.
	Degraded State = "degraded"
	// Unavailable means that fewer disks than the write quorum vote.
	Unavailable State = "unavailable"
)

// DiskState is the state of one disk. Besides the values below, it can be any
// localdisk.State except localdisk.Open.
type DiskState string

// The states that only the cluster view distinguishes.
const (
	DiskOnline      DiskState = "online"
	DiskHealing     DiskState = "healing"
	DiskUnreachable DiskState = "unreachable"
)

// IsInService reports whether the disk is open on a reachable server.
func (s DiskState) IsInService() bool { return s == DiskOnline || s == DiskHealing }

// ServerState is the state of one server.
type ServerState string

// The states of a server.
const (
	ServerOnline      ServerState = "online"
	ServerDraining    ServerState = "draining"
	ServerUnreachable ServerState = "unreachable"
)

// ClusterStatus is the cluster as seen from one server.
type ClusterStatus struct {
	State     State     `json:"state"`
	ClusterID string    `json:"cluster_id"`
	Time      time.Time `json:"time"`
	// ReportedBy is empty if no server answered.
	ReportedBy  string `json:"reported_by"`
	SetSize     int    `json:"set_size"`
	ParityCount int    `json:"parity"`
	WriteQuorum int    `json:"write_quorum"`
	Capacity
	Healing HealSummary    `json:"healing"`
	Sets    []SetStatus    `json:"sets"`
	Servers []ServerStatus `json:"servers"`
}

// Capacity is raw space, parity included.
type Capacity struct {
	CapacityBytes uint64 `json:"capacity_bytes"`
	UsedBytes     uint64 `json:"used_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`
}

// HealSummary adds up the healing of all disks.
type HealSummary struct {
	DiskCount         int     `json:"disk_count"`
	RemainingObjects  uint64  `json:"remaining_objects"`
	RemainingBytes    uint64  `json:"remaining_bytes"`
	ObjectsPerSecond  float64 `json:"objects_per_second"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	UnrepairableCount int     `json:"unrepairable_count"`
	// PendingSweeps counts the requested sweeps that disks have not finished.
	PendingSweeps int `json:"pending_sweeps"`
	// ETA is that of the slowest disk, or 0 if it is unknown.
	ETA time.Duration `json:"eta_ns"`
}

// SetStatus describes one erasure set.
type SetStatus struct {
	Index       int   `json:"index"`
	State       State `json:"state"`
	VotingCount int   `json:"voting_count"`
	// CompleteCount counts the voting disks that lack no shard.
	CompleteCount int `json:"complete_count"`
	// FailureTolerance is how many more disks can fail without any request failing.
	FailureTolerance int `json:"failure_tolerance"`
}

// ServerStatus describes one server and its disks.
type ServerStatus struct {
	Name     string       `json:"name"`
	Address  string       `json:"peer_address"`
	State    ServerState  `json:"state"`
	Cause    string       `json:"cause,omitempty"`
	Version  string       `json:"version,omitempty"`
	Started  time.Time    `json:"started,omitzero"`
	Throttle pace.Status  `json:"throttle,omitzero"`
	Disks    []DiskStatus `json:"disks"`
}

// DiskStatus describes one disk. Its counters restart when the disk is reopened.
type DiskStatus struct {
	Server   string    `json:"server"`
	Path     string    `json:"path"`
	Set      int       `json:"set"`
	Position int       `json:"position"`
	State    DiskState `json:"state"`
	Cause    string    `json:"cause,omitempty"`
	// Since is when the disk last entered or left service.
	Since        time.Time `json:"since,omitzero"`
	Voting       bool      `json:"voting"`
	Slow         bool      `json:"slow"`
	FailureCount uint64    `json:"failure_count"`
	// LaggingPositions has a bit for each peer that may lack a write that this disk holds.
	LaggingPositions quorum.Mask `json:"lagging_positions"`
	// Filesystem is equal for disks that share their capacity.
	Filesystem string `json:"filesystem,omitempty"`
	Capacity
	RecordCount  uint64        `json:"record_count"`
	Reads        uint64        `json:"reads"`
	IndexReads   uint64        `json:"index_reads"`
	ReadBytes    uint64        `json:"read_bytes"`
	Writes       uint64        `json:"writes"`
	WrittenBytes uint64        `json:"written_bytes"`
	Fsyncs       uint64        `json:"fsyncs"`
	ReadLatency  time.Duration `json:"read_latency_ns"`
	FsyncLatency time.Duration `json:"fsync_latency_ns"`
	CorruptCount uint64        `json:"corrupt_count"`
	Heal         heal.Status   `json:"heal,omitzero"`
}

// ComputeProgress returns the completed fraction of the disk's healing.
func (d *DiskStatus) ComputeProgress() float64 {
	progress := computeFraction(d.Heal.RepairedObjects, d.Heal.RemainingObjects)
	return min(progress, computeFraction(d.Heal.RepairedBytes, d.Heal.RemainingBytes))
}

func computeFraction(completed, remaining uint64) float64 {
	if remaining == 0 {
		return 1
	}
	return float64(completed) / float64(completed+remaining)
}

// EstimateRemainingTime returns the ETA of the disk's healing, or 0 if it is unknown.
func (d *DiskStatus) EstimateRemainingTime() time.Duration {
	return max(estimateDuration(d.Heal.RemainingObjects, d.Heal.ObjectsPerSecond),
		estimateDuration(d.Heal.RemainingBytes, d.Heal.BytesPerSecond))
}

func estimateDuration(remaining uint64, perSecond float64) time.Duration {
	const maxEstimate = 365 * 24 * time.Hour
	if float64(remaining) >= perSecond*maxEstimate.Seconds() {
		return 0
	}
	return time.Duration(float64(remaining) / perSecond * float64(time.Second))
}
