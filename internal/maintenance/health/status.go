// Package health defines the state of a cluster, the failures that it can still take and its
// problems. The command line, readiness, console and metrics all use it. It performs no I/O.
package health

import (
	"time"

	"skerry/internal/format"
	"skerry/internal/format/diskset"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/media"
)

// State summarizes the redundancy of a set, or of the cluster's worst set.
type State string

// The states, from best to worst.
const (
	// Healthy means that every disk votes and no repair is outstanding.
	Healthy State = "healthy"
	// Healing means that every disk is in service and repairs are outstanding.
	Healing State = "healing"
	// Degraded means that a disk is full or a disk or server is out of service, but every set serves all requests.
	Degraded State = "degraded"
	// Unavailable means that a set fails some or all requests; see Outage.
	Unavailable State = "unavailable"
)

// ListStates returns the states from best to worst.
func ListStates() []State { return []State{Healthy, Healing, Degraded, Unavailable} }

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
	// FailureTolerance is that of the weakest set.
	FailureTolerance int `json:"failure_tolerance"`
	// Capacity covers only the disks in service.
	Capacity
	Space SpaceSummary `json:"space"`
	// Problems has the most urgent first.
	Problems []Problem    `json:"problems"`
	Healing  HealSummary  `json:"healing"`
	Layout   LayoutStatus `json:"layout"`
	Racks    RackStatus   `json:"racks"`
	// Sets omits those that are joining or retired, and Servers those that are retired.
	Sets    []SetStatus    `json:"sets"`
	Servers []ServerStatus `json:"servers"`
}

// Capacity is raw space, parity included.
type Capacity struct {
	CapacityBytes uint64 `json:"capacity_bytes"`
	UsedBytes     uint64 `json:"used_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`
}

// ComputeFullness returns the fraction of the capacity that is not available for new data.
func (c Capacity) ComputeFullness() float64 {
	return float64(c.CapacityBytes-c.FreeBytes) / float64(max(1, c.CapacityBytes))
}

// HealSummary adds up the healing of all disks.
type HealSummary struct {
	DiskCount int `json:"disk_count"`
	// UnknownCount counts the disks whose remaining work is unknown, and thus missing from the sums.
	UnknownCount      int     `json:"unknown_count"`
	RemainingObjects  uint64  `json:"remaining_objects"`
	RemainingBytes    uint64  `json:"remaining_bytes"`
	ObjectsPerSecond  float64 `json:"objects_per_second"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	UnrepairableCount int     `json:"unrepairable_count"`
	// PendingSweeps counts the requested sweeps that disks have not finished.
	PendingSweeps int `json:"pending_sweeps"`
	// ETA is that of the slowest disk, or 0 if that of any disk is unknown.
	ETA time.Duration `json:"eta_ns"`
}

// ServerStatus describes one server and its disks.
type ServerStatus struct {
	Name     string      `json:"name"`
	Address  string      `json:"peer_address"`
	State    ServerState `json:"state"`
	Cause    string      `json:"cause,omitempty"`
	Version  string      `json:"version,omitempty"`
	Started  time.Time   `json:"started,omitzero"`
	Throttle pace.Status `json:"throttle,omitzero"`
	URL      string      `json:"url"`
	Rack     string      `json:"rack,omitempty"`
	// Moves are those that this server runs.
	Moves []MoveProgress `json:"moves,omitempty"`
	// EventBacklogs are those that this server delivers.
	EventBacklogs []EventBacklog `json:"event_backlogs,omitempty"`
	// LayoutEpoch and SetCount describe the layout that the server has.
	LayoutEpoch uint64 `json:"layout_epoch,omitempty"`
	SetCount    int    `json:"set_count,omitempty"`
	// Time is the server's clock when it described itself.
	Time time.Time `json:"time,omitzero"`
	// Certificate is nil for a server without HTTPS.
	Certificate *Certificate `json:"certificate,omitempty"`
	// FormatVersion is the cluster's according to this server. Its binary supports those up to NewestFormatVersion.
	FormatVersion       format.Version `json:"format_version,omitempty"`
	NewestFormatVersion format.Version `json:"newest_format_version,omitempty"`
	FinalizingUpgrade   bool           `json:"finalizing_upgrade,omitempty"`
	RotatingSecrets     bool           `json:"rotating_secrets,omitempty"`
	// RootKeyFingerprints are keyed hashes of the root keys that the server accepts.
	RootKeyFingerprints []string `json:"root_key_fingerprints,omitempty"`
	// ObservedProblems are those of clients and buckets. They have only Kind, Subject and Detail.
	ObservedProblems []Problem `json:"observed_problems,omitempty"`
	// DisconnectedPeers names the servers to which this one has had no connection for some seconds.
	DisconnectedPeers []string `json:"disconnected_peers,omitempty"`
	// DuplicatePeers has a diagnosis for each server name under which two processes have connected.
	DuplicatePeers map[string]string `json:"duplicate_peers,omitempty"`
	Disks          []DiskStatus      `json:"disks"`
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
	Full         bool      `json:"full"`
	Encrypted    bool      `json:"encrypted"`
	AlmostFull   bool      `json:"almost_full"`
	SweepOverdue bool      `json:"sweep_overdue"`
	FailureCount uint64    `json:"failure_count"`
	// FlashFull is set if the disk is Full because its server's flash is.
	FlashFull bool `json:"flash_full,omitempty"`
	// Media is absent for a disk that is out of service.
	Media media.Type `json:"media,omitempty"`
	// LaggingPositions has a bit for each peer that may lack a write that this disk holds.
	LaggingPositions diskset.Mask `json:"lagging_positions"`
	// PeerPaths has, by position, the last paths of those peers that have left the layout's. Only servers exchange it.
	PeerPaths map[int]string `json:"peer_paths,omitempty"`
	// Filesystem is equal for disks that share their capacity.
	Filesystem string `json:"filesystem,omitempty"`
	// IndexMemoryBytes is the disk's share of the page cache, and IndexEvictedBytes what it last had to read
	// again. Both are absent unless the index is on a hard disk.
	IndexBytes        uint64 `json:"index_bytes,omitempty"`
	IndexMemoryBytes  uint64 `json:"index_memory_bytes,omitempty"`
	IndexEvictedBytes uint64 `json:"index_evicted_bytes,omitempty"`
	// StoredBytes is the size of the set's objects, versions and parts, and DeadLogBytes that of the deleted shards in this disk's log.
	StoredBytes  uint64 `json:"stored_bytes"`
	DeadLogBytes uint64 `json:"dead_log_bytes"`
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
