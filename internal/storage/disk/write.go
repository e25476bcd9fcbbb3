package disk

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"skerry/internal/storage/log"
)

const (
	// maxCheckpointBacklog bounds the overlay, in multiples of the checkpoint thresholds.
	maxCheckpointBacklog = 4
	busyRetryDelay       = 5 * time.Millisecond
)

// Put adds a version of key, unless a newer marked version exists. Repeating a version replaces
// its shard and keeps its mark, except that a NoShard record replaces nothing. A Marked version
// drops older ones. Put returns the change log position just after its entry.
//
// Like Mark, Remove and SetState, Put never blocks, copies its arguments and is visible on return.
// Mutations become durable in call order. Unless Put returns an error, done (optional) runs once
// on another goroutine, after fsync or after the disk has failed. It must not block.
// Without done, the entry shares a later fsync.
func (s *Store) Put(key string, record Record, shard []byte, done func(error)) (position uint64, err error) {
	if len(shard) > MaxShardSize {
		return 0, newSizeError("shardSize", len(shard), MaxShardSize)
	}
	if len(record.Header) > MaxHeaderSize {
		return 0, newSizeError("headerSize", len(record.Header), MaxHeaderSize)
	}
	record.Header = bytes.Clone(record.Header)
	put := log.NewPutEntry(log.RecordTable, key, record, shard)

	isDelayed := false
	s.mutex.Lock()
	if err = s.appendLocked(&put); err == nil {
		position = put.Location.GetEnd()
		s.changes.add(newLoggedChange(&put))
		if done != nil {
			s.waiters = append(s.waiters, waiter{position: position, done: done})
			isDelayed = s.tryDelayCommitLocked(record.Flags)
		}
		if done != nil && record.Flags&HasExtents == 0 {
			s.containers.smallWriteCount++
		}
	}
	s.mutex.Unlock()
	if done != nil && !isDelayed {
		notify(s.commitSignal)
	}
	return position, err
}

// Mark sets the Marked flag of version and drops older versions. It has no effect unless the
// Store holds version. It shares a later fsync.
func (s *Store) Mark(key string, version Version) error {
	return s.appendLazily(log.NewVersionEntry(log.KindMark, log.RecordTable, key, version))
}

// Remove drops the versions of key up to and including upTo. It shares a later fsync.
func (s *Store) Remove(key string, upTo Version) error {
	return s.appendLazily(log.NewVersionEntry(log.KindRemove, log.RecordTable, key, upTo))
}

// DiscardRecords durably drops every record. It keeps state values and extents.
func (s *Store) DiscardRecords() error {
	return s.requestCheckpoint(checkpointRequest{discardsRecords: true})
}

func (s *Store) appendLazily(e log.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendLocked(&e)
}

// appendLocked adds e to the log and the overlay, which retains e.Header.
func (s *Store) appendLocked(e *log.Entry) error {
	if err := s.admitLocked(e); err != nil {
		return err
	}
	s.bufferEntryLocked(e)
	s.active.add(e)
	s.scheduleLazyCommitLocked()
	if s.hasBacklogLocked(1) {
		notify(s.checkpointSignal)
	}
	return nil
}

func (s *Store) admitLocked(e *log.Entry) error {
	if err := s.Err(); err != nil {
		return err
	}
	if len(e.Key) > MaxKeySize {
		return newSizeError("keySize", len(e.Key), MaxKeySize)
	}
	// Entries that free space or keep the replica voting may use the reserve and longer queues.
	// That includes records with extents, which garbage collection rewrites before it frees any.
	isEssential := e.Kind != log.KindPut || e.Table == log.StateTable || e.Flags&(Tombstone|HasExtents|Essential) != 0
	e.Flags &^= Essential
	scale := 1
	if isEssential {
		scale = 2
	}
	if s.log.getPendingSize() >= int64(scale)*s.options.MaxPendingBytes || s.hasBacklogLocked(scale*maxCheckpointBacklog) {
		notify(s.commitSignal)
		return ErrBusy
	}
	return s.allocateLogSpace(e.GetMaxSize(), isEssential)
}

// hasBacklogLocked reports whether the active overlay has reached factor checkpoint thresholds.
func (s *Store) hasBacklogLocked(factor int) bool {
	return s.active.keyCount >= factor*s.options.CheckpointKeyCount ||
		int64(s.log.getEnd()-s.activeStart) >= int64(factor)*s.options.CheckpointBytes
}

// getNextVersionLocked returns a version above all that it returned for earlier entries.
func (s *Store) getNextVersionLocked() Version { return Version{Token: s.log.getEnd()} }

// updateKey calls update with s.mutex held and with the current records of key. It repeats the
// call while update returns ErrBusy.
func (s *Store) updateKey(t log.Table, key string, update func(records []Record) error) error {
	for {
		err := s.tryUpdateKey(t, key, update)
		if !errors.Is(err, ErrBusy) {
			return err
		}
		time.Sleep(busyRetryDelay)
	}
}

func (s *Store) tryUpdateKey(t log.Table, key string, update func(records []Record) error) error {
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.Release()
	records, err := v.getIndexed(t, key)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.active != s.active {
		return ErrBusy
	}
	return update(v.applyOverlaysLocked(t, key, records))
}

func newSizeError(parameter string, size, limit int) error {
	return fmt.Errorf("%s=%d exceeds the limit of %d bytes", parameter, size, limit)
}
