package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// snapshot is the reference-counted state of the index after one checkpoint.
type snapshot struct {
	index          *index
	reader         *pebble.Snapshot
	referenceCount atomic.Int32
}

func (x *index) newSnapshot() *snapshot {
	x.openSnapshots.Add(1)
	created := &snapshot{index: x, reader: x.db.NewSnapshot()}
	created.referenceCount.Store(1)
	return created
}

func (n *snapshot) release() {
	if n != nil && n.referenceCount.Add(-1) == 0 {
		_ = n.reader.Close() // always nil
		n.index.openSnapshots.Done()
	}
}

// view is a snapshot together with exactly the overlays that it lacks.
type view struct {
	*snapshot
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
	if err := s.Err(); err != nil {
		return view{}, err
	}
	s.snapshot.referenceCount.Add(1)
	return view{s.snapshot, s.frozen, s.active, s.history.recordFloor > s.summary.recordFloor}, nil
}

func (v *view) isHidden(t table) bool { return v.hidesRecords && t == recordTable }

func (v *view) getIndexed(t table, key string) ([]Record, error) {
	if v.isHidden(t) {
		return nil, nil
	}
	value, err := getValue(v.reader, appendIndexKey(make([]byte, 0, 1+len(key)), t, key))
	if err != nil {
		return nil, v.index.checkError(err)
	}
	records, err := decodeIndexValue(nil, value)
	return records, v.index.checkError(err)
}

func (v *view) applyOverlaysLocked(t table, key string, records []Record) []Record {
	records = applyOperations(records, v.frozen.getOperations(t, key))
	return applyOperations(records, v.active.getOperations(t, key))
}

// Get returns the versions of key, oldest first. It may block on the index.
func (s *Store) Get(key string) ([]Record, error) { return s.getRecords(recordTable, key) }

func (s *Store) getRecords(t table, key string) ([]Record, error) {
	v, err := s.acquireView()
	if err != nil {
		return nil, err
	}
	defer v.release()
	records, err := v.getIndexed(t, key)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return v.applyOverlaysLocked(t, key, records), nil
}
