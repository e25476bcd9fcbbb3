package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

const (
	// queueInterval lets the reports of many reads share a batch.
	queueInterval = 500 * time.Millisecond
	// queuedRecordBatchSize is one round of requests to the peers.
	queuedRecordBatchSize = 1024

	// maxWriteDuration is the age at which an unmarked revision is no longer a write in flight.
	maxWriteDuration    = 10 * time.Second
	recoveryTimeout     = 5 * time.Second
	recoveryConcurrency = 32
)

// RunQueueStep attempts one batch of each kind of queued repair.
func (r *Repairer) RunQueueStep(ctx context.Context) (delay time.Duration, err error) {
	r.queueLostShards()
	records := r.Queue.ListDue(repairqueue.Record, queuedRecordBatchSize)
	shards := r.Queue.ListDue(repairqueue.CorruptShard, recordBatchSize)
	shards = append(shards, r.Queue.ListDue(repairqueue.AbsentShard, recordBatchSize-len(shards))...)
	extents := r.Queue.ListDue(repairqueue.Extents, recordBatchSize)
	err = r.repairRecordEntries(ctx, records)
	r.repairShardEntries(ctx, shards)
	err = errors.Join(err, r.repairExtentsEntries(ctx, extents), r.Queue.Save())
	if len(records) < queuedRecordBatchSize && max(len(shards), len(extents)) < recordBatchSize {
		delay = queueInterval
	}
	return delay, err
}

// queueLostShards moves to the queue, as far as it has room, the shards that the store has lost from its log.
func (r *Repairer) queueLostShards() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.lostShards) == 0 {
		for _, key := range r.Store.TakeLostKeys() {
			r.lostShards = append(r.lostShards, repairqueue.Item{Kind: repairqueue.Record, Key: key})
		}
		for _, id := range r.Store.TakeLostExtents() {
			r.lostShards = append(r.lostShards, repairqueue.Item{Kind: repairqueue.CorruptShard, Key: string(id[:])})
		}
	}
	for len(r.lostShards) > 0 && r.Queue.Add(r.lostShards[0], repairqueue.Selection{}) {
		r.lostShards = r.lostShards[1:]
	}
}

// HasUnqueuedDamage reports whether the store knows of damage that is not in the queue yet.
func (r *Repairer) HasUnqueuedDamage() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.lostShards) > 0 || r.Store.Stats().LogIncomplete || r.Queue.CountPending(repairqueue.CorruptInlineShard) > 0
}

// ReportExtents queues damaged extent shards of a record. While the queue is full, it makes
// one attempt itself: the caller is slowed down, but unrepairable entries never stop it.
func (r *Repairer) ReportExtents(ctx context.Context, name string, verify repairqueue.Selection) error {
	item := repairqueue.Item{Kind: repairqueue.Extents, Key: name}
	if r.Queue.Add(item, verify) {
		return nil
	}
	return r.repairExtentsEntries(ctx, []repairqueue.Entry{{Item: item, Verify: verify}})
}

// removeEntries keeps those for which the attempt has added a failure.
func (r *Repairer) removeEntries(entries []repairqueue.Entry) {
	for _, entry := range entries {
		r.Queue.Remove(entry)
	}
}

func (r *Repairer) repairRecordEntries(ctx context.Context, entries []repairqueue.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	keys := repairqueue.ListKeys(entries)
	if err := r.Replicas.Repair(ctx, r.Set.Index, keys); err != nil {
		return err
	}
	r.removeEntries(entries)
	// An unmarked revision that stays undecodable is no longer in flight.
	slices.Sort(keys)
	undecided := slices.DeleteFunc(r.Queue.List(repairqueue.Record), func(entry repairqueue.Entry) bool {
		_, wasAttempted := slices.BinarySearch(keys, entry.Key)
		// A row is marked although its commit may have failed. Its head then still has the version.
		isRow := recordname.IsRow(entry.Key) && entry.Failure.Err != nil && !errors.Is(entry.Failure.Err, disk.ErrFull)
		return !wasAttempted || !isRow && (!entry.Failure.IsUnmarked || entry.IsInFlight())
	})
	r.RecoverRecords(ctx, repairqueue.ListKeys(undecided))
	return nil
}

