package disk

import (
	"context"
	"errors"
)

// segmentCompaction makes one sealed segment obsolete.
type segmentCompaction struct {
	*compactor
	source span
	// isOldest is set if no earlier segment outlives source.
	isOldest bool
	// lookups caches records for frequently overwritten keys. A stale result is safe: it can only
	// overstate what must be copied, and relocateRecord checks again.
	lookups map[string][]Record
}

func (c *segmentCompaction) copyEntries() error {
	var copyErr error
	scanErr := c.store.scanEntries(c.source, Maintenance, func(e *entry) bool {
		switch e.kind {
		case kindDamaged, kindTruncated:
			c.reportDamage(e.location)
		case kindRemove:
			copyErr = c.copyRemoval(e)
		default:
			copyErr = c.copyVersion(e)
		}
		return copyErr == nil
	})
	return errors.Join(scanErr, copyErr)
}

// reportDamage handles an entry that cannot be copied. The index keeps its record, if any, and
// reading the shard returns ErrCorrupt until it is repaired.
func (c *segmentCompaction) reportDamage(damaged location) {
	s := c.store
	s.device.corruptCount.Add(1)
	s.options.Logger.Warn("compaction skipped a damaged log entry", "position", damaged.position, "size", damaged.size)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.logIncomplete = true
	s.history.changeFloor = max(s.history.changeFloor, min(damaged.getEnd(), s.changes.end))
}

// copyRemoval keeps a removal while an earlier segment may hold a version that it dropped.
func (c *segmentCompaction) copyRemoval(e *entry) error {
	if c.isOldest {
		return nil
	}
	s, removal := c.store, newVersionEntry(kindRemove, e.table, e.key, e.Version)
	err := s.updateKey(e.table, e.key, func(records []Record) error {
		switch {
		case s.history.isDiscarded(e):
			return nil
		case len(records) > 0 && records[0].Version.Compare(e.Version) <= 0:
			// A removed version was put again, and a copy of the removal would drop it.
			s.history.logIncomplete = true
			return nil
		default:
			return s.appendLocked(&removal)
		}
	})
	return errors.Join(err, c.limitUnsyncedSize(removal.location))
}

// copyVersion handles a put or a mark of a version that the Store may still hold.
func (c *segmentCompaction) copyVersion(e *entry) error {
	s := c.store
	records, isCached := c.lookups[e.key]
	if !isCached || e.table != recordTable {
		var err error
		if records, err = s.getRecords(e.table, e.key); err != nil {
			return err
		}
		if len(c.lookups) >= maxCachedLookups {
			clear(c.lookups)
		}
		if e.table == recordTable {
			c.lookups[e.key] = records
		}
	}
	index, found := findVersion(records, e.Version)
	if !found {
		return nil
	}
	if e.isChange() {
		s.mutex.Lock()
		s.active.archivedChanges = append(s.active.archivedChanges, newLoggedChange(e))
		s.mutex.Unlock()
	}
	for held := &records[index]; c.dependsOnSource(held); {
		if err := c.relocateRecord(e, held); err != nil {
			return err
		}
	}
	return nil
}

// dependsOnSource reports whether the source holds record, or may hold its only mark.
func (c *segmentCompaction) dependsOnSource(record *Record) bool {
	return record.location.size > 0 &&
		(c.source.contains(record.location.position) || record.Flags&Marked != 0 && !record.location.hasMark)
}

// relocateRecord copies held, a version of e's key, unless it has changed. It updates held, to
// the zero Record if nothing is left to copy. The shard keeps its checksum, valid or not.
func (c *segmentCompaction) relocateRecord(e *entry, held *Record) error {
	s, copied, expected := c.store, *e, held.location
	*held = Record{}
	if expected != e.location {
		data := make([]byte, expected.size)
		err := s.readLog(context.Background(), data, expected.position, Maintenance)
		if ignoreNotFound(err) != nil {
			return err
		}
		var valid bool
		if copied, valid = decodeEntry(data, expected.position, s.label.salt); !valid {
			c.reportDamage(expected)
			return nil
		}
	}
	err := s.updateKey(e.table, e.key, func(records []Record) error {
		index, found := findVersion(records, e.Version)
		if !found {
			return nil
		}
		copied.operation = operation{records[index], kindRelocate}
		if copied.location == expected {
			if err := s.appendLocked(&copied); err != nil {
				return err
			}
		}
		*held = copied.Record
		return nil
	})
	return errors.Join(err, c.limitUnsyncedSize(held.location))
}
