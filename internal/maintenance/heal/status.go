package heal

import (
	"time"

	"skerry/internal/maintenance/pack"
	"skerry/internal/maintenance/sweep"
)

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
	// StallCause is the error of a sweep or a repair that keeps failing. The disk is not complete meanwhile.
	StallCause string `json:"stall_cause,omitempty"`
	// IsRebuild is set from the time at which the disk starts empty until it is idle.
	IsRebuild bool `json:"is_rebuild,omitempty"`
	// Progress is the completed fraction of all phases. It falls if more work is found.
	// It is nil for an idle disk, and while the remaining work is unknown.
	Progress *float64 `json:"progress,omitempty"`
	// ETA is the time until the disk is idle, or 0 if that is unknown.
	ETA time.Duration `json:"eta_ns,omitempty"`
	// RemainingObjects and RemainingBytes estimate the backlog. They are 0 while Progress is nil.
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
	Sweep             sweep.Status         `json:"sweep"`
	Space             SpaceStatus          `json:"space"`
	Packs             pack.Stats           `json:"packs,omitzero"`
}

// UnrepairableObject is an object whose local shard could not be rebuilt.
type UnrepairableObject struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	Reason string `json:"reason"`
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
	// DeadAge is the longest time for which a log segment has held deleted content.
	DeadAge time.Duration `json:"dead_age_ns,omitempty"`
}