func (r *Repairer) repairExtentsEntries(ctx context.Context, entries []repairqueue.Entry) error {
	jobs := make([]*job, len(entries))
	for index, entry := range entries {
		jobs[index] = &job{name: entry.Key, verify: entry.Verify}
	}
	if err := r.repairJobs(ctx, r.inspectRecords(ctx, jobs)); err != nil {
		return err
	}
	r.removeEntries(entries)
	// The extents of a write that never committed may be gone for good.
	var abandoned []string
	for _, job := range jobs {
		if revisions, err := r.Store.Get(job.name); err == nil && job.findFailure() != nil && IsAbandoned(revisions) {
			abandoned = append(abandoned, job.name)
		}
	}
	r.RecoverRecords(ctx, abandoned)
	return nil
}

// repairShardEntries repairs only the shards that reads have reported. During a rebuild, the other
// shards of their records are cheaper to repair in physical order.
func (r *Repairer) repairShardEntries(ctx context.Context, entries []repairqueue.Entry) {
	infos := make([]disk.ExtentInfo, len(entries))
	parentErrors := make([]error, len(entries))
	worker.RunConcurrently(entries, inspectConcurrency, func(index int, entry repairqueue.Entry) {
		copy(infos[index].ID[:], entry.Key)
		infos[index].Parent, parentErrors[index] = r.findParent(ctx, infos[index].ID)
	})
	shards, failures := r.inspectListedShards(ctx, newExtentMapCache(r.Disk), infos)
	r.repairShards(ctx, slices.Values(shards), false)
	if ctx.Err() != nil {
		return
	}
	for _, shard := range shards {
		failures[shard.extent.ID] = shard.err
	}
	for index, entry := range entries {
		err := cmp.Or(parentErrors[index], failures[infos[index].ID])
		if err == nil || r.queueReferrers(infos[index]) {
			r.Queue.Remove(entry)
		} else {
			r.Queue.AddFailure(entry.Item, repairqueue.Failure{Err: err})
		}
	}
}

// queueReferrers passes a failed repair on to the shard's records, under whose names it can be listed.
func (r *Repairer) queueReferrers(shard disk.ExtentInfo) (isQueued bool) {
	for _, name := range r.ListReferrers(shard) {
		if !r.Queue.Add(repairqueue.Item{Kind: repairqueue.Extents, Key: name}, repairqueue.SelectOne(shard.ID)) {
			return false
		}
	}
	return shard.Parent != nil
}

// findParent returns nil, and no error, if the extent has been removed.
func (r *Repairer) findParent(ctx context.Context, id disk.ExtentID) ([]byte, error) {
	// The parent is also known for a shard whose data is lost.
	if info, _ := r.Store.StatExtent(id); len(info.Parent) > 0 {
		return info.Parent, nil
	}
	return r.Reconstructor.FetchParent(ctx, r.Set.Index, id)
}

// IsUnsettled reports whether the newest of revisions is unmarked or has entries.
func IsUnsettled(revisions []revisioned.Record) bool {
	if len(revisions) == 0 || revisions[len(revisions)-1].Flags&(revisioned.Marked|revisioned.Versioned) == revisioned.Marked {
		return false
	}
	newest := revisions[len(revisions)-1]
	value, _ := record.ParseValue(newest) // An undecodable head has no entries.
	return newest.Flags&revisioned.Marked == 0 || len(value.Head.GetEntries()) > 0
}

// IsAbandoned reports whether revisions are unsettled, and their writer may have stopped. That holds for a marked head
// of any age: if its holder has failed, the usage would otherwise omit its entries until the next sweep.
// A wrong clock only causes or postpones a recovery, which is safe at any time.
func IsAbandoned(revisions []revisioned.Record) bool {
	if !IsUnsettled(revisions) {
		return false
	}
	newest := revisions[len(revisions)-1]
	value, err := record.ParseValue(newest)
	return err != nil || newest.Flags&revisioned.Marked != 0 || time.Since(value.ModTime).Abs() > maxWriteDuration
}

// RecoverRecords commits or supersedes the unmarked revisions of records, under their locks. A read
// would not suffice, because its lock quorum need not include this disk. An unmarked revision reduces
// no redundancy, so a failure is left for the next attempt or sweep.
func (r *Repairer) RecoverRecords(ctx context.Context, names []string) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	worker.RunConcurrently(names, recoveryConcurrency, func(_ int, name string) {
		if err := r.References.RecoverRecord(ctx, r.MakeKey(name)); err != nil {
			r.Logger.Debug("recovery ended", "name", name, "result", err)
		}
	})
}
