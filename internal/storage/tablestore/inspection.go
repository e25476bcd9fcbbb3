package tablestore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// A segment is deleted only when all its shards are copied. So a disk with little space reads a source
// once before it copies from it: copies from a segment that has to stay would consume the reserve.

// reportLostShards reports the current shards in source that compaction could not copy. It returns errcode.ShardCorrupt if there are any.
func (s *Store) reportLostShards(source log.Span) error {
	var lostCount int
	var invalidSpans []log.Span
	var corruptEntries []log.Entry
	err := s.log.NewReader(context.Background(), scheduler.Maintenance).Scan(source, func(e *log.Entry) bool {
		switch {
		case !e.Kind.IsValid():
			invalidSpans = append(invalidSpans, log.Span{Start: e.Location.Position, End: e.Location.GetEnd()})
		case e.Kind.HasRecord() && !e.IsShardValid():
			corruptEntries = append(corruptEntries, log.Entry{Table: e.Table, Key: e.Key, Operation: log.Operation{Record: revisioned.Record{Location: e.Location}}})
		}
		return true
	})
	report := func(t log.Table, key string, records []revisioned.Record, isInvalid func(position uint64) bool) {
		for _, record := range records {
			if needsLogEntry(t, record) && isInvalid(record.Location.Position) {
				lostCount++
				s.reportLostShard(t, key, record.Location)
			}
		}
	}
	for _, corrupt := range corruptEntries {
		records, lookupErr := s.getRecords(corrupt.Table, corrupt.Key)
		err = errors.Join(err, lookupErr)
		report(corrupt.Table, corrupt.Key, records, func(position uint64) bool { return position == corrupt.Location.Position })
	}
	isInInvalidSpan := func(position uint64) bool {
		return source.Contains(position) && slices.ContainsFunc(invalidSpans, func(invalid log.Span) bool { return invalid.Contains(position) })
	}
	// Only the index knows the keys of invalid entries.
	for t := log.Table(0); t < log.TableCount && len(invalidSpans) > 0 && err == nil; t++ {
		err = s.scanTable(t, "", "", func(key string, records []revisioned.Record) (string, bool) {
			report(t, key, records, isInInvalidSpan)
			return "", true
		})
	}
	if err == nil && lostCount > 0 {
		return s.countLostShards(lostCount)
	}
	return err
}

// countLostShards counts one corruption, and returns errcode.ShardCorrupt.
func (s *Store) countLostShards(lostCount int) error {
	return s.device.ReportCorruption(fmt.Errorf("lostShardCount=%d", lostCount))
}

// needsLogEntry reports whether record, of table t, has a shard that neither the index nor memory holds.
func needsLogEntry(t log.Table, record revisioned.Record) bool {
	return t != log.StateTable && record.ShardSize > 0 && record.Flags&revisioned.NoShard == 0
}
