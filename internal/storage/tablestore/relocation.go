package tablestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// segmentCompaction makes one sealed segment obsolete, or its tail.
type segmentCompaction struct {
	*compactor
	source log.Span
	// laterSources are compacted next.
	laterSources []log.Span
	// isOldest is set if no earlier segment outlives source.
	isOldest bool
	// damageEnd is the end of the last bytes of the source that are no valid entry, or 0.
	damageEnd      uint64
	lostShardCount int
	// lookups caches records for frequently overwritten keys. A stale result is safe: it can only
	// overstate what must be copied, and relocateRecord checks again.
	lookups map[string][]revisioned.Record
	// batch holds the entries that wait for copyBatch, and batchSize their size in the log.
	batch     []*log.Entry
	batchSize int
}

// copyEntries returns errcode.ShardCorrupt if the source has live shards that could not be copied.
func (c *segmentCompaction) copyEntries() error {
	if c.store.volume.IsLogSpaceLow() {
		if err := c.store.reportLostShards(c.source); err != nil {
			return err
		}
	}
	var copyErr error
	scanErr := c.store.log.NewReader(context.Background(), scheduler.Maintenance).Scan(c.source, func(e *log.Entry) bool {
		switch e.Kind {
		case log.KindDamaged, log.KindTruncated:
			if !c.store.isSkipped(e) {
				c.damageEnd = e.Location.GetEnd()
			}
		case log.KindPadding:
		default:
			copyErr = c.addToBatch(e)
		}
		return copyErr == nil
	})
	if err := errors.Join(scanErr, copyErr); err != nil {
		return err
	}
	if err := c.copyBatch(); err != nil {
		return err
	}
	for t := log.Table(0); t < log.TableCount && c.damageEnd > 0; t++ {
		if err := c.restoreRecords(t); err != nil {
			return err
		}
	}
	if c.lostShardCount > 0 {
		return c.store.countLostShards(c.lostShardCount)
	}
	if c.damageEnd > 0 {
		c.reportDroppedEntries()
	}
	return nil
}

func (c *segmentCompaction) addToBatch(e *log.Entry) error {
	cloned := *e
	cloned.Header = bytes.Clone(e.Header)
	cloned.Shard = bytes.Clone(e.Shard)
	c.batch = append(c.batch, &cloned)
	c.batchSize += int(e.Location.Size)
	if c.batchSize < maxRelocationBatchSize && len(c.batch) < maxRelocationBatchCount {
		return nil
	}
	return c.copyBatch()
}

// copyBatch visits the keys in order, so that it reads each block of the index once.
func (c *segmentCompaction) copyBatch() error {
	if len(c.batch) == 0 {
		return nil
	}
	batchStart := c.batch[0].Location.Position
	slices.SortFunc(c.batch, func(a, b *log.Entry) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), strings.Compare(a.Key, b.Key), cmp.Compare(a.Location.Position, b.Location.Position))
	})
	for _, e := range c.batch {
		copyEntry := c.copyRevision
		if e.Kind == log.KindRemove {
			copyEntry = c.copyRemoval
		}
		if err := c.prefetchIfUncached(e, batchStart); err != nil {
			return err
		}
		if err := copyEntry(e); err != nil {
			return err
		}
	}
	c.batch = nil
	c.batchSize = 0
	return nil
}

// prefetchIfUncached reads the rows of the entries from batchStart on, also those of later segments, if that of e needs a seek.
func (c *segmentCompaction) prefetchIfUncached(e *log.Entry, batchStart uint64) (err error) {
	s := c.store
	isPrefetched := slices.ContainsFunc(c.prefetchedSpans, func(covered log.Span) bool { return covered.Contains(e.Location.Position) })
	if isPrefetched || !s.preloader.IsRequired() {
		return nil
	}
	if _, err = s.getRecordsFromMemory(e.Table, e.Key); errors.Is(err, errcode.IndexNotCached) {
		c.prefetchedSpans, err = s.prefetchRows(append([]log.Span{{Start: batchStart, End: c.source.End}}, c.laterSources...))
	}
	return err
}

