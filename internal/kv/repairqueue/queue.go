// Package repairqueue holds one disk's repairs that wait for a first or a repeated attempt.
//
// Reads, sweeps, catch-ups and rebuilds add to the queue, and package maintenance/repair consumes
// it. A pass over the disk may move past a key that it could not repair, so that one bad key stops
// nothing, on one condition: it calls Save, successfully, before it stores its own position.
package repairqueue

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
)

const (
	// Capacity is the number of entries of each Kind. It keeps the stored queue below
	// disk.MaxStateSize. Beyond it, repeated scans of the disk replace the queue.
	Capacity = 4096

	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 10 * time.Second
)

// Kind says what needs repair.
type Kind uint8

const (
	// Record is a record's revisions and inline shards.
	Record Kind = iota
	// Extents is the extent shards that a record references.
	Extents
	// AbsentShard is an extent shard that the disk's index lacks. Its key is the extent ID. It is not
	// stored and may be dropped: reads report many during a rebuild, which finds them all by itself.
	AbsentShard
	// CorruptShard is an extent shard that is in the index, but whose bytes are wrong or lost. Its key
	// is the extent ID. Only a read of those bytes finds it.
	CorruptShard
	// CorruptInlineShard has only overflows, which are those of reports of kind Record. The comparison
	// that follows such an overflow trusts the index, so the log must be verified too.
	CorruptInlineShard
	kindCount
)

// Item identifies a repair.
type Item struct {
	Kind Kind
	Key  string
}

// Failure describes an attempt that left an Item unrepaired.
type Failure struct {
	Err error
	// Revision is the newest revision of a Record that could not be decoded.
	Revision revisioned.Revision
	// IsUnmarked means that Revision is not known to be committed, and MayBeCommitted that
	// enough disks may have acknowledged it nevertheless.
	IsUnmarked, MayBeCommitted bool
}

// Entry is a queued Item.
type Entry struct {
	Item
	// Verify selects the extent shards whose checksums the repair verifies.
	// The others are only checked for presence.
	Verify Selection
	// FailureCount counts the consecutive attempts that failed at Failure.Revision.
	Failure      Failure
	FailureCount int

	backoff     clock.Backoff
	nextAttempt time.Time
	// revision changes with every report, so that an attempt that began before
	// the report does not remove the entry.
	revision uint64
}

// IsInFlight reports whether the entry is probably a write that has not reached every disk yet,
// rather than damage.
func (e *Entry) IsInFlight() bool { return e.Failure.IsUnmarked && e.FailureCount == 1 }

// IsUnrepairable reports whether data that may be committed has failed its repair. The first
// failure of a Record does not count: peers drop a revision as soon as a newer one is committed.
// Nor does a repair that only waits for space.
func (e *Entry) IsUnrepairable() bool {
	if errors.Is(e.Failure.Err, disk.ErrFull) {
		return false
	}
	if e.Kind != Record {
		return e.FailureCount > 0
	}
	return e.FailureCount > 1 && (!e.Failure.IsUnmarked || e.Failure.MayBeCommitted)
}

// Queue is safe for concurrent use.
type Queue struct {
	store *disk.Store

	mutex        sync.Mutex // is taken before the store's
	entries      [kindCount]map[string]*Entry
	lastRevision uint64
	// overflowTimes has the time of the first failure that did not fit, until a scan begins.
	overflowTimes  [kindCount]time.Time
	overflowCounts [kindCount]uint64
	isDirty        bool
}

// Add queues item, or extends its selection. It does not block, and reports false if the queue is full.
func (q *Queue) Add(item Item, verify Selection) (isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.reviseEntry(item)
	if entry == nil {
		return false
	}
	if !entry.Verify.covers(verify) {
		entry.Verify = entry.Verify.merge(verify)
		q.isDirty = true
	}
	return true
}

// Report queues damage whose observer cannot retry. If the queue is full, it notes an overflow instead.
func (q *Queue) Report(item Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reviseEntry(item) == nil && item.Kind != AbsentShard {
		q.recordOverflow(item.Kind)
		if item.Kind == Record {
			q.recordOverflow(CorruptInlineShard)
		}
	}
}

