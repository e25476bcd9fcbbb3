package heal

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/heal/healpb"
	"skerry/internal/maintenance/repair"
	"skerry/internal/storage/disk"
)

const (
	maxListedObjects = 100
	progressInterval = time.Second
	// progressStateName keeps the progress across restarts.
	progressStateName = "heal/progress"
)

// facts is what the parts of a disk's healing report at one instant.
type facts struct {
	hasUnqueuedDamage bool
	records           replica.Status
	extents           repair.Status
	// queuedExtentCount counts the queued repairs of extent shards.
	queuedExtentCount int
}

func (h *healer) collectFacts() (f facts) {
	// Work moves from the store to the replica, the rebuilder and the queue, and there from one kind
	// to the next. Reading them in that order cannot miss work that moves in between.
	f.hasUnqueuedDamage = h.rebuilder.HasUnqueuedDamage()
	f.records = h.Replicas.Status(h.Set.Index)
	f.extents = h.rebuilder.GetStatus()
	f.queuedExtentCount = h.Queue.CountPending(repairqueue.AbsentShard)
	f.queuedExtentCount += h.Queue.CountPending(repairqueue.CorruptShard)
	f.queuedExtentCount += h.Queue.CountPending(repairqueue.Extents)
	return f
}

func (f facts) selectPhase() Phase {
	switch {
	case !f.records.Attached:
		return PhaseOffline
	case !f.records.Joined:
		return PhaseJoining
	case f.records.Rebuilding:
		return PhaseRebuilding
	case !f.records.Voting, f.records.Comparing, f.records.Backlog.CopyCount > 0, f.records.QueuedCount > 0, f.hasUnqueuedDamage:
		return PhaseCatchingUp
	case !f.extents.IsComplete || f.extents.CopiedRecordCount != f.records.RepairedCount || f.queuedExtentCount > 0:
		return PhaseExtents
	}
	return PhaseIdle
}

func (f facts) sumDoneWork() work {
	return work{
		copiedRecords: float64(f.records.RepairedCount),
		comparedKeys:  float64(f.records.ComparedCount),
		inlineBytes:   float64(f.records.RepairedBytes),
		traversalCost: float64(f.extents.TraversedCost),
		extents:       f.extents.Repaired,
	}
}

// estimateRemainingWork includes the extents of the records that have not been inspected yet.
func (h *healer) estimateRemainingWork(f facts) work {
	remaining := work{
		copiedRecords: float64(f.records.Backlog.CopyCount) + float64(f.records.QueuedCount),
		comparedKeys:  float64(f.records.Backlog.CompareCount),
		traversalCost: float64(f.extents.RemainingTraversalCost),
		extents:       f.extents.Backlog,
	}
	remaining.inlineBytes = remaining.copiedRecords * float64(f.records.RepairedBytes) / float64(max(1, f.records.RepairedCount))
	remaining.extents.ObjectCount += int64(f.queuedExtentCount)
	remaining.extents.ShardCount += int64(f.queuedExtentCount)
	if f.records.Rebuilding || f.records.Comparing || f.extents.IsScanning || f.extents.IsBehind && f.records.Backlog.CopyCount == 0 {
		// Large objects may all come last, so only the other disks can tell.
		remaining.extents.ByteCount = max(remaining.extents.ByteCount, h.EstimateMissingExtentBytes())
		return remaining
	}
	// Missed writes arrive in their original order, so those ahead resemble those behind.
	if copiedCount := f.sumDoneWork().subtract(h.lastIdle.sumDoneWork()).copiedRecords; copiedCount > 0 {
		found := f.extents.Found.Subtract(h.lastIdle.extents.Found)
		ratio := float64(f.records.Backlog.CopyCount) / copiedCount
		remaining.extents.ObjectCount += int64(ratio * float64(found.ObjectCount))
		remaining.extents.ShardCount += int64(ratio * float64(found.ShardCount))
		remaining.extents.ByteCount += int64(ratio * float64(found.ByteCount))
	}
	return remaining
}

