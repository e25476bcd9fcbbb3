// Package heal keeps a server's disks fully redundant and reclaims their space.
// For each disk it rebuilds missing extent shards, sweeps for damage, and takes
// its share of the set's garbage collection. Package replica heals records and
// inline shards. docs/healing.md describes the behaviour.
package heal

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/kv"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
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
}

func (s Settings) applyDefaults() Settings {
	const day = 24 * time.Hour
	return Settings{
		SweepCycle:   cmp.Or(s.SweepCycle, 14*day),
		GarbageGrace: cmp.Or(s.GarbageGrace, 30*time.Second),
		UploadExpiry: cmp.Or(s.UploadExpiry, 7*day),
		TombstoneAge: cmp.Or(s.TombstoneAge, time.Hour),
	}
}

// Options configures a Service.
type Options struct {
	Topology *topology.Topology
	Replicas *replica.Service
	Records  *kv.Service
	Extents  *extent.Service
	Objects  *object.Service
	Pacer    *pace.Pacer
	Logger   *slog.Logger
	Settings Settings
}

// Service runs the healers of one server's disks.
type Service struct {
	options Options
	healers []atomic.Pointer[healer] // by set
	// sweepRequests outlive a healer, because the damage that a sweep finds may reopen the disk.
	sweepRequests []sweepRequests
}

// NewService registers the repair-on-read handler of options.Extents.
func NewService(options Options) *Service {
	options.Settings = options.Settings.applyDefaults()
	s := &Service{options: options, healers: make([]atomic.Pointer[healer], len(options.Topology.Sets))}
	s.sweepRequests = make([]sweepRequests, len(s.healers))
	for set := range s.sweepRequests {
		s.sweepRequests[set].wakeup = newWakeup()
	}
	options.Extents.SetDamageHandler(func(set int, e extent.Extent) {
		if h := s.healers[set].Load(); h != nil {
			h.queue.reportExtent(e.ID)
		}
	})
	return s
}

// Attach starts healing store, which must already be attached to Options.Replicas.
func (s *Service) Attach(store *disk.Store) {
	set := store.Identity().Set
	s.healers[set].Store(startHealer(s.options, store, &s.sweepRequests[set]))
}

// Detach stops the healer of set, if any, and waits for its goroutines.
func (s *Service) Detach(set int) {
	if h := s.healers[set].Swap(nil); h != nil {
		h.stop()
	}
}

// Close detaches every disk.
func (s *Service) Close() {
	for set := range s.healers {
		s.Detach(set)
	}
}

// Status returns the state of this server's disk of set. It does no I/O.
func (s *Service) Status(set int) Status {
	if h := s.healers[set].Load(); h != nil {
		return h.getStatus()
	}
	return Status{Set: set, Phase: PhaseOffline, RemainingObjects: 1}
}
