// Package upgrade keeps the format versions of a server's disks and of its format.Gate in step
// with the cluster. docs/upgrading.md describes the procedure.
package upgrade

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
)

// ErrNoDisk means that a server cannot record a format version.
var ErrNoDisk = errors.New("no disk is in service")

// VersionTracker tracks the format versions of one server. It is safe for concurrent use.
type VersionTracker struct {
	// InformPeers must be set before any other use. It receives the versions that a disk or a peer has revealed, which the other peers
	// may not know, and the disk version that a peer must know before its next message. It must not block or call the VersionTracker.
	InformPeers func(announced format.Versions, requiredDisk format.Version)

	gate   *format.Gate
	logger *slog.Logger

	// mutex guards the following fields. It is never held during I/O.
	mutex sync.Mutex
	// target is the highest that this server has seen. Every disk in stores is raised to it.
	target format.Versions
	// announced is target after its latest rise that was no step of finalizing, and revealedDisk the same for target.Disk.
	announced    format.Versions
	revealedDisk format.Version
	stores       map[int]*disk.Store // by set
}

// NewVersionTracker returns a VersionTracker that raises gate.
func NewVersionTracker(gate *format.Gate, logger *slog.Logger) *VersionTracker {
	return &VersionTracker{
		gate:   gate,
		logger: logger,
		target: format.Versions{Disk: gate.Version(), Cluster: gate.Version()},
		stores: map[int]*disk.Store{},
	}
}

// Attach must precede any other use of a newly opened store. It raises a disk that missed an
// upgrade, and raises the server if the disk records a later version.
func (t *VersionTracker) Attach(store *disk.Store) {
	t.mutex.Lock()
	t.stores[store.Identity().Set] = store
	t.mutex.Unlock()
	t.RaiseVersions(store.Volume.Versions())
}

// Detach forgets the store of set.
func (t *VersionTracker) Detach(set int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.stores, set)
}

// GetVersions returns the highest versions that this server has seen.
func (t *VersionTracker) GetVersions() format.Versions {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.target
}

// RecordVersions is RaiseVersions for a step of finalizing. It fails unless a disk has recorded
// versions, so that the step outlasts this process.
func (t *VersionTracker) RecordVersions(versions format.Versions) error {
	if err := versions.Validate(); err != nil {
		return err
	}
	t.raiseTarget(versions, true)
	for _, store := range t.applyTarget() {
		if store.Volume.Versions().Includes(versions) {
			return nil
		}
	}
	return ErrNoDisk
}

// RaiseVersions returns once every attached disk has durably reached minimum or is offline.
func (t *VersionTracker) RaiseVersions(minimum format.Versions) {
	t.raiseTarget(minimum, false)
	t.applyTarget()
}

// raiseTarget calls InformPeers under the mutex, and so before any goroutine can raise the gate.
// The finalizing server itself informs all peers of a step.
func (t *VersionTracker) raiseTarget(minimum format.Versions, isFinalizingStep bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.target.Includes(minimum) {
		return
	}
	if !isFinalizingStep {
		t.announced = t.target.Merge(minimum)
		if minimum.Disk > t.target.Disk {
			t.revealedDisk = minimum.Disk
		}
	}
	t.target = t.target.Merge(minimum)
	// Only the gate permits encodings that a peer must not store at a lower disk version.
	t.InformPeers(t.announced, min(t.revealedDisk, t.target.Cluster))
}

// applyTarget raises the attached stores and then the gate, and returns the stores.
func (t *VersionTracker) applyTarget() []*disk.Store {
	t.mutex.Lock()
	target := t.target
	stores := slices.Collect(maps.Values(t.stores))
	t.mutex.Unlock()

	var writes sync.WaitGroup
	for _, store := range stores {
		if store.Volume.Versions().Includes(target) {
			continue
		}
		writes.Go(func() {
			if err := store.Volume.RaiseVersions(target); err != nil {
				t.logger.Warn("disk did not record the format version", "set", store.Identity().Set, "cause", err)
			}
		})
	}
	writes.Wait()
	if target.Cluster > t.gate.Version() {
		t.gate.Raise(target.Cluster)
		t.logger.Info("cluster format version is active", "format_version", target.Cluster)
	}
	return stores
}