func (q *Queue) recordOverflow(kind Kind) {
	q.overflowCounts[kind]++
	if q.overflowTimes[kind].IsZero() {
		q.overflowTimes[kind] = time.Now()
		q.isDirty = true
	}
}

// AddFailure schedules another attempt for item. If the queue is full, it notes an overflow instead.
func (q *Queue) AddFailure(item Item, failure Failure) (isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	entry := q.reviseEntry(item)
	if entry == nil {
		q.recordOverflow(item.Kind)
		return false
	}
	if entry.Failure.Revision != failure.Revision {
		entry.FailureCount = 0
		entry.backoff.Reset()
	} else if now.Before(entry.nextAttempt) {
		return true // Another pass met the same key; that is not a repeated attempt.
	}
	entry.Failure = failure
	entry.FailureCount++
	entry.nextAttempt = now.Add(entry.backoff.NextDelay())
	return true
}

// reviseEntry returns the entry of item with a new revision, or nil if the queue is full.
func (q *Queue) reviseEntry(item Item) *Entry {
	entry := q.entries[item.Kind][item.Key]
	if entry == nil {
		if len(q.entries[item.Kind]) >= Capacity {
			return nil
		}
		entry = q.createEntry(item)
		q.isDirty = q.isDirty || item.Kind != AbsentShard
	}
	q.lastRevision++
	entry.revision = q.lastRevision
	return entry
}

func (q *Queue) createEntry(item Item) *Entry {
	entry := &Entry{Item: item, backoff: clock.Backoff{Min: minRetryDelay, Max: maxRetryDelay}}
	q.entries[item.Kind][item.Key] = entry
	return entry
}

// Remove removes an entry from List or ListDue, unless it was reported again or has failed since.
func (q *Queue) Remove(listed Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	current := q.entries[listed.Kind][listed.Key]
	if current != nil && current.revision == listed.revision {
		delete(q.entries[listed.Kind], listed.Key)
		q.isDirty = q.isDirty || listed.Kind != AbsentShard
	}
}

// List returns copies of the entries of kind, in the order of their next attempts.
func (q *Queue) List(kind Kind) []Entry {
	q.mutex.Lock()
	entries := make([]Entry, 0, len(q.entries[kind]))
	for _, entry := range q.entries[kind] {
		entries = append(entries, *entry)
	}
	q.mutex.Unlock()
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(a.nextAttempt.Compare(b.nextAttempt), cmp.Compare(a.Key, b.Key))
	})
	return entries
}

// ListDue returns up to limit entries of kind whose next attempt is due.
func (q *Queue) ListDue(kind Kind, limit int) []Entry {
	now := time.Now()
	due := slices.DeleteFunc(q.List(kind), func(entry Entry) bool { return now.Before(entry.nextAttempt) })
	return due[:min(len(due), limit)]
}

// ListKeys returns the key of each of entries.
func ListKeys(entries []Entry) (keys []string) {
	for _, entry := range entries {
		keys = append(keys, entry.Key)
	}
	return keys
}

// CountPending returns the number of entries of kind that are not in flight. An overflow counts as one.
func (q *Queue) CountPending(kind Kind) (pendingCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range q.entries[kind] {
		if !entry.IsInFlight() {
			pendingCount++
		}
	}
	if !q.overflowTimes[kind].IsZero() {
		pendingCount++
	}
	return pendingCount
}

// IsScanDue reports whether failures of kind have overflowed, and it is time to find them again.
func (q *Queue) IsScanDue(kind Kind) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.overflowTimes[kind].IsZero() && time.Since(q.overflowTimes[kind]) >= maxRetryDelay
}

// ClearOverflow is called once the start of a scan is stored, and before that scan advances.
func (q *Queue) ClearOverflow(kind Kind) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.overflowTimes[kind] = time.Time{}
	q.isDirty = true
}

// CountOverflows returns the number of items of kind that have not fitted since Load.
func (q *Queue) CountOverflows(kind Kind) uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.overflowCounts[kind]
}

// FinishScan replaces ClearOverflow for a scan that stores no position. overflowCount is the result of
// CountOverflows at its start. A later overflow stays, because the scan may have passed its item.
func (q *Queue) FinishScan(kind Kind, overflowCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.overflowCounts[kind] == overflowCount {
		q.overflowTimes[kind] = time.Time{}
		q.isDirty = true
	}
}
