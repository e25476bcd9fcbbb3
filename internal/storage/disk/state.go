package disk

import (
	"bytes"
	"context"
	"errors"
)

// SetState stores a named value, in order with other mutations. It shares a later fsync.
func (s *Store) SetState(name string, value []byte) error {
	if len(value) > MaxStateSize {
		return newSizeError("valueSize", len(value), MaxStateSize)
	}
	value = bytes.Clone(value)
	put := newPutEntry(stateTable, name, Record{Flags: Marked}, value)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	put.Version = s.getNextVersionLocked()
	if err := s.appendLocked(&put); err != nil {
		return err
	}
	s.state[name] = value
	return nil
}

// State returns the value of name, or nil. It does no I/O. Callers must not modify the result.
// Open deletes all values if any record may have been lost.
func (s *Store) State(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state[name]
}

// loadState reads the values that were written at or above floor.
func (s *Store) loadState(floor uint64) error {
	var readErr error
	err := s.scanTable(stateTable, "", "", func(name string, records []Record) (string, bool) {
		if records[0].Version.Token >= floor {
			s.state[name], readErr = s.readShard(context.Background(), stateTable, name, records[0], Client)
		}
		return "", readErr == nil
	})
	return errors.Join(err, readErr)
}
