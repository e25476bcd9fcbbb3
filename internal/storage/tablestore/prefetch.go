package tablestore

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// maxPrefetchedRows take about 50 MB. They are the entries of two or three of the largest segments.
const maxPrefetchedRows = 128 << 10

// prefetchRows reads the rows of the entries in sources into Store.prefetchedRows, and returns the spans that it has covered.
//
// Compaction needs the row of each entry, and the next checkpoint needs it again. Where the index is not in memory, that
// would cost a seek or two for each. In key order, all of them cost at most one sequential pass over that part of the index.
func (s *Store) prefetchRows(sources []log.Span) (covered []log.Span, err error) {
	if s.hasPrefetchedRows() {
		if err := s.Checkpoint(); err != nil { // It uses the previous rows.
			return nil, err
		}
	}
	s.setPrefetchedRows(map[string][]byte{})
	keys := map[string]bool{}
	for _, source := range sources {
		err := s.log.NewReader(context.Background(), scheduler.Maintenance).Scan(source, func(e *log.Entry) bool {
			if e.Kind.IsValid() && e.Kind != log.KindPadding {
				keys[string(appendIndexKey(nil, e.Table, e.Key))] = true
			}
			if len(keys) == maxPrefetchedRows {
				source.End = e.Location.GetEnd()
			}
			return len(keys) < maxPrefetchedRows
		})
		if err != nil {
			return nil, err
		}
		if covered = append(covered, source); len(keys) == maxPrefetchedRows {
			break
		}
	}
	for remaining := slices.Sorted(maps.Keys(keys)); len(remaining) > 0 && err == nil; {
		remaining, err = s.prefetchFromSnapshot(remaining)
	}
	return covered, err
}

// prefetchFromSnapshot reads sorted keys until a checkpoint replaces the snapshot, and returns the others.
// Pebble reads ahead once they are dense in a table.
func (s *Store) prefetchFromSnapshot(keys []string) (remaining []string, err error) {
	v, err := s.acquireView()
	if err != nil {
		return nil, err
	}
	defer v.Release()
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, v.Index.CheckError(err)
	}
	for ; len(keys) > 0 && s.device.GetError() == nil; keys = keys[1:] {
		startTime := time.Now()
		var row []byte
		if iterator.SeekPrefixGE([]byte(keys[0])) {
			row = bytes.Clone(iterator.Value())
		}
		if iterator.Error() != nil || !s.addPrefetchedRow(v, keys[0], row) {
			break
		}
		s.paceIndexLookup(time.Since(startTime))
	}
	return keys, v.Index.CheckError(errors.Join(iterator.Error(), iterator.Close()))
}

// paceIndexLookup delays background work after a lookup that needed a seek. The scheduler cannot tell
// a single block's read from those of clients, so consecutive ones would saturate the disk.
func (s *Store) paceIndexLookup(duration time.Duration) {
	const minSeekDuration, pauseDuration = 4 * time.Millisecond, 60 * time.Millisecond
	if duration >= minSeekDuration && !s.volume.Space.IsLow() {
		s.device.SleepWhileOnline(pauseDuration)
	}
}

// addPrefetchedRow reports false if v, from which row was read, is no longer current.
// It omits a row that the running checkpoint changes, because that may have passed it already.
func (s *Store) addPrefetchedRow(v view, indexKey string, row []byte) (isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.Snapshot != s.snapshot {
		return false
	}
	if s.frozen.getOperations(log.Table(indexKey[0]-firstTablePrefix), indexKey[1:]) == nil {
		s.prefetchedRows[indexKey] = row
	}
	return true
}

// takePrefetchedRow must precede each change of a row.
func (s *Store) takePrefetchedRow(indexKey []byte) (row []byte, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	row, found = s.prefetchedRows[string(indexKey)]
	delete(s.prefetchedRows, string(indexKey))
	return row, found
}

func (s *Store) hasPrefetchedRows() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.prefetchedRows) > 0
}

func (s *Store) setPrefetchedRows(rows map[string][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prefetchedRows = rows
}
