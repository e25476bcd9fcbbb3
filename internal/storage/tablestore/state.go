package tablestore

import (
	"bytes"
	"context"
	"errors"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// SetState stores a named value, in order with other mutations. It shares a later fsync.
// Open deletes the value if any record may have been lost.
func (s *Store) SetState(name string, value []byte) error {
	if len(value) > MaxStateSize {
		return log.NewSizeError("valueSize", len(value), MaxStateSize)
	}
	return s.putState(name, revisioned.Record{Flags: revisioned.Marked}, bytes.Clone(value))
}

// SetRetainedState is SetState for a small value that survives damage to the log: Open then restores
// the latest value that no lost entry precedes. So whatever a value states about earlier mutations
// holds after any Open, exactly as after a rollback of the disk to the time of that value.
//
// Open deletes the value only if it has to rebuild the index from a damaged log. Compaction reorders
// entries, so a lost one may then be a removal of any age, whose key reappears.
func (s *Store) SetRetainedState(name string, value []byte) error {
	if len(value) > log.MaxHeaderSize {
		return log.NewSizeError("valueSize", len(value), log.MaxHeaderSize)
	}
	// The header puts a copy into the index. The shard is what SetState stores.
	value = bytes.Clone(value)
	return s.putState(name, revisioned.Record{Flags: revisioned.Marked, Header: value}, value)
}

func (s *Store) putState(name string, record revisioned.Record, value []byte) error {
	put := log.NewPutEntry(log.StateTable, name, record, value)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	put.Revision = s.getNextRevisionLocked()
	if err := s.appendLocked(&put, nil); err != nil {
		return err
	}
	s.state[name] = value
	return nil
}

// State returns the value of name, or nil. It does no I/O. Callers must not modify the result.
func (s *Store) State(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state[name]
}

// recoverState loads the values that neither this recovery nor an earlier one has invalidated.
func (r *recovery) recoverState() error {
	if r.catalog.lossDetected && r.catalog.rebuildingIndex && r.catalog.intactLogEnd == 0 {
		r.history.retainedStateFloor = r.log.GetEnd()
	}
	retained := map[string][]byte{}
	var readErr error
	err := r.scanTable(log.StateTable, "", "", func(name string, records []revisioned.Record) (string, bool) {
		record := records[0]
		isRetained := len(record.Header) > 0
		switch {
		case isRetained && record.Revision.Token >= r.history.retainedStateFloor:
			retained[name] = bytes.Clone(record.Header)
			r.state[name] = retained[name]
		case record.Revision.Token >= r.history.stateFloor && record.ShardSize > 0 && readErr == nil:
			r.state[name], readErr = r.readStateValue(name, record)
		}
		return "", true
	})
	if errors.Is(readErr, errcode.ShardCorrupt) {
		readErr = r.reportLossAfter(r.log.GetEnd(), readErr)
	}
	if r.catalog.lossDetected {
		r.state = retained
	}
	return errors.Join(err, readErr)
}

func (r *recovery) readStateValue(name string, record revisioned.Record) ([]byte, error) {
	data := make([]byte, record.Location.Size)
	// The segment is absent if compaction could not read the entry, which verifyShard then reports.
	if err := r.log.ReadAroundBadBlocks(context.Background(), data, record.Location.Position, scheduler.Maintenance); device.IgnoreNotFound(err) != nil {
		return nil, err
	}
	return r.verifyShard(data, record.Location.Position, name, record.Revision)
}
