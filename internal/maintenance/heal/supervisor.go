// Package heal runs the background tasks of a server's disks, and reports their progress.
// The tasks are in packages repair, sweep and gc. docs/healing.md describes the behaviour.
package heal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/growing"
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/erase"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/pack"
	"skerry/internal/maintenance/sweep"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// Settings holds the configurable durations. A zero field selects its default.
type Settings struct {
	// SweepCycle is the time between the starts of two sweeps of a disk.
	SweepCycle time.Duration
	// GarbageGrace is the time for which an unreferenced extent stays readable.
	// Reads that are too short to pin their data rely on it.
	GarbageGrace time.Duration
	// UploadExpiry is the idle time after which a multipart upload is aborted.
	UploadExpiry time.Duration
	// TombstoneAge is the minimum age of a purged tombstone, and the minimum
	// time between two purges of a set.
	TombstoneAge time.Duration
	// ErasureLimit is the time within which the content of a deleted object leaves the disks.
	ErasureLimit time.Duration
	// Packs has defaults of its own.
	Packs pack.Policy
}

// ApplyDefaults returns s with the default of each field that is 0.
func (s Settings) ApplyDefaults() Settings {
	const day = 24 * time.Hour
	return Settings{
		SweepCycle:   cmp.Or(s.SweepCycle, 14*day),
		GarbageGrace: cmp.Or(s.GarbageGrace, 30*time.Second),
		UploadExpiry: cmp.Or(s.UploadExpiry, 7*day),
		TombstoneAge: cmp.Or(s.TombstoneAge, time.Hour),
		ErasureLimit: cmp.Or(s.ErasureLimit, 30*day),
		Packs:        s.Packs,
	}
}

// Supervisor runs the healers of one server's disks.
type Supervisor struct {
	services local.Services
	settings Settings
	healers  growing.Array[atomic.Pointer[healer]] // by set
	// sweepRequests outlive a healer, because the damage that a sweep finds may reopen the disk.
	sweepRequests growing.Array[atomic.Pointer[sweep.Requests]]
}

// NewSupervisor returns a Supervisor without attached disks.
func NewSupervisor(services local.Services, settings Settings) *Supervisor {
	s := &Supervisor{services: services, settings: settings.ApplyDefaults()}
	services.Replicas.Sets().Layout.AddPreparer(func(layout *topology.Topology) {
		for set := range layout.Sets {
			s.sweepRequests.At(set).CompareAndSwap(nil, sweep.NewRequests())
		}
	})
	return s
}

// Settings returns the settings in effect, with defaults applied.
func (s *Supervisor) Settings() Settings { return s.settings }

// Attach starts healing store, which must already be attached to the replica service.
func (s *Supervisor) Attach(store *disk.Store) {
	set := store.Identity().Set
	s.healers.At(set).Store(startHealer(local.NewDisk(s.services, store), s.settings, s.sweepRequests.At(set).Load()))
}

// Detach stops the healer of set, if any, and waits for its goroutines unless the disk hangs.
func (s *Supervisor) Detach(set int) {
	if h := s.healers.At(set).Swap(nil); h != nil {
		h.stop()
	}
}

// Close detaches every disk.
func (s *Supervisor) Close() {
	for set := range s.healers.List() {
		s.Detach(set)
	}
}

// AwaitInspection returns once Status covers the extents of the records that the disks held before the call.
func (s *Supervisor) AwaitInspection(ctx context.Context) {
	var inspections sync.WaitGroup
	for set := range s.healers.List() {
		if h := s.healers.At(set).Load(); h != nil {
			inspections.Go(func() { h.rebuilder.AwaitInspection(ctx) })
		}
	}
	inspections.Wait()
}

// Status returns the state of this server's disk of set. It does no I/O.
func (s *Supervisor) Status(set int) Status {
	if h := s.healers.At(set).Load(); h != nil {
		return h.getStatus()
	}
	return Status{Set: set, Phase: PhaseOffline}
}

// HasLargeBacklog reports whether this server's disk of set has, or may have, many extent shards to rebuild.
func (s *Supervisor) HasLargeBacklog(set int) bool {
	h := s.healers.At(set).Load()
	return h != nil && h.hasLargeBacklog()
}

// AdvanceErasure calls erase.Eraser.Advance for this server's disk of set.
func (s *Supervisor) AdvanceErasure(set int, request erase.Request) erase.Progress {
	if h := s.healers.At(set).Load(); h != nil {
		return h.eraser.Advance(request)
	}
	return erase.Progress{State: erase.Unreachable, Cause: "the disk is out of service"}
}

// CompactPacks is pack.Packer.CompactNow for this server's disk of set.
func (s *Supervisor) CompactPacks(ctx context.Context, set int, bucket, keyPrefix string, reportProgress func(doneCount, totalCount int64)) error {
	h := s.healers.At(set).Load()
	if h == nil {
		return fmt.Errorf("disk of set=%d: %w", set, disk.ErrOffline)
	}
	return h.packer.CompactNow(ctx, bucket, keyPrefix, reportProgress)
}

// SweepRequest selects what an on-demand sweep verifies.
type SweepRequest struct {
	// Sets selects local disks by their set; nil selects all of them.
	Sets []int
	// Bucket, if not empty, restricts the sweep to one bucket.
	Bucket string
	// Key, if not empty, restricts it to the keys of Bucket with this prefix.
	Key string
}

// StartSweep queues a sweep on each selected disk that is online, and returns
// their number. Status.Sweep.PendingRequests reports when they have finished.
func (s *Supervisor) StartSweep(request SweepRequest) (startedCount int, err error) {
	if request.Bucket != "" || request.Key != "" {
		if err := codec.ValidateBucketName(request.Bucket); err != nil {
			return 0, fmt.Errorf("sweep bucket=%q key=%q: %w", request.Bucket, request.Key, err)
		}
	}
	var syncs sync.WaitGroup
	defer syncs.Wait()
	for set := range s.healers.List() {
		h := s.healers.At(set).Load()
		if h == nil || request.Sets != nil && !slices.Contains(request.Sets, set) {
			continue
		}
		if addErr := h.sweeper.AddRequest(sweep.Request{Bucket: request.Bucket, KeyPrefix: request.Key}); addErr != nil {
			err = fmt.Errorf("disk of set=%d: %w", set, addErr)
		} else {
			startedCount++
			syncs.Go(h.sweeper.SyncRequests)
		}
	}
	return startedCount, err
}
