package tablestore

import (
	"context"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// Tables gives package shardstore access to its rows. The methods of Store cover only records and state values.
type Tables struct{ store *Store }

// NewTables returns the tables of store.
func NewTables(store *Store) Tables { return Tables{store: store} }

// Get is Store.Get for table t.
func (a Tables) Get(t log.Table, key string) ([]revisioned.Record, error) {
	return a.store.getRecords(t, key)
}

// Scan is Store.Scan for table t.
func (a Tables) Scan(t log.Table, start, end string, visit func(key string, records []revisioned.Record) (seekTo string, more bool)) error {
	return a.store.scanTable(t, start, end, visit)
}

// ScanDerived is Scan for the rows of log.ParentTable from start on, whose keys end with an ExtentID. A row that
// mayBeObsolete belongs to an extent that has changed since the last checkpoint, which would have deleted it.
func (a Tables) ScanDerived(start string, visit func(key string, mayBeObsolete bool) (seekTo string, more bool)) error {
	s := a.store
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.Release()
	return s.scanView(v, log.ParentTable, start, "", func(key string, _ []revisioned.Record) (string, bool) {
		extentKey := key[len(key)-len(ExtentID{}):]
		s.mutex.Lock()
		hasChanged := v.frozen.getOperations(log.ExtentTable, extentKey) != nil || v.active.getOperations(log.ExtentTable, extentKey) != nil
		s.mutex.Unlock()
		return visit(key, hasChanged)
	})
}

// GetState is Store.State.
func (a Tables) GetState(name string) []byte { return a.store.State(name) }

// SetState is Store.SetState.
func (a Tables) SetState(name string, value []byte) error { return a.store.SetState(name, value) }

// GetRun returns the ID of the current run, and the log position at which it started.
func (a Tables) GetRun() (id, start uint64) {
	s := a.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.history.runs[len(s.history.runs)-1]
	return current.id, current.start
}

// ReadLog is wal.Log.Read, and has a damaged segment replaced.
func (a Tables) ReadLog(ctx context.Context, b []byte, position uint64, priority scheduler.Class) error {
	return a.store.readLog(ctx, b, position, priority)
}

// FollowRelocation calls read with the location of record, and again if compaction has moved it meanwhile.
func (a Tables) FollowRelocation(t log.Table, key string, record revisioned.Record, read func(revisioned.Location) error) error {
	return a.store.followRelocation(t, key, record, read)
}

// Mutate calls mutate, which must not block, and excludes all other mutations and lookups meanwhile.
func (a Tables) Mutate(mutate func(Mutation) error) error {
	a.store.mutex.Lock()
	defer a.store.mutex.Unlock()
	return mutate(Mutation(a))
}

// UpdateKey is Mutate with the current records of key. It returns errcode.DiskBusy if a checkpoint has interfered.
func (a Tables) UpdateKey(t log.Table, key string, update func(Mutation, []revisioned.Record) error) error {
	return a.store.tryUpdateKey(t, key, func(records []revisioned.Record) error { return update(Mutation(a), records) })
}

// Mutation appends entries. It is valid only during the callback that has received it.
type Mutation struct{ store *Store }

// Append makes e visible. It shares a later commit.
func (m Mutation) Append(e *log.Entry) error { return m.store.appendLocked(e, nil) }

// GetNextRevision returns a revision above all that it returned for earlier entries.
func (m Mutation) GetNextRevision() revisioned.Revision { return m.store.getNextRevisionLocked() }