// restoreRecords calls restoreRecord for the records of t that are left in the source after its valid
// entries were copied. Only the index knows their keys, and it is not ordered by position.
func (c *segmentCompaction) restoreRecords(t log.Table) error {
	var restoreErr error
	scanErr := c.store.scanTable(t, "", "", func(key string, records []revisioned.Record) (string, bool) {
		for _, record := range records {
			if restoreErr == nil && record.Location.Size > 0 && c.source.Contains(record.Location.Position) {
				restoreErr = c.restoreRecord(t, key, record)
			}
		}
		return "", restoreErr == nil
	})
	return errors.Join(scanErr, restoreErr)
}

// restoreRecord replaces the damaged entry of record from the index and from memory, or else reports
// its shard as lost.
func (c *segmentCompaction) restoreRecord(t log.Table, key string, record revisioned.Record) error {
	s := c.store
	if needsLogEntry(t, record) {
		c.lostShardCount++
		s.reportLostShard(t, key, record.Location)
		return nil
	}
	var shard []byte
	if t == log.StateTable {
		shard = s.State(key)
	}
	_, err := c.appendCopy(log.Entry{Table: t, Key: key, Shard: shard, ShardChecksum: xxh3.Hash(shard)}, record)
	return err
}

// reportDroppedEntries handles the invalid bytes of the source. They may have held a change, or a
// mark or removal whose effect only the index retains.
func (c *segmentCompaction) reportDroppedEntries() {
	s := c.store
	s.device.CorruptCount.Add(1)
	s.volume.Logger.Warn("compaction dropped damaged log entries", "position", c.source.Start)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markLogIncompleteLocked()
	s.history.changeFloor = max(s.history.changeFloor, min(c.damageEnd, s.changes.End))
}

func (s *Store) markLogIncompleteLocked() {
	s.history.logIncomplete = true
	s.incompleteLogEnd, s.incompleteLogTime = s.log.GetEnd(), time.Now()
}

func (s *Store) isSkipped(e *log.Entry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.isSkipped(e)
}

// copyRemoval keeps a removal while an earlier segment may hold a revision that it dropped.
func (c *segmentCompaction) copyRemoval(e *log.Entry) error {
	if c.isOldest {
		return nil
	}
	s, removal := c.store, log.NewRevisionEntry(log.KindRemove, e.Table, e.Key, e.Revision)
	err := s.updateKey(e.Table, e.Key, func(records []revisioned.Record) error {
		switch {
		case s.history.isDiscarded(e):
			return nil
		case len(records) > 0 && records[0].Revision.Compare(e.Revision) <= 0:
			// The key was put again, and a copy of the removal would drop it.
			return s.replaceRemovalLocked(e, records)
		default:
			return s.appendInClassLocked(&removal, volume.Compaction, nil)
		}
	})
	return errors.Join(err, c.limitUnsyncedSize(removal.Location))
}

// replaceRemovalLocked makes a replay yield records, which were put after removal, without that entry. A marked
// revision with its shard replaces all earlier entries up to its own revision, so only higher ones could reappear.
func (s *Store) replaceRemovalLocked(removal *log.Entry, records []revisioned.Record) error {
	replacesOlderEntries := records[0].Flags&(revisioned.Marked|revisioned.NoShard) == revisioned.Marked
	switch {
	case replacesOlderEntries && records[0].Revision == removal.Revision:
		return nil
	case replacesOlderEntries && removal.Table == log.ExtentTable:
		// The shards of an extent have increasing revisions, so only its quarantine is higher.
		if _, hasQuarantine := findRevision(records, removal.Revision); hasQuarantine {
			return nil
		}
		return s.appendInClassLocked(new(NewQuarantineEntry(removal.Key, false)), volume.Compaction, nil)
	default:
		s.markLogIncompleteLocked()
		return nil
	}
}

