package tablestore

import (
	"context"
	"errors"
	"slices"

	"skerry/internal/base/worker"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

const (
	// maxInlineEntrySize covers an entry with the body of the largest inline object.
	maxInlineEntrySize    = 136 << 10
	maxScannedRecordCount = 8192
	// ScanMarkedRecords looks up its entries in chunks of lookupChunkSize, lookupConcurrency at a time.
	lookupChunkSize   = 64
	lookupConcurrency = 4
)

// ScanMarkedRecords returns the marked records in about size bytes of the log, in order from a position
// (0, next of an earlier call, or one of the change log). It omits obsolete entries, so a page may be empty before done.
// It handles damaged entries as ScanLog does.
func (s *Store) ScanMarkedRecords(ctx context.Context, from uint64, size int, priority scheduler.Class) (marked []ShardRef, next uint64, done bool, err error) {
	var entries []ShardRef
	// A hard disk serves one long read in larger turns than several short ones. The scan ends a little
	// before the window, so that its last entry needs no further read.
	reader := s.log.NewReader(ctx, priority)
	reader.WindowSize = size
	next, done, err = s.visitLogEntries(reader, from, size-min(size/4, maxInlineEntrySize), func(e *log.Entry) bool {
		if e.Table == log.RecordTable && e.Kind.HasRecord() {
			entries = append(entries, ShardRef{Key: e.Key, Record: revisioned.Record{Location: e.Location}})
		}
		return len(entries) < maxScannedRecordCount
	})
	if err != nil {
		return nil, from, false, err
	}
	chunks := slices.Collect(slices.Chunk(entries, lookupChunkSize))
	errs := make([]error, len(chunks))
	worker.RunConcurrently(chunks, lookupConcurrency, func(index int, chunk []ShardRef) { errs[index] = s.loadCurrentRecords(chunk) })
	marked = slices.DeleteFunc(entries, func(entry ShardRef) bool { return entry.Record.Flags&revisioned.Marked == 0 })
	return marked, next, done, errors.Join(errs...)
}

// loadCurrentRecords completes each Record whose location holds the oldest revision of its key. Only that can be marked.
func (s *Store) loadCurrentRecords(entries []ShardRef) error {
	for index := range entries {
		entry := &entries[index]
		records, err := s.Get(entry.Key)
		if err != nil {
			return err
		}
		if len(records) > 0 && records[0].Location.Position == entry.Record.Location.Position {
			entry.Record = records[0]
		}
	}
	return nil
}
