package tablestore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"skerry/internal/storage/log"
)

// A rotating disk postpones a periodic checkpoint for up to maxPostponedIntervals, while its backlog is
// below 1/postponedBacklogDivisor of the thresholds. A start replays that much in a fraction of a second.
const (
	maxPostponedIntervals   = 30
	postponedBacklogDivisor = 8
)

type checkpointRequest struct {
	discardsRecords bool
	// obsolete lists compacted segments and tails of segments, which are deleted after the checkpoint.
	obsolete []log.Span
	result   chan error
}

// Checkpoint returns when the index reflects every earlier mutation. Damage to the log alone can
// then undo none of them.
func (s *Store) Checkpoint() error { return s.requestCheckpoint(checkpointRequest{}) }

// requestCheckpoint returns when the index and the catalog reflect every earlier mutation.
func (s *Store) requestCheckpoint(request checkpointRequest) error {
	request.result = make(chan error, 1)
	select {
	case s.checkpointRequests <- request:
	case <-s.device.Stopped:
	}
	select {
	case err := <-request.result:
		return err
	case <-s.device.Stopped:
		return s.device.GetError()
	}
}

// runCheckpointer is the only writer of the index and the catalog after Open.
func (s *Store) runCheckpointer() {
	timer := time.NewTimer(s.drawCheckpointInterval())
	defer timer.Stop()
	lastCheckpointTime := time.Now()
	for {
		request := checkpointRequest{result: make(chan error, 1)}
		select {
		case <-s.device.Stopped:
			return
		case request = <-s.checkpointRequests:
		case <-s.checkpointSignal:
		case <-timer.C:
			if s.canPostponeCheckpoint(time.Since(lastCheckpointTime)) {
				timer.Reset(s.drawCheckpointInterval())
				s.compactionSignal.Send()
				continue
			}
		}
		lastCheckpointTime = time.Now()
		request.result <- errors.Join(s.writeCheckpoint(request), s.log.TrimSegments())
		timer.Reset(s.drawCheckpointInterval())
		s.compactionSignal.Send()
	}
}

// canPostponeCheckpoint reports whether a rotating disk has too few changes to be worth the seeks of a
// periodic checkpoint. age is the time since the previous one.
func (s *Store) canPostponeCheckpoint(age time.Duration) bool {
	if !s.volume.IsRotating() || s.volume.IsLogSpaceLow() || age >= maxPostponedIntervals*s.options.CheckpointInterval {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasFewKeys := s.active.keyCount < s.options.CheckpointKeyCount/postponedBacklogDivisor
	hasShortLog := int64(s.log.GetEnd()-s.activeStart) < s.options.CheckpointBytes/postponedBacklogDivisor
	return hasFewKeys && hasShortLog && !s.hasPendingPassLocked()
}

// hasPendingPassLocked reports whether checkpoints are still adding existing records to the accounts, or packing them.
func (s *Store) hasPendingPassLocked() bool {
	isCounting := s.options.MeasureRecord != nil && s.summary.hasUncountedRecords()
	return isCounting || s.summary.recordCount > 0 && s.mayRepack(&s.summary)
}

// drawCheckpointInterval is longer on a rotating disk, where a checkpoint costs about ten seeks. It is
// random, so that the disks of a set do not delay the same commits.
func (s *Store) drawCheckpointInterval() time.Duration {
	interval := s.options.CheckpointInterval
	if !s.volume.IsRotating() || s.volume.IsLogSpaceLow() {
		return interval - rand.N(interval/4+1)
	}
	return 2*interval + rand.N(2*interval)
}

// writeCheckpoint makes durable, in this order, the log, the index, the catalog and the deletion
// of segments. Every error has taken the disk offline.
func (s *Store) writeCheckpoint(request checkpointRequest) error {
	if s.volume.FlashSpace.IsCritical() && !s.device.LacksDescriptors.Load() {
		s.log.SealSegment() // Only sealed segments move to the disk.
	}
	s.mutex.Lock()
	position := s.log.SealGroup() // later padding would need another checkpoint
	if position == s.summary.position && !s.hasPendingPassLocked() && !request.discardsRecords && len(request.obsolete) == 0 {
		s.mutex.Unlock()
		return nil
	}
	if request.discardsRecords {
		s.history.recordFloor = position
		s.active = s.active.withoutRecords()
	}
	s.freezeOverlayLocked(position)
	s.mutex.Unlock()

	if err := s.log.SyncTo(context.Background(), position); err != nil {
		return err
	}
	if err := s.indexFrozenOverlay(); err != nil {
		return err
	}

	if err := s.writeCatalog(s.dropSegments(request.obsolete, position)); err != nil {
		return err
	}
	return s.log.RemoveSegmentFiles(request.obsolete)
}

// dropSegments removes obsolete from the log, and returns the catalog of the checkpoint at position.
func (s *Store) dropSegments(obsolete []log.Span, position uint64) *catalog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.DropSegments(obsolete)
	for _, dropped := range obsolete {
		s.damage.removeSegment(dropped.Start)
		if usage := s.summary.findUsage(dropped.Start); usage != nil && usage.Start == dropped.Start {
			s.deadShardBytes -= usage.getDeadShardBytes()
		}
		s.history.skippedEntries = slices.DeleteFunc(s.history.skippedEntries, func(skipped log.Span) bool { return dropped.Contains(skipped.Start) })
	}
	if s.log.FindSegment(0).Start >= s.incompleteLogEnd {
		s.history.logIncomplete = false // Every record of that time was copied from the index, with its mark.
	}
	return &catalog{history: s.history, spans: s.log.ListSpans(position), damagedSegmentNames: s.listDamagedSegmentNamesLocked()}
}

