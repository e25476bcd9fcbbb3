package disk

import (
	"bytes"
	"context"
	"errors"
)

// segmentCompaction makes one sealed segment obsolete.
type segmentCompaction struct {
	*compactor
	source span
	// isOldest is set if no earlier segment outlives source.
	isOldest bool
	// hasDamage is set if the source has bytes that are no valid entry.
	hasDamage bool
	// lookups caches records for frequently overwritten keys. A stale result is safe: it can only
	// overstate what must be copied, and relocateRecord checks again.
	lookups map[string][]Record
}

func (c *segmentCompaction) copyEntries() error {
	var copyErr error
	scanErr := c.store.scanEntries(context.Background(), c.source, Maintenance, func(e *entry) bool {
		switch e.kind {
		case kindDamaged, kindTruncated:
			c.hasDamage = true
			c.reportDamage(e.location)
		case kindPadding:
		case kindRemove:
			copyErr = c.copyRemoval(e)
		default:
			copyErr = c.copyVersion(e)
		}
		return copyErr == nil
	})
	if err := errors.Join(scanErr, copyErr); err != nil || !c.hasDamage {
		return err
	}
	for t := range tableCount {
		if err := c.restoreRecords(t); err != nil {
			return err
		}
	}
	return nil
}

// restoreRecords writes new entries for the records of t that are left in the source after its valid
// entries were copied. Only the index knows their keys, and it is not ordered by position.
func (c *segmentCompaction) restoreRecords(t table) error {
	var restoreErr error
	scanErr := c.store.scanTable(t, "", "", func(key string, records []Record) (string, bool) {
		for _, record := range records {
			if restoreErr == nil && record.location.size > 0 && c.source.contains(record.location.position) {
				restoreErr = c.restoreRecord(t, key, record)
			}
		}
		return "", restoreErr == nil
	})
	return errors.Join(scanErr, restoreErr)
}

// restoreRecord replaces the damaged entry of lost. Unless it is a state value, which is in memory,
// the new entry has a shard that fails its checksum until it is repaired.
func (c *segmentCompaction) restoreRecord(t table, key string, lost Record) error {
	restored := entry{table: t, key: key}
	if t == stateTable {
		restored = newPutEntry(t, key, lost, c.store.State(key))
	} else if lost.Flags&NoShard == 0 {
		restored.shard = bytes.Repeat([]byte{unreadableFillByte}, int(lost.ShardSize))
	}
	_, err := c.appendCopy(restored, lost)
	return err
}

// reportDamage handles an entry that cannot be copied. It may have been a mark or a removal, whose
// effect only the index retains.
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
		current, err := c.relocateRecord(e, *held)
		if err != nil {
			return err
		}
		*held = current
	}
	return nil
}

// dependsOnSource reports whether the source holds record, or may hold its only mark.
func (c *segmentCompaction) dependsOnSource(record *Record) bool {
	return record.location.size > 0 &&
		(c.source.contains(record.location.position) || record.Flags&Marked != 0 && !record.location.hasMark)
}

// relocateRecord copies held, a version of e's key, and returns the result of appendCopy. The shard
// keeps its checksum, valid or not.
func (c *segmentCompaction) relocateRecord(e *entry, held Record) (Record, error) {
	if held.location == e.location {
		return c.appendCopy(*e, held)
	}
	s := c.store
	data := make([]byte, held.location.size)
	if err := s.readLogAroundBadBlocks(context.Background(), data, held.location.position, Maintenance); ignoreNotFound(err) != nil {
		return Record{}, err
	}
	if stored, valid := decodeEntry(data, held.location.position, s.label.salt); valid {
		return c.appendCopy(stored, held)
	}
	s.reportDamagedSegment(held.location.position)
	return Record{}, c.restoreRecord(e.table, e.key, held)
}

// appendCopy appends copied as the new entry of expected, unless that record has moved. It returns
// the current record of the version, or the zero Record if the Store no longer holds it.
func (c *segmentCompaction) appendCopy(copied entry, expected Record) (current Record, err error) {
	s := c.store
	isShardLost := copied.table == recordTable && !copied.isShardValid()
	err = s.updateKey(copied.table, copied.key, func(records []Record) error {
		index, found := findVersion(records, expected.Version)
		if !found {
			return nil
		}
		copied.operation = operation{Record: records[index], kind: kindRelocate}
		if copied.location == expected.location {
			if err := s.appendLocked(&copied); err != nil {
				return err
			}
			if isShardLost {
				s.damage.addLostKey(copied.key)
			}
		}
		current = copied.Record
		return nil
	})
	return current, errors.Join(err, c.limitUnsyncedSize(current.location))
}
