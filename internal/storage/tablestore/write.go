package tablestore

import (
	"bytes"
	"errors"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
)

const (
	// maxCheckpointBacklog bounds the overlay, in multiples of the checkpoint thresholds.
	maxCheckpointBacklog = 4
	// BusyRetryDelay is the pause before a mutation is repeated after errcode.DiskBusy.
	BusyRetryDelay = 5 * time.Millisecond
)

// Put adds a revision of key, unless a newer marked revision exists. Repeating a revision replaces
// its shard and keeps its mark, except that a NoShard record replaces nothing. A Marked revision
// drops older ones. Put returns the change log position just after its entry.
//
// Like Mark, Remove and SetState, Put never blocks, copies its arguments and is visible on return.
// Mutations become durable in call order. Unless Put returns an error, done (optional) runs once
// on another goroutine, after fsync or after the disk has failed. It must not block.
// Without done, the entry shares a later fsync.
func (s *Store) Put(key string, record revisioned.Record, shard []byte, done func(error)) (position uint64, err error) {
	if len(shard) > MaxShardSize {
		return 0, log.NewSizeError("shardSize", len(shard), MaxShardSize)
	}
	if len(record.Header) > log.MaxHeaderSize {
		return 0, log.NewSizeError("headerSize", len(record.Header), log.MaxHeaderSize)
	}
	record.Header = bytes.Clone(record.Header)
	put := log.NewPutEntry(log.RecordTable, key, record, shard)

	if err := s.appendChange(&put, done); err != nil {
		return 0, err
	}
	if done != nil {
		s.log.RequestCommit(s.options.ObserveAwaitedPut(record.Flags))
	}
	return put.Location.GetEnd(), nil
}

func (s *Store) appendChange(put *log.Entry, done func(error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.appendLocked(put, done); err != nil {
		return err
	}
	s.changes.add(newLoggedChange(put))
	return nil
}

// Mark sets the Marked flag of revision and drops older revisions. It has no effect unless the
// Store holds revision. It shares a later fsync.
func (s *Store) Mark(key string, revision revisioned.Revision) error {
	return s.appendLazily(log.NewRevisionEntry(log.KindMark, log.RecordTable, key, revision))
}

// Remove drops the revisions of key up to and including upTo. It shares a later fsync.
func (s *Store) Remove(key string, upTo revisioned.Revision) error {
	return s.appendLazily(log.NewRevisionEntry(log.KindRemove, log.RecordTable, key, upTo))
}

// DiscardRecords durably drops every record. It keeps state values and extents.
func (s *Store) DiscardRecords() error {
	return s.requestCheckpoint(checkpointRequest{discardsRecords: true})
}

func (s *Store) appendLazily(e log.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendLocked(&e, nil)
}

// appendLocked adds e to the log and the overlay, which retains e.Header.
func (s *Store) appendLocked(e *log.Entry, done func(error)) error {
	class, kept := classifyEntry(e), s.damage.findKeptSegment(e)
	if kept != nil {
		class = min(class, s.damage.classifyRepair(s.volume.GetLogReserve()))
	}
	err := s.appendInClassLocked(e, class, done)
	// A client's write, which has a callback, is not needed to vote.
	if errors.Is(err, errcode.DiskFull) && done == nil && s.takeStartAllowanceLocked(e) {
		err = s.appendInClassLocked(e, volume.Compaction, done)
	}
	if err == nil && kept != nil {
		s.recordReplacementLocked(kept, e)
	}
	return err
}

func (s *Store) appendInClassLocked(e *log.Entry, class volume.SpaceClass, done func(error)) error {
	if err := s.admitLocked(e, class); err != nil {
		return err
	}
	e.Flags &^= revisioned.Essential
	if err := s.log.Append(e, done); err != nil {
		return err
	}
	previousRowBytes := s.active.rowBytes
	s.active.add(e, s.options.DescribeExtent)
	s.volume.ChargeIndexRows(s.active.rowBytes - previousRowBytes)
	if s.isCheckpointDueLocked() {
		s.checkpointSignal.Send()
	}
	return nil
}

func (s *Store) admitLocked(e *log.Entry, class volume.SpaceClass) error {
	if err := s.device.GetError(); err != nil {
		return err
	}
	if len(e.Key) > log.MaxKeySize {
		return log.NewSizeError("keySize", len(e.Key), log.MaxKeySize)
	}
	// Entries that free space or keep the replica voting may use longer queues.
	scale := 1
	if class != volume.NewData {
		scale = 2
	}
	if s.log.GetPendingSize() >= int64(scale)*s.options.MaxPendingBytes || s.hasBacklogLocked(scale*maxCheckpointBacklog) {
		s.log.RequestCommit(0)
		return errcode.DiskBusy
	}
	err := s.volume.AllocateLogSpace(e.GetMaxSize(), class)
	if err != nil && class <= volume.Rewrite && class != volume.Compaction {
		s.checkpointSignal.Send() // Compaction follows it.
	}
	return err
}

// isCheckpointDueLocked reports whether the overlay is full, or compaction is due. That knows only the
// garbage of the latest checkpoint.
func (s *Store) isCheckpointDueLocked() bool {
	size := int64(s.log.GetEnd() - s.activeStart)
	maxLogSize := max(s.maxLogSize, s.active.liveBytes+s.computeActiveGarbageLimit(s.active.liveBytes, int64(s.active.keyCount)))
	switch {
	case s.active.keyCount >= s.options.CheckpointKeyCount || size >= s.options.CheckpointBytes:
		return true
	case size >= max(2*s.options.SegmentSize, maxLogSize/8) && s.log.GetSize() > maxLogSize:
		return true
	default:
		return size >= max(s.volume.GetLogReserve()/16, s.volume.GetAvailableLogSpace(volume.NewData))
	}
}

// hasBacklogLocked reports whether the active overlay has reached factor checkpoint thresholds.
func (s *Store) hasBacklogLocked(factor int) bool {
	return s.active.keyCount >= factor*s.options.CheckpointKeyCount ||
		int64(s.log.GetEnd()-s.activeStart) >= int64(factor)*s.options.CheckpointBytes
}

// getNextRevisionLocked returns a revision above all that it returned for earlier entries.
func (s *Store) getNextRevisionLocked() revisioned.Revision {
	return revisioned.Revision{Token: s.log.GetEnd()}
}

// updateKey calls update with s.mutex held and with the current records of key. It repeats the
// call while update returns errcode.DiskBusy.
func (s *Store) updateKey(t log.Table, key string, update func(records []revisioned.Record) error) error {
	for {
		err := s.tryUpdateKey(t, key, update)
		if !errors.Is(err, errcode.DiskBusy) {
			return err
		}
		time.Sleep(BusyRetryDelay)
	}
}

func (s *Store) tryUpdateKey(t log.Table, key string, update func(records []revisioned.Record) error) error {
	v, records, err := s.acquireViewOfKey(t, key)
	if err != nil {
		return err
	}
	defer v.Release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.active != s.active {
		return errcode.DiskBusy
	}
	return update(v.applyOverlaysLocked(t, key, records))
}
