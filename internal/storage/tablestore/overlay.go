package tablestore

import (
	"slices"

	"github.com/tidwall/btree"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
)

func findRevision(records []revisioned.Record, revision revisioned.Revision) (index int, found bool) {
	return slices.BinarySearchFunc(records, revision, func(r revisioned.Record, v revisioned.Revision) int { return r.Revision.Compare(v) })
}

// applyOperation returns the effect of o on a key's records, which it modifies. Records are sorted by
// revision, and only the first can be marked.
func applyOperation(records []revisioned.Record, o *log.Operation) []revisioned.Record {
	index, found := findRevision(records, o.Revision)
	switch {
	case o.Kind == log.KindRemove && found:
		return records[index+1:]
	case o.Kind == log.KindRemove:
		return records[index:]
	case o.Kind == log.KindMark && found:
		records[index].Flags |= revisioned.Marked
	case o.Kind == log.KindMark:
		return records
	case found:
		held := &records[index]
		mark := (held.Flags | o.Flags) & revisioned.Marked
		if o.Flags&revisioned.NoShard == 0 || o.Kind == log.KindRelocate {
			*held = o.Record
		}
		held.Flags |= mark
	case index < len(records) && records[index].Flags&revisioned.Marked != 0:
		return records
	default:
		records = slices.Insert(records, index, o.Record)
	}
	if records[index].Flags&revisioned.Marked != 0 {
		return records[index:]
	}
	return records
}

func applyOperations(records []revisioned.Record, operations []log.Operation) []revisioned.Record {
	for index := range operations {
		records = applyOperation(records, &operations[index])
	}
	return records
}

// delta holds the operations on one key that the index lacks. It holds operations, not their
// result, because mutations must not read the index.
type delta struct {
	operations []log.Operation
	inline     [1]log.Operation // backs operations in the common case
}

// add appends next and drops the operations that cannot affect the result, whatever the index
// holds. A Put and its Mark become one operation, and so does any number of overwrites.
func (d *delta) add(next log.Operation) {
	merged := false
	if next.Kind == log.KindMark {
		for index := range d.operations {
			if put := &d.operations[index]; put.Kind.HasRecord() && put.Revision == next.Revision {
				put.Flags |= revisioned.Marked
				merged = true
			}
		}
	}
	if merged || next.Kind == log.KindRemove || next.Flags&revisioned.Marked != 0 {
		d.operations = slices.DeleteFunc(d.operations, func(earlier log.Operation) bool {
			order := earlier.Revision.Compare(next.Revision)
			return order < 0 || order == 0 && next.Kind == log.KindRemove
		})
	}
	if !merged {
		d.operations = append(d.operations, next)
	}
}

func (d *delta) sumLiveBytes() (size int64) {
	for index := range d.operations {
		if d.operations[index].Kind.HasRecord() {
			size += int64(d.operations[index].Location.Size)
		}
	}
	return size
}

// indexRowOverhead is the size of a row of the index without its key and Record.Header.
const indexRowOverhead = 48

// maxUnsortedKeys bounds the time for which sortKeys holds Store.mutex.
const maxUnsortedKeys = 512

// deltaTable holds the deltas of one table.
type deltaTable struct {
	byKey  map[string]*delta
	sorted btree.Map[string, *delta]
	// unsorted waits for sortKeys. A single insertion into the tree misses
	// the CPU cache at every comparison, and a batch of them does not.
	unsorted []keyedDelta
}

type keyedDelta struct {
	key   string
	delta *delta
}

// sortKeys makes sorted complete.
func (t *deltaTable) sortKeys() {
	if len(t.unsorted) == 0 {
		return // A frozen overlay is read without the mutex, and must not be written.
	}
	for _, added := range t.unsorted {
		t.sorted.Set(added.key, added.delta)
	}
	t.unsorted = t.unsorted[:0]
}

// overlay holds the changes of one checkpoint interval. Store.mutex protects it until a
// checkpoint freezes it.
type overlay struct {
	tables   [log.TableCount]deltaTable
	keyCount int
	// rowBytes estimates the growth of the index by these changes.
	rowBytes int64
	// liveBytes is the size of the entries among them that no later one has replaced.
	liveBytes int64
	// removals locates the KindRemove entries, for space accounting.
	removals []revisioned.Location
	// shards lists every entry with a shard, also those that a later one has replaced.
	shards []appendedShard
	// isRebuild is set for entries that an earlier index has reflected.
	isRebuild bool
	// archivedChanges are the change log entries of segments under compaction.
	archivedChanges []loggedChange
}

// add applies e, whose Header must not alias a reusable buffer.
func (o *overlay) add(e *log.Entry, describeExtent DescribeFunc) {
	o.addOperation(e.Table, e.Key, e.Operation)
	o.addShard(e)
	if e.Kind == log.KindRemove {
		o.removals = append(o.removals, e.Location)
	} else if e.Table == log.ExtentTable {
		o.addDerivedRows(e, describeExtent)
	}
}

func (o *overlay) addOperation(t log.Table, key string, next log.Operation) {
	deltas := &o.tables[t]
	target := deltas.byKey[key]
	if target == nil {
		if deltas.byKey == nil {
			deltas.byKey = map[string]*delta{}
		}
		target = &delta{}
		target.operations = target.inline[:0]
		deltas.byKey[key] = target
		deltas.unsorted = append(deltas.unsorted, keyedDelta{key: key, delta: target})
		if len(deltas.unsorted) == maxUnsortedKeys {
			deltas.sortKeys()
		}
		o.keyCount++
		o.rowBytes += int64(len(key)) + indexRowOverhead
	}
	o.rowBytes += int64(len(next.Header))
	o.liveBytes -= target.sumLiveBytes()
	target.add(next)
	o.liveBytes += target.sumLiveBytes()
}

func (o *overlay) getOperations(t log.Table, key string) []log.Operation {
	if found := o.tables[t].byKey[key]; found != nil {
		return found.operations
	}
	return nil
}

// seekKey returns the first key that is not below start.
func (o *overlay) seekKey(t log.Table, start string) (first string, found bool) {
	o.tables[t].sortKeys()
	o.tables[t].sorted.Ascend(start, func(key string, _ *delta) bool {
		first, found = key, true
		return false
	})
	return first, found
}

// withoutRecords returns an overlay that shares the other tables with o. Neither may be modified.
func (o *overlay) withoutRecords() *overlay {
	result := &overlay{removals: o.removals, shards: o.shards, archivedChanges: o.archivedChanges}
	copy(result.tables[:log.RecordTable], o.tables[:])
	return result
}
