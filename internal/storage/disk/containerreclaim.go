package disk

import (
	"context"
	"errors"
	"math"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
)

const (
	// reclaimInterval lets the removals of a container share one commit of the filesystem's journal.
	reclaimInterval = 2 * time.Second
	// rotatingGroupExpiryInterval does the same for the few unused slots that each upload leaves.
	rotatingGroupExpiryInterval = 10 * time.Minute

	// A marker is a row of StateTable that names a container which may hold unreferenced space.
	// It precedes, in the log, every reservation and removal in that container, and is removed only
	// after the space is durably free. A start therefore examines only the marked containers.
	markerPrefix = "container/"
	markerEnd    = "container0"
)

func (s *Store) appendMarkerLocked(id container.ID) error {
	marker := Record{Version: s.getNextVersionLocked(), Flags: Marked}
	return s.appendLocked(new(log.NewPutEntry(log.StateTable, markerPrefix+formatContainerName(id), marker, nil)))
}

// ensureMarkerLocked relies on the invariant that every tracked container has a marker.
func (s *Store) ensureMarkerLocked(id container.ID) error {
	if s.containers.allocator.IsTracked(id) {
		return nil
	}
	return s.appendMarkerLocked(id)
}

// releaseRangeLocked must share its critical section with the entry that drops the shard at r.
func (s *Store) releaseRangeLocked(r container.Range) error {
	if err := s.ensureMarkerLocked(r.Container); err != nil {
		return err
	}
	s.containers.allocator.Release(r)
	return nil
}

// releaseUnreferenced schedules the reclamation of all unreferenced space in a container of an
// earlier run. The allocator already knows all such space in those of this run.
func (s *Store) releaseUnreferenced(id container.ID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if runStart := s.history.runs[len(s.history.runs)-1].start; uint64(id) >= runStart {
		return nil
	}
	if err := s.ensureMarkerLocked(id); err != nil {
		return err
	}
	s.containers.allocator.ReleaseUnreferenced(id)
	return nil
}

func (s *Store) releaseMarkedContainers() error {
	var releaseErr error
	scanErr := s.scanTable(log.StateTable, markerPrefix, markerEnd, func(key string, _ []Record) (string, bool) {
		if id, valid := parseContainerName(strings.TrimPrefix(key, markerPrefix)); valid {
			releaseErr = s.releaseUnreferenced(id)
		}
		return "", releaseErr == nil
	})
	return errors.Join(scanErr, releaseErr)
}

// sleepWhileOnline returns false if the Store stops before duration has passed.
func (s *Store) sleepWhileOnline(duration time.Duration) bool {
	select {
	case <-s.device.Stopped:
		return false
	case <-time.After(duration):
		return s.Err() == nil
	}
}

// runReclaimer returns the space of removed and abandoned shards to the filesystem.
func (s *Store) runReclaimer() {
	hasReadMarkers := false
	for s.sleepWhileOnline(reclaimInterval) {
		if s.isReclamationDeferred() {
			continue
		}
		hasReadMarkers = hasReadMarkers || s.releaseMarkedContainers() == nil
		for _, work := range s.beginReclamations() {
			err := s.reclaimSpace(work)
			if err != nil && s.Err() == nil {
				s.options.Logger.Warn("cannot free container space yet", "container", formatContainerName(work.Container), "error", err)
			}
			s.endReclamation(work, err == nil)
		}
	}
}

func (s *Store) beginReclamations() []container.Reclamation {
	expiryTime := time.Now()
	if s.IsRotating() && !s.space.isLow() {
		expiryTime = expiryTime.Truncate(rotatingGroupExpiryInterval)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.containers.allocator.ExpireGroups(expiryTime)
	return s.containers.allocator.BeginReclamations()
}

func (s *Store) endReclamation(work container.Reclamation, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.containers.allocator.EndReclamation(work, isComplete) {
		key := markerPrefix + formatContainerName(work.Container)
		// A marker that remains costs only a search at the next start.
		_ = s.appendLocked(new(log.NewVersionEntry(log.KindRemove, log.StateTable, key, s.getNextVersionLocked())))
	}
}

func (s *Store) tryRetireContainer(work container.Reclamation) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.containers.allocator.TryRetire(work)
}

// reclaimSpace trusts only the index about what is unreferenced.
func (s *Store) reclaimSpace(work container.Reclamation) error {
	firstShard, err := s.listShardRanges(container.Range{Container: work.Container, Size: container.MaxSize}, 1)
	if err != nil {
		return err
	}
	isRetired := len(firstShard) == 0 && s.tryRetireContainer(work)
	var holes []container.Range
	for _, released := range work.Released {
		shards, err := s.listShardRanges(released, math.MaxInt)
		if err != nil {
			return err
		}
		holes = append(holes, released.Subtract(shards)...)
	}
	if !isRetired && len(holes) == 0 {
		return nil
	}
	// The searches saw removals that a crash could still undo.
	if err := s.Sync(context.Background()); err != nil {
		return err
	}
	s.containers.reclaimCount.Add(1)
	path := s.resolveContainerPath(work.Container)
	return s.device.RunQueued(context.Background(), Maintenance, func() error {
		if isRetired {
			return s.classifyWriteError(s.removeContainer(path))
		}
		return s.classifyWriteError(s.punchHoles(path, holes))
	})
}

func (s *Store) removeContainer(path string) error {
	defer s.device.Handles.Evict(path)
	if err := device.IgnoreNotExist(s.device.FS.Remove(path)); err != nil {
		return err
	}
	return device.SyncDirectory(s.device.FS, s.device.FS.PathDir(path))
}

func (s *Store) punchHoles(path string, holes []container.Range) error {
	if _, err := s.device.FS.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	file, err := s.device.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Sync reports every error
	for _, hole := range holes {
		err := hookfs.PunchHole(file, hole.Offset, hole.Size)
		if errors.Is(err, errors.ErrUnsupported) {
			s.options.Logger.Warn("the filesystem cannot punch holes, so space returns only when a container is empty", "path", path)
			return nil
		}
		if err != nil {
			return err
		}
	}
	// This sync may be the only one that sees an error of the container writer's pages.
	if err := file.Sync(); err != nil {
		return s.device.Stop(err)
	}
	return nil
}
