package heal

import (
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/storage/disk"
)

const (
	queueStateName = "heal/queue"
	// maxQueuedRecords keeps the stored queue below disk.MaxStateSize. Beyond it,
	// repeated index scans take the place of the queue.
	maxQueuedRecords = 4096
	// maxSuspectIDs bounds one entry. Beyond it, all of the record's shards are verified.
	maxSuspectIDs = 32
	// maxReportedExtents bounds unprocessed reports. A dropped report is repeated
	// by the next read of the shard, or by the sweep.
	maxReportedExtents = 4096
)

// suspects selects the shards of a record whose checksums a repair verifies.
// The other shards are only checked for presence.
type suspects struct {
	ids         []disk.ExtentID
	includesAll bool
}

func (s suspects) contains(id disk.ExtentID) bool { return s.includesAll || slices.Contains(s.ids, id) }

func (s suspects) merge(other suspects) suspects {
	ids := removeDuplicates(slices.Concat(s.ids, other.ids))
	if s.includesAll || other.includesAll || len(ids) > maxSuspectIDs {
		return suspects{includesAll: true}
	}
	return suspects{ids: ids}
}

// queueEntry is a record that waits for a first or a repeated repair attempt.
type queueEntry struct {
	suspects suspects
	// revision changes with every report, so that an attempt that began before
	// the report does not remove the entry.
	revision                  uint64
	failure                   error
	firstFailure, nextAttempt time.Time
}

// repairQueue holds the damage that reads and sweeps found, and the failed repairs.
type repairQueue struct {
	local  *localDisk
	wakeup wakeup

	mutex        sync.Mutex
	entries      map[string]queueEntry // by record name
	reported     map[disk.ExtentID]bool
	lastRevision uint64
	overflowTime time.Time // of the latest refused entry, until a scan begins
	isDirty      bool
}

func loadRepairQueue(local *localDisk) *repairQueue {
	q := &repairQueue{
		local: local, wakeup: newWakeup(),
		entries: map[string]queueEntry{}, reported: map[disk.ExtentID]bool{},
	}
	stored := loadState(local.store, queueStateName, decodeQueue)
	maps.Copy(q.entries, stored.entries)
	if stored.hasOverflow {
		q.overflowTime = time.Now()
	}
	return q
}

// storedQueue is the part of a repairQueue that survives a restart.
type storedQueue struct {
	hasOverflow bool
	entries     map[string]queueEntry
}

func (s storedQueue) encode() []byte {
	b := wire.AppendInt(wire.AppendBool(nil, s.hasOverflow), len(s.entries))
	for name, entry := range s.entries {
		b = wire.AppendBool(wire.AppendString(b, name), entry.suspects.includesAll)
		b = wire.AppendInt(b, len(entry.suspects.ids))
		for _, id := range entry.suspects.ids {
			b = append(b, id[:]...)
		}
	}
	return b
}

func decodeQueue(d *wire.Decoder) storedQueue {
	stored := storedQueue{hasOverflow: d.Bool(), entries: map[string]queueEntry{}}
	for range d.Int(maxQueuedRecords) {
		name, selected := d.Text(), suspects{includesAll: d.Bool()}
		for range d.Int(maxSuspectIDs) {
			var id disk.ExtentID
			copy(id[:], d.Fixed(len(id)))
			selected.ids = append(selected.ids, id)
		}
		stored.entries[name] = queueEntry{suspects: selected}
	}
	return stored
}

func (q *repairQueue) save() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isDirty {
		return nil
	}
	err := q.local.saveState(queueStateName, storedQueue{!q.overflowTime.IsZero(), q.entries}.encode())
	q.isDirty = err != nil
	return err
}

// reportExtent notes a shard that a read found missing or corrupt. It does not block.
func (q *repairQueue) reportExtent(id disk.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.reported) < maxReportedExtents {
		q.reported[id] = true
		q.wakeup.send()
	}
}

// listReports returns a batch of reports that the queue has room for. Each may add two entries.
func (q *repairQueue) listReports() []disk.ExtentID {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ids := slices.Collect(maps.Keys(q.reported))
	return ids[:min(len(ids), repairBatchSize, (maxQueuedRecords-len(q.entries))/2)]
}

func (q *repairQueue) removeReport(id disk.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.reported, id)
}

// updateEntry reports false, and notes the overflow, if the queue is full.
func (q *repairQueue) updateEntry(name string, update func(*queueEntry)) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry, found := q.entries[name]
	if !found && len(q.entries) >= maxQueuedRecords {
		q.isDirty = q.isDirty || q.overflowTime.IsZero()
		q.overflowTime = time.Now()
		return false
	}
	update(&entry)
	q.lastRevision++
	entry.revision = q.lastRevision
	q.entries[name], q.isDirty = entry, q.isDirty || !found
	q.wakeup.send()
	return true
}

// addSuspects queues the verification and repair of some shards of a record.
func (q *repairQueue) addSuspects(name string, added suspects) (isQueued bool) {
	return q.updateEntry(name, func(entry *queueEntry) {
		merged := entry.suspects.merge(added)
		q.isDirty = q.isDirty || len(merged.ids) != len(entry.suspects.ids) || merged.includesAll != entry.suspects.includesAll
		entry.suspects = merged
	})
}

// addFailure schedules another attempt for a record whose repair failed.
func (q *repairQueue) addFailure(name string, failure error) {
	q.updateEntry(name, func(entry *queueEntry) {
		if entry.firstFailure.IsZero() {
			entry.firstFailure = time.Now()
		}
		entry.failure, entry.nextAttempt = failure, time.Now().Add(computeRetryDelay(entry.firstFailure))
	})
}

// removeRepaired removes the entry from which job was made, unless it has changed since.
func (q *repairQueue) removeRepaired(job *repairJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.entries[job.name].revision == job.entry.revision {
		delete(q.entries, job.name)
		q.isDirty = true
	}
}

// listDueJobs returns a batch of the entries that have waited longest.
func (q *repairQueue) listDueJobs() (jobs []*repairJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for name, entry := range q.entries {
		if !now.Before(entry.nextAttempt) {
			jobs = append(jobs, &repairJob{name: name, entry: entry})
		}
	}
	slices.SortFunc(jobs, func(a, b *repairJob) int { return a.entry.nextAttempt.Compare(b.entry.nextAttempt) })
	return jobs[:min(len(jobs), repairBatchSize)]
}

func (q *repairQueue) getOverflowTime() time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.overflowTime
}

func (q *repairQueue) clearOverflow() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.overflowTime, q.isDirty = time.Time{}, true
}

// countPending returns the number of entries and reports; an overflow counts as one.
func (q *repairQueue) countPending() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pendingCount := len(q.entries) + len(q.reported)
	if !q.overflowTime.IsZero() {
		pendingCount++
	}
	return pendingCount
}

// listFailures returns the latest error of each record whose repair has failed.
func (q *repairQueue) listFailures() map[string]error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	failures := map[string]error{}
	for name, entry := range q.entries {
		if entry.failure != nil {
			failures[name] = entry.failure
		}
	}
	return failures
}
