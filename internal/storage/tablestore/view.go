package tablestore

import (
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
)

// view is a snapshot together with exactly the overlays that it lacks.
type view struct {
	*index.Snapshot
	frozen, active *overlay
	// hidesRecords is set while DiscardRecords has not yet reached the index.
	hidesRecords bool
}

func (s *Store) acquireView() (view, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acquireViewLocked()
}

func (s *Store) acquireViewLocked() (view, error) {
	if err := s.device.GetError(); err != nil {
		return view{}, err
	}
	s.snapshot.Acquire()
	hidesRecords := s.history.recordFloor > s.summary.recordFloor
	return view{Snapshot: s.snapshot, frozen: s.frozen, active: s.active, hidesRecords: hidesRecords}, nil
}

func (v *view) isHidden(t log.Table) bool { return v.hidesRecords && t == log.RecordTable }

// acquireViewOfKey also returns the records that the view's snapshot has for key. It returns no view with an error.
func (s *Store) acquireViewOfKey(t log.Table, key string) (view, []revisioned.Record, error) {
	indexKey := appendIndexKey(make([]byte, 0, 1+len(key)), t, key)
	s.mutex.Lock()
	v, err := s.acquireViewLocked()
	row, isPrefetched := s.prefetchedRows[string(indexKey)]
	s.mutex.Unlock()
	if err != nil || v.isHidden(t) {
		return v, nil, err
	}
	if !isPrefetched {
		row, err = v.GetValue(indexKey)
	}
	records, err := v.decodeRow(row, err)
	if err != nil {
		v.Release()
	}
	return v, records, err
}

func (v *view) getIndexed(t log.Table, key string) ([]revisioned.Record, error) {
	if v.isHidden(t) {
		return nil, nil
	}
	return v.decodeRow(v.GetValue(appendIndexKey(nil, t, key)))
}

func (v *view) decodeRow(row []byte, readErr error) ([]revisioned.Record, error) {
	if readErr != nil {
		return nil, v.Index.CheckError(readErr)
	}
	records, err := decodeIndexValue(nil, row)
	return records, v.Index.CheckError(err)
}

func (v *view) applyOverlaysLocked(t log.Table, key string, records []revisioned.Record) []revisioned.Record {
	records = applyOperations(records, v.frozen.getOperations(t, key))
	return applyOperations(records, v.active.getOperations(t, key))
}

// Get returns the revisions of key, oldest first. It may block on the index.
func (s *Store) Get(key string) ([]revisioned.Record, error) {
	return s.getRecords(log.RecordTable, key)
}

// GetFromMemory is Get, but returns errcode.IndexNotCached instead of reading the key's row from a hard disk.
func (s *Store) GetFromMemory(key string) ([]revisioned.Record, error) {
	return s.getRecordsFromMemory(log.RecordTable, key)
}

func (s *Store) getRecordsFromMemory(t log.Table, key string) (records []revisioned.Record, err error) {
	index.RunWithoutSeeks(func() { records, err = s.getRecords(t, key) })
	return records, err
}

func (s *Store) getRecords(t log.Table, key string) ([]revisioned.Record, error) {
	v, records, err := s.acquireViewOfKey(t, key)
	if err != nil {
		return nil, err
	}
	defer v.Release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return v.applyOverlaysLocked(t, key, records), nil
}