// copyRevision handles a put or a mark of a revision that the Store may still hold.
func (c *segmentCompaction) copyRevision(e *log.Entry) error {
	s := c.store
	records, isCached := c.lookups[e.Key]
	if !isCached || e.Table != log.RecordTable {
		var err error
		if records, err = s.getRecords(e.Table, e.Key); err != nil {
			return err
		}
		if len(c.lookups) >= maxCachedLookups {
			clear(c.lookups)
		}
		if e.Table == log.RecordTable {
			c.lookups[e.Key] = records
		}
	}
	index, found := findRevision(records, e.Revision)
	if !found {
		return nil
	}
	if e.IsChange() {
		s.mutex.Lock()
		s.active.archivedChanges = append(s.active.archivedChanges, newLoggedChange(e))
		s.mutex.Unlock()
	}
	for held := &records[index]; c.dependsOnSource(held); {
		current, err := c.relocateRecord(e, *held)
		if err != nil {
			return err
		}
		*held = current
	}
	return nil
}

// dependsOnSource reports whether the source holds record, or may hold its only mark.
func (c *segmentCompaction) dependsOnSource(record *revisioned.Record) bool {
	return record.Location.Size > 0 &&
		(c.source.Contains(record.Location.Position) || record.Flags&revisioned.Marked != 0 && !record.Location.HasMark)
}

// relocateRecord copies held, a revision of e's key. It returns the current record of that revision, or
// the zero Record if nothing is left to copy.
func (c *segmentCompaction) relocateRecord(e *log.Entry, held revisioned.Record) (revisioned.Record, error) {
	s := c.store
	stored := *e
	isValid := true
	// No budget covers a shard outside the source, and a copy that fails halfway keeps the space that it has taken.
	if !c.source.Contains(held.Location.Position) && held.Location.Size > pagecache.BlockSize && s.volume.Space.IsCritical() {
		return revisioned.Record{}, c.copyMark(e, held)
	}
	if held.Location != e.Location {
		data := make([]byte, held.Location.Size)
		err := s.readLog(context.Background(), data, held.Location.Position, scheduler.Maintenance)
		if device.IgnoreNotFound(err) != nil && !errors.Is(err, errcode.ShardCorrupt) {
			return revisioned.Record{}, err
		}
		stored, isValid = log.DecodeEntry(data, held.Location.Position, s.volume.Salt())
	}
	switch {
	case isValid && stored.IsShardValid():
		return c.appendCopy(stored, held)
	case c.source.Contains(held.Location.Position):
		return revisioned.Record{}, c.restoreRecord(e.Table, e.Key, held)
	default:
		s.reportDamagedSegment(held.Location.Position)
		return revisioned.Record{}, c.copyMark(e, held)
	}
}

// copyMark marks held again, and leaves its entry where it is.
func (c *segmentCompaction) copyMark(e *log.Entry, held revisioned.Record) error {
	mark := log.NewRevisionEntry(log.KindMark, e.Table, e.Key, held.Revision)
	return c.store.updateKey(e.Table, e.Key, func([]revisioned.Record) error { return c.store.appendInClassLocked(&mark, volume.Compaction, nil) })
}

// appendCopy appends copied as the new entry of expected, unless that record has moved. It returns
// the current record of the revision, or the zero Record if the Store no longer holds it.
func (c *segmentCompaction) appendCopy(copied log.Entry, expected revisioned.Record) (current revisioned.Record, err error) {
	s := c.store
	err = s.updateKey(copied.Table, copied.Key, func(records []revisioned.Record) error {
		index, found := findRevision(records, expected.Revision)
		if !found {
			return nil
		}
		copied.Operation = log.Operation{Record: records[index], Kind: log.KindRelocate}
		if copied.Location == expected.Location {
			if err := s.appendInClassLocked(&copied, volume.Compaction, nil); err != nil {
				return err
			}
		}
		current = copied.Record
		return nil
	})
	return current, errors.Join(err, c.limitUnsyncedSize(current.Location))
}
