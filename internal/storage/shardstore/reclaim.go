package shardstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/clock"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/tablestore"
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

func appendMarker(mutation tablestore.Mutation, id container.ID) error {
	marker := revisioned.Record{Revision: mutation.GetNextRevision(), Flags: revisioned.Marked}
	return mutation.Append(new(log.NewPutEntry(log.StateTable, markerPrefix+formatContainerName(id), marker, nil)))
}

// ensureMarkerLocked relies on the invariant that every tracked container has a marker.
func (s *Store) ensureMarkerLocked(mutation tablestore.Mutation, id container.ID) error {
	if s.allocator.IsTracked(id) {
		return nil
	}
	return appendMarker(mutation, id)
}

// releaseRange must share its mutation with the entry that drops the shard at r.
func (s *Store) releaseRange(mutation tablestore.Mutation, r container.Range) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ensureMarkerLocked(mutation, r.Container); err != nil {
		return err
	}
	s.allocator.Release(r)
	return nil
}

// releaseUnreferenced schedules the reclamation of all unreferenced space in a container of an
// earlier run. The allocator already knows all such space in those of this run.
func (s *Store) releaseUnreferenced(id container.ID) error {
	if _, runStart := s.tables.GetRun(); uint64(id) >= runStart {
		return nil
	}
	return s.tables.Mutate(func(mutation tablestore.Mutation) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err := s.ensureMarkerLocked(mutation, id); err != nil {
			return err
		}
		s.allocator.ReleaseUnreferenced(id)
		return nil
	})
}

func (s *Store) releaseMarkedContainers() error {
	var releaseErr error
	scanErr := s.tables.Scan(log.StateTable, markerPrefix, markerEnd, func(key string, _ []revisioned.Record) (string, bool) {
		if id, valid := parseContainerName(strings.TrimPrefix(key, markerPrefix)); valid {
			releaseErr = s.releaseUnreferenced(id)
		}
		return "", releaseErr == nil
	})
	return errors.Join(scanErr, releaseErr)
}

// Run returns the space of removed and abandoned shards to the filesystem, until the device stops.
func (s *Store) Run() {
	hasReadMarkers := false
	for s.device.SleepWhileOnline(reclaimInterval) {
		if s.isReclamationDeferred() {
			continue
		}
		roundNumber := s.startedRoundCount.Add(1)
		hasReadMarkers = hasReadMarkers || s.releaseMarkedContainers() == nil
		isComplete := hasReadMarkers
		for _, work := range s.beginReclamations() {
			err := s.reclaimSpace(work)
			if err != nil && s.device.GetError() == nil {
				s.volume.Logger.Warn("cannot free container space yet", "container", formatContainerName(work.Container), "error", err)
			}
			s.endReclamation(work, err == nil)
			isComplete = isComplete && err == nil
		}
		if isComplete {
			s.lastCompleteRound.Store(roundNumber)
		}
	}
}

// AwaitReclamation returns once the containers no longer hold the shards that were removed before the call.
func (s *Store) AwaitReclamation(ctx context.Context) error {
	for previousRound := s.startedRoundCount.Load(); s.lastCompleteRound.Load() <= previousRound; {
		if !clock.Sleep(ctx, reclaimInterval/4) {
			return fmt.Errorf("the space of removed shards is not freed yet: %w", ctx.Err())
		}
	}
	if s.lacksHoles.Load() {
		return errors.New("the filesystem cannot punch holes, so removed shards stay until their container is empty")
	}
	return nil
}

func (s *Store) beginReclamations() []container.Reclamation {
	expiryTime := time.Now()
	if s.volume.IsRotating() && !s.volume.Space.IsLow() {
		expiryTime = expiryTime.Truncate(rotatingGroupExpiryInterval)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allocator.ExpireGroups(expiryTime)
	return s.allocator.BeginReclamations()
}

func (s *Store) endReclamation(work container.Reclamation, isComplete bool) {
	// A marker that remains costs only a search at the next start.
	_ = s.tables.Mutate(func(mutation tablestore.Mutation) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if isUntracked := s.allocator.EndReclamation(work, isComplete); !isUntracked {
			return nil
		}
		key := markerPrefix + formatContainerName(work.Container)
		return mutation.Append(new(log.NewRevisionEntry(log.KindRemove, log.StateTable, key, mutation.GetNextRevision())))
	})
}

func (s *Store) tryRetireContainer(work container.Reclamation) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.allocator.TryRetire(work)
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
	if err := s.log.Sync(context.Background()); err != nil {
		return err
	}
	s.reclaimCount.Add(1)
	path := s.resolveContainerPath(work.Container)
	return s.device.RunQueued(context.Background(), scheduler.Maintenance, func() error {
		if isRetired {
			return s.device.ClassifyWriteError(s.removeContainer(path))
		}
		return s.device.ClassifyWriteError(s.punchHoles(path, holes))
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
			s.lacksHoles.Store(true)
			s.volume.Logger.Warn("the filesystem cannot punch holes, so space returns only when a container is empty", "path", path)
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

// DeferReclamation keeps old containers unchanged for duration, unless the disk is almost full.
// Otherwise each deletion would make a copy in progress repeat a whole container.
func (s *Store) DeferReclamation(duration time.Duration) {
	s.reclaimAfter.Store(new(time.Now().Add(duration)))
}

func (s *Store) isReclamationDeferred() bool {
	const minFreeFraction = 0.1
	deadline := s.reclaimAfter.Load()
	hasSpace := float64(s.volume.Space.GetFree()) > minFreeFraction*float64(s.volume.Space.GetCapacity())
	return deadline != nil && time.Now().Before(*deadline) && hasSpace
}
