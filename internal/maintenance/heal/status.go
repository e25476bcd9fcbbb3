package heal

import "time"

// Phase names what a disk is doing to regain full redundancy.
type Phase string

// The phases of a disk, in the order in which a replaced disk passes them.
const (
	PhaseOffline    Phase = "offline"
	PhaseJoining    Phase = "joining"
	PhaseRebuilding Phase = "rebuilding records"
	PhaseCatchingUp Phase = "catching up"
	PhaseExtents    Phase = "healing extents"
	PhaseIdle       Phase = "idle"
)

// Status describes the healing of one local disk.
type Status struct {
	Set   int   `json:"set"`
	Phase Phase `json:"phase"`
	// RemainingObjects and RemainingBytes estimate the backlog.
	// RemainingObjects is at least 1 unless Phase is PhaseIdle.
	RemainingObjects uint64 `json:"remaining_objects"`
	RemainingBytes   uint64 `json:"remaining_bytes"`
	// RepairedObjects and RepairedBytes count since the disk was attached.
	RepairedObjects  uint64  `json:"repaired_objects"`
	RepairedBytes    uint64  `json:"repaired_bytes"`
	ObjectsPerSecond float64 `json:"objects_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	// UnrepairableCount counts objects whose last repair failed; Unrepairable
	// lists the first maxListedObjects of them. All are retried.
	UnrepairableCount int                  `json:"unrepairable_count"`
	Unrepairable      []UnrepairableObject `json:"unrepairable,omitempty"`
	Sweep             SweepStatus          `json:"sweep"`
	Space             SpaceStatus          `json:"space"`
}

// UnrepairableObject is an object whose local shard could not be rebuilt.
type UnrepairableObject struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

// SweepStatus describes the verification of one disk.
type SweepStatus struct {
	// Progress is the completed fraction of the current pass.
	Progress float64 `json:"progress"`
	// LastCompleted is the end of the last pass over the whole disk.
	LastCompleted time.Time `json:"last_completed,omitzero"`
	// PendingRequests counts on-demand sweeps that are queued or running.
	PendingRequests int `json:"pending_requests"`
	// The counters start when the disk is attached.
	VerifiedObjects uint64 `json:"verified_objects"`
	VerifiedBytes   uint64 `json:"verified_bytes"`
	DamagedShards   uint64 `json:"damaged_shards"`
}

// SpaceStatus counts the space reclamation that this disk has coordinated
// for its set since it was attached.
type SpaceStatus struct {
	// PendingExtents counts extents that wait for a reference check or for
	// the end of their grace period.
	PendingExtents   int    `json:"pending_extents"`
	RemovedExtents   uint64 `json:"removed_extents"`
	ExpiredUploads   uint64 `json:"expired_uploads"`
	PurgedTombstones uint64 `json:"purged_tombstones"`
}