// measureProgress returns a Status without its lists and its Sweep and Space.
func (h *healer) measureProgress() Status {
	h.progressMutex.Lock()
	defer h.progressMutex.Unlock()
	f := h.collectFacts()
	phase := f.selectPhase()
	if h.Store.Err() != nil {
		phase = PhaseOffline
	}
	sample := progressSample{time: time.Now(), done: f.sumDoneWork(), isIdle: phase == PhaseIdle}
	if sample.isIdle {
		h.lastIdle = f
	} else if phase != PhaseOffline && f.records.Backlog.IsKnown {
		sample.isKnown = true
		sample.remaining = h.estimateRemainingWork(f)
	}
	h.progress.addSample(sample)
	h.isRebuild = !sample.isIdle && (h.isRebuild || f.records.StartedBlank && h.lastIdle.records.Incarnation != f.records.Incarnation)
	return Status{
		Set:              h.Set.Index,
		Phase:            phase,
		IsRebuild:        h.isRebuild,
		Progress:         h.progress.getProgress(),
		ETA:              h.progress.estimateRemainingTime(),
		RemainingObjects: uint64(sample.remaining.countObjects()),
		RemainingBytes:   uint64(sample.remaining.countBytes()),
		RepairedObjects:  uint64(sample.done.countObjects()),
		RepairedBytes:    uint64(sample.done.countBytes()),
		ObjectsPerSecond: h.progress.objectRate.getPerSecond(),
		BytesPerSecond:   h.progress.byteRate.getPerSecond(),
	}
}

// runProgressStep samples the progress while nobody asks for it, and stores it.
func (h *healer) runProgressStep(ctx context.Context) (time.Duration, error) {
	return progressInterval, h.saveProgress(ctx)
}

func (h *healer) saveProgress(ctx context.Context) error {
	status := h.measureProgress()
	h.progressMutex.Lock()
	saved := h.progress
	h.progressMutex.Unlock()
	if err := storeProgress(ctx, h.Store, &healpb.Progress{Fraction: saved.fraction, IsRebuild: status.IsRebuild}); err != nil {
		return err
	}
	h.progressMutex.Lock()
	defer h.progressMutex.Unlock()
	h.progress.markDurable(saved)
	return nil
}

// storeProgress returns when progress is durable. Format version 1 has no encoding for it.
func storeProgress(ctx context.Context, store *disk.Store, progress *healpb.Progress) error {
	if store.FormatVersion() == format.Version1 || proto.Equal(progress, loadProgress(store)) {
		return nil
	}
	if err := store.SetState(progressStateName, wire.AppendMessage([]byte{byte(format.Version2)}, progress)); err != nil {
		return err
	}
	return store.Sync(ctx)
}

func loadProgress(store *disk.Store) *healpb.Progress {
	progress := &healpb.Progress{}
	if value := store.State(progressStateName); len(value) > 0 && proto.Unmarshal(value[1:], progress) != nil {
		progress.Reset()
	}
	return progress
}

func (h *healer) getStatus() Status {
	status := h.measureProgress()
	status.StallCause = h.findStallCause()
	status.Sweep = h.sweeper.GetStatus()
	status.Space = SpaceStatus{
		PendingExtents:   h.collector.CountPending(),
		RemovedExtents:   h.collector.CountRemoved(),
		ExpiredUploads:   h.expirer.ExpiredUploads.Load(),
		PurgedTombstones: h.expirer.PurgedTombstones.Load(),
	}
	status.UnrepairableCount, status.Unrepairable = h.listUnrepairable()
	return status
}

func (h *healer) listUnrepairable() (count int, listed []UnrepairableObject) {
	failures := map[string]error{}
	for _, entry := range slices.Concat(h.Queue.List(repairqueue.Extents), h.Queue.List(repairqueue.Record)) {
		if entry.IsUnrepairable() {
			failures[entry.Key] = entry.Failure.Err
		}
	}
	return len(failures), ListFailedObjects(failures)
}

// ListFailedObjects describes the first maxListedObjects of failures, which is indexed by record name.
func ListFailedObjects(failures map[string]error) (listed []UnrepairableObject) {
	for _, name := range slices.Sorted(maps.Keys(failures))[:min(len(failures), maxListedObjects)] {
		parsed, isValid := recordname.Parse(name)
		reason := failures[name].Error()
		if !isValid {
			reason = fmt.Sprintf("record %q: %s", name, reason)
		} else if parsed.Kind != recordname.KindObject {
			reason = fmt.Sprintf("%v: %s", parsed, reason)
		}
		listed = append(listed, UnrepairableObject{Bucket: parsed.Bucket, Key: parsed.Key, Reason: reason})
	}
	return listed
}
