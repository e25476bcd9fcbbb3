package disk

import (
	"slices"

	"github.com/tidwall/btree"
)

func findVersion(records []Record, version Version) (index int, found bool) {
	return slices.BinarySearchFunc(records, version, func(r Record, v Version) int { return r.Version.Compare(v) })
}

// apply returns the effect of o on a key's records, which it modifies. Records are sorted by
// version, and only the first can be marked.
func (o *operation) apply(records []Record) []Record {
	index, found := findVersion(records, o.Version)
	switch {
	case o.kind == kindRemove && found:
		return records[index+1:]
	case o.kind == kindRemove:
		return records[index:]
	case o.kind == kindMark && found:
		records[index].Flags |= Marked
	case o.kind == kindMark:
		return records
	case found:
		held := &records[index]
		mark := (held.Flags | o.Flags) & Marked
		if o.Flags&NoShard == 0 || o.kind == kindRelocate {
			*held = o.Record
		}
		held.Flags |= mark
	case index < len(records) && records[index].Flags&Marked != 0:
		return records
	default:
		records = slices.Insert(records, index, o.Record)
	}
	if records[index].Flags&Marked != 0 {
		return records[index:]
	}
	return records
}

func applyOperations(records []Record, operations []operation) []Record {
	for index := range operations {
		records = operations[index].apply(records)
	}
	return records
}

// delta holds the operations on one key that the index lacks. It holds operations, not their
// result, because mutations must not read the index.
type delta struct {
	operations []operation
	inline     [1]operation // backs operations in the common case
}

// add appends next and drops the operations that cannot affect the result, whatever the index
// holds. A Put and its Mark become one operation, and so does any number of overwrites.
func (d *delta) add(next operation) {
	merged := false
	if next.kind == kindMark {
		for index := range d.operations {
			if put := &d.operations[index]; put.kind.hasRecord() && put.Version == next.Version {
				put.Flags |= Marked
				merged = true
			}
		}
	}
	if merged || next.kind == kindRemove || next.Flags&Marked != 0 {
		d.operations = slices.DeleteFunc(d.operations, func(earlier operation) bool {
			order := earlier.Version.Compare(next.Version)
			return order < 0 || order == 0 && next.kind == kindRemove
		})
	}
	if !merged {
		d.operations = append(d.operations, next)
	}
}

// overlay holds the changes of one checkpoint interval. Store.mutex protects it until a
// checkpoint freezes it.
type overlay struct {
	tables [tableCount]struct {
		byKey  map[string]*delta
		sorted btree.Map[string, *delta]
	}
	keyCount int
	// removals locates the kindRemove entries, for space accounting.
	removals []location
	// archivedChanges are the change log entries of segments under compaction.
	archivedChanges []loggedChange
}

// add applies e, whose Header must not alias a reusable buffer.
func (o *overlay) add(e *entry) {
	o.addOperation(e.table, e.key, e.operation)
	if e.kind == kindRemove {
		o.removals = append(o.removals, e.location)
	} else if e.table == extentTable {
		o.addDerivedRows(e)
	}
}

func (o *overlay) addOperation(t table, key string, next operation) {
	deltas := &o.tables[t]
	target := deltas.byKey[key]
	if target == nil {
		if deltas.byKey == nil {
			deltas.byKey = map[string]*delta{}
		}
		target = &delta{}
		target.operations = target.inline[:0]
		deltas.byKey[key] = target
		deltas.sorted.Set(key, target)
		o.keyCount++
	}
	target.add(next)
}

func (o *overlay) getOperations(t table, key string) []operation {
	if found := o.tables[t].byKey[key]; found != nil {
		return found.operations
	}
	return nil
}

// seekKey returns the first key that is not below start.
func (o *overlay) seekKey(t table, start string) (first string, found bool) {
	o.tables[t].sorted.Ascend(start, func(key string, _ *delta) bool {
		first, found = key, true
		return false
	})
	return first, found
}

// withoutRecords returns an overlay that shares the other tables with o. Neither may be modified.
func (o *overlay) withoutRecords() *overlay {
	result := &overlay{removals: o.removals, archivedChanges: o.archivedChanges}
	copy(result.tables[:recordTable], o.tables[:])
	return result
}
