package tablestore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
)

// Scan visits the keys in [start, end) in order; an empty end is unbounded. It reflects every
// mutation that returned before the call. records is valid only during visit. The scan continues
// at seekTo if that is above key, and otherwise at the next key. visit may call the Store.
func (s *Store) Scan(start, end string, visit func(key string, records []revisioned.Record) (seekTo string, more bool)) error {
	return s.scanTable(log.RecordTable, start, end, visit)
}

// ScanPage visits up to maxCount keys from start on, or until visit returns false. It returns the
// start of the next page, or "" after the last. The arguments of visit are valid only during the call.
func (s *Store) ScanPage(start string, maxCount int, visit func(key string, records []revisioned.Record) (more bool)) (next string, err error) {
	hasRoom := true
	err = s.Scan(start, "", func(key string, records []revisioned.Record) (string, bool) {
		if !hasRoom {
			next = strings.Clone(key)
			return "", false
		}
		maxCount--
		hasRoom = visit(key, records) && maxCount > 0
		return "", true
	})
	return next, err
}

func (s *Store) scanTable(t log.Table, start, end string, visit func(string, []revisioned.Record) (string, bool)) error {
	if end != "" && start >= end {
		return s.device.GetError()
	}
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.Release()
	return s.scanView(v, t, start, end, visit)
}

func (s *Store) scanView(v view, t log.Table, start, end string, visit func(string, []revisioned.Record) (string, bool)) error {
	upperBound := appendIndexKey(nil, t+1, "")
	if end != "" {
		upperBound = appendIndexKey(upperBound[:0], t, end)
	}
	iterator, err := v.AcquireIterator(upperBound)
	if err != nil {
		return v.Index.CheckError(err)
	}
	merger := mergingIterator{store: s, view: v, table: t, indexed: iterator, hasOverlayKey: true}
	merger.seek(start)
	for s.device.GetError() == nil {
		key, found := merger.next()
		if !found || end != "" && key >= end {
			break
		}
		if len(merger.records) == 0 {
			continue
		}
		seekTo, more := visit(key, merger.records)
		if !more {
			break
		}
		if seekTo > key {
			merger.seek(seekTo)
		}
	}
	return v.Index.CheckError(errors.Join(merger.err, v.ReleaseIterator(iterator)))
}

// mergingIterator merges one table of a view's snapshot and overlays.
type mergingIterator struct {
	store *Store
	view  view
	table log.Table

	indexed *pebble.Iterator
	// isIndexedConsumed defers indexed.Next, because records aliases the current value.
	isIndexedConsumed bool
	// overlayKey is the next key of the overlays, if hasOverlayKey is set.
	overlayKey    string
	hasOverlayKey bool

	seekKey          []byte
	decoded, records []revisioned.Record
	err              error
}

// seek moves forward to the first key that is not below start.
func (m *mergingIterator) seek(start string) {
	if !m.view.isHidden(m.table) {
		m.seekKey = appendIndexKey(m.seekKey[:0], m.table, start)
		m.indexed.SeekGE(m.seekKey)
		m.isIndexedConsumed = false
	}
	if m.hasOverlayKey && m.overlayKey <= start {
		m.store.mutex.Lock()
		m.seekOverlaysLocked(start)
		m.store.mutex.Unlock()
	}
}

func (m *mergingIterator) seekOverlaysLocked(start string) {
	m.overlayKey, m.hasOverlayKey = m.view.active.seekKey(m.table, start)
	if key, found := m.view.frozen.seekKey(m.table, start); found && (!m.hasOverlayKey || key < m.overlayKey) {
		m.overlayKey = key
		m.hasOverlayKey = true
	}
}

// next returns the next key and sets m.records, which is empty for a removed key.
func (m *mergingIterator) next() (key string, found bool) {
	if m.isIndexedConsumed {
		m.indexed.Next()
	}
	m.isIndexedConsumed = m.indexed.Valid() && (!m.hasOverlayKey || string(m.indexed.Key()[1:]) <= m.overlayKey)
	switch {
	case m.isIndexedConsumed:
		key = string(m.indexed.Key()[1:])
		m.decoded, m.err = decodeIndexValue(m.decoded[:0], m.indexed.Value())
	case m.hasOverlayKey:
		key = m.overlayKey
		m.decoded = m.decoded[:0]
	default:
		return "", false
	}
	m.records = m.decoded
	if m.hasOverlayKey && key == m.overlayKey {
		m.store.mutex.Lock()
		m.records = m.view.applyOverlaysLocked(m.table, key, m.records)
		m.seekOverlaysLocked(key + "\x00")
		m.store.mutex.Unlock()
	}
	return key, m.err == nil && m.indexed.Error() == nil
}
