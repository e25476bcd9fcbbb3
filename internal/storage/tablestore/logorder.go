package tablestore

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"skerry/internal/base/worker"
	"skerry/internal/format/revisioned"
)

const (
	// keysPerView bounds the time for which ListInLogOrder keeps obsolete tables of the index from being deleted.
	keysPerView = 1 << 16
	// GetMarkedRecords looks up its keys in chunks of lookupChunkSize, lookupConcurrency at a time.
	lookupChunkSize   = 64
	lookupConcurrency = 4
)

// LocatedKey is a key with the log position of its oldest revision.
type LocatedKey struct {
	Key      string
	Position uint64
}

// ListInLogOrder returns the first maxCount keys whose oldest revision is at or after the position from, and whether
// no other follows. It scans the whole index and does not read the log. It adds each visited key to scannedCount.
//
// A position only rises, so consecutive calls return each key that exists throughout them at least once.
func (s *Store) ListInLogOrder(ctx context.Context, from uint64, maxCount int, scannedCount *atomic.Uint64) (keys []LocatedKey, isLast bool, err error) {
	end := uint64(math.MaxUint64)
	keepFirst := func() {
		slices.SortFunc(keys, func(a, b LocatedKey) int { return cmp.Compare(a.Position, b.Position) })
		if len(keys) > maxCount {
			end = keys[maxCount].Position
			keys = slices.Delete(keys, maxCount, len(keys))
		}
	}
	for start, hasMore := "", true; hasMore; hasMore = start != "" {
		start, err = s.ScanPage(start, keysPerView, func(key string, records []revisioned.Record) bool {
			scannedCount.Add(1)
			if position := records[0].Location.Position; position >= from && position < end {
				keys = append(keys, LocatedKey{Key: strings.Clone(key), Position: position})
			}
			if len(keys) > maxCount+maxCount/4 {
				keepFirst()
			}
			return true
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, false, err
		}
	}
	keepFirst()
	return keys, end == math.MaxUint64, nil
}

// GetMarkedRecords returns the marked record of each of keys that has one, in their order.
func (s *Store) GetMarkedRecords(keys []LocatedKey) (marked []ShardRef, err error) {
	entries := make([]ShardRef, len(keys))
	for index, located := range keys {
		entries[index].Key = located.Key
	}
	chunks := slices.Collect(slices.Chunk(entries, lookupChunkSize))
	errs := make([]error, len(chunks))
	worker.RunConcurrently(chunks, lookupConcurrency, func(index int, chunk []ShardRef) { errs[index] = s.loadOldestRecords(chunk) })
	marked = slices.DeleteFunc(entries, func(entry ShardRef) bool { return entry.Record.Flags&revisioned.Marked == 0 })
	return marked, errors.Join(errs...)
}

// loadOldestRecords sets each Record to the oldest revision of its key. Only that can be marked.
func (s *Store) loadOldestRecords(entries []ShardRef) error {
	for index := range entries {
		records, err := s.Get(entries[index].Key)
		if err != nil {
			return err
		}
		if len(records) > 0 {
			entries[index].Record = records[0]
		}
	}
	return nil
}
