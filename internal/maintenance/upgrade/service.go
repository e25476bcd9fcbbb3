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

// Service tracks the format versions of one server. It is safe for concurrent use.
type Service struct {
	// InformPeers must be set before any other use. It receives the versions that a disk or a
	// peer has revealed, which the other peers may not know. It must not block or call the Service.
	InformPeers func(format.Versions)

	gate   *format.Gate
	logger *slog.Logger

	// mutex guards the following fields. It is never held during I/O.
	mutex sync.Mutex
	// target is the highest that this server has seen. Every disk in stores is raised to it.
	target format.Versions
	stores map[int]*disk.Store // by set
}

// NewService returns a Service that raises gate.
func NewService(gate *format.Gate, logger *slog.Logger) *Service {
	return &Service{
		gate:   gate,
		logger: logger,
		target: format.Versions{Disk: gate.Version(), Cluster: gate.Version()},
		stores: map[int]*disk.Store{},
	}
}

// Attach must precede any other use of a newly opened store. It raises a disk that missed an
// upgrade, and raises the server if the disk records a later version.
func (s *Service) Attach(store *disk.Store) {
	s.mutex.Lock()
	s.stores[store.Identity().Set] = store
	s.mutex.Unlock()
	s.RaiseVersions(store.Versions())
}

// Detach forgets the store of set.
func (s *Service) Detach(set int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.stores, set)
}

// GetVersions returns the highest versions that this server has seen.
func (s *Service) GetVersions() format.Versions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.target
}

// RecordVersions is RaiseVersions for a step of finalizing. It fails unless a disk has recorded
// versions, so that the step outlasts this process.
func (s *Service) RecordVersions(versions format.Versions) error {
	if err := versions.Validate(); err != nil {
		return err
	}
	// The finalizing server informs the peers.
	s.raiseTarget(versions, func(format.Versions) {})
	for _, store := range s.applyTarget() {
		if store.Versions().Includes(versions) {
			return nil
		}
	}
	return ErrNoDisk
}

// RaiseVersions returns once every attached disk has durably reached minimum or is offline.
func (s *Service) RaiseVersions(minimum format.Versions) {
	s.raiseTarget(minimum, s.InformPeers)
	s.applyTarget()
}

// raiseTarget calls onChange under the mutex, and so before any goroutine can raise the gate.
func (s *Service) raiseTarget(minimum format.Versions, onChange func(format.Versions)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.target.Includes(minimum) {
		s.target = s.target.Merge(minimum)
		onChange(s.target)
	}
}

// applyTarget raises the attached stores and then the gate, and returns the stores.
func (s *Service) applyTarget() []*disk.Store {
	s.mutex.Lock()
	target := s.target
	stores := slices.Collect(maps.Values(s.stores))
	s.mutex.Unlock()

	var writes sync.WaitGroup
	for _, store := range stores {
		if store.Versions().Includes(target) {
			continue
		}
		writes.Go(func() {
			if err := store.RaiseVersions(target); err != nil {
				s.logger.Warn("disk did not record the format version", "set", store.Identity().Set, "cause", err)
			}
		})
	}
	writes.Wait()
	if target.Cluster > s.gate.Version() {
		s.gate.Raise(target.Cluster)
		s.logger.Info("cluster format version is active", "format_version", target.Cluster)
	}
	return stores
}