// freezeOverlayLocked starts a new overlay for the entries from position on.
func (s *Store) freezeOverlayLocked(position uint64) {
	for table := range s.active.tables {
		s.active.tables[table].sortKeys()
	}
	s.frozen = s.active
	s.active = &overlay{}
	s.activeStart = position
	select {
	case <-s.checkpointSignal: // it referred to the frozen overlay
	default:
	}
}

// indexFrozenOverlay durably moves the frozen overlay, whose entries are durable, into the index.
func (s *Store) indexFrozenOverlay() error {
	s.mutex.Lock()
	frozen := s.frozen
	previous := s.summary
	recordFloor := s.history.recordFloor
	spans := s.log.ListSpans(s.activeStart)
	s.mutex.Unlock()

	var updated summary
	err := s.device.RunCritical("write checkpoint", func() (err error) {
		updated, err = s.applyOverlay(frozen, previous, spans, recordFloor)
		return s.index.CheckError(err)
	})
	if err != nil {
		return err
	}
	s.publishSummary(updated)
	return nil
}

// publishSummary atomically replaces the frozen overlay with the current state of the index.
func (s *Store) publishSummary(current summary) {
	created := s.index.NewSnapshot()
	s.measureIndex()
	retainedBytes := current.sumRetainedBytes()
	accountedBytes, deadShardBytes := current.accounts.sumBytes(), current.sumDeadShardBytes()
	s.mutex.Lock()
	previous := s.snapshot
	s.snapshot = created
	if current.recordFloor != s.summary.recordFloor {
		clear(s.prefetchedRows)
	}
	s.summary = current
	s.accountedBytes, s.deadShardBytes = accountedBytes, deadShardBytes
	s.checkpointLogSize = s.log.GetSize() - int64(s.log.GetEnd()-current.position)
	s.maxLogSize = retainedBytes + s.computeActiveGarbageLimit(retainedBytes, current.recordCount)
	s.frozen = &overlay{}
	s.history.recordFloor = max(s.history.recordFloor, current.recordFloor)
	s.history.changeFloor = max(s.history.changeFloor, current.changeFloor)
	s.mutex.Unlock()
	previous.Release()
}
