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

func (v *view) getIndexed(t log.Table, key string) ([]revisioned.Record, error) {
	if v.isHidden(t) {
		return nil, nil
	}
	value, err := v.GetValue(appendIndexKey(make([]byte, 0, 1+len(key)), t, key))
	if err != nil {
		return nil, v.Index.CheckError(err)
	}
	records, err := decodeIndexValue(nil, value)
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

func (s *Store) getRecords(t log.Table, key string) ([]revisioned.Record, error) {
	v, err := s.acquireView()
	if err != nil {
		return nil, err
	}
	defer v.Release()
	records, err := v.getIndexed(t, key)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return v.applyOverlaysLocked(t, key, records), nil
}
