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
	return newWork(f.records.RepairedCount, f.records.ComparedCount, f.records.RepairedBytes, f.extents.Repaired)
}

func newWork(recordCount, comparedCount, inlineBytes uint64, extents repair.Amount) work {
	return work{
		objectCount: recordCount + uint64(extents.ObjectCount),
		byteCount:   inlineBytes + uint64(extents.ByteCount),
		cost:        computeCost(recordCount+uint64(extents.ShardCount), comparedCount, uint64(extents.ByteCount+extents.TraversalCost)),
	}
}

// estimateMissingExtentBytes estimates the extent bytes to rebuild before the disk has the records that name them.
func (h *healer) estimateMissingExtentBytes(f facts) int64 {
	// Large objects may all come last, so only the other disks can tell.
	deficit := h.EstimateMissingExtentBytes()
	if h.isRebuild || !h.Extents.OmitsAbsentDisks() {
		return deficit
	}
	// Most of the deficit is permanent, because the extents of this and of earlier outages omit the disk.
	return min(deficit, f.extrapolateExtentBytes(h.lastIdle))
}

// extrapolateExtentBytes assumes that the records ahead lack as many extent bytes as those copied since lastIdle.
func (f facts) extrapolateExtentBytes(lastIdle facts) int64 {
	copiedCount := f.records.RepairedCount
	if f.records.Incarnation == lastIdle.records.Incarnation {
		copiedCount -= lastIdle.records.RepairedCount
	}
	foundBytes := f.extents.Backlog.ByteCount + f.extents.Repaired.Subtract(lastIdle.extents.Repaired).ByteCount
	remainingRatio := float64(f.records.Backlog.CopyCount) / float64(max(1, copiedCount))
	return f.extents.Backlog.ByteCount + int64(float64(foundBytes)*remainingRatio)
}

// estimateRemainingWork takes the result of estimateMissingExtentBytes.
func (f facts) estimateRemainingWork(missingExtentBytes int64) work {
	extents := f.extents.Backlog
	extents.ObjectCount += int64(f.queuedExtentCount)
	extents.ShardCount += int64(f.queuedExtentCount)
	lacksRecords := f.records.Rebuilding || f.records.Comparing || f.records.Backlog.CopyCount > 0
	isInspected := !f.extents.IsBehind && f.extents.InspectedRecordCount == f.records.RepairedCount
	if lacksRecords || !isInspected {
		extents.ByteCount = max(extents.ByteCount, missingExtentBytes)
	}
	recordCount := f.records.Backlog.CopyCount + uint64(f.records.QueuedCount)
	meanInlineBytes := f.records.RepairedBytes / max(1, f.records.RepairedCount)
	return newWork(recordCount, f.records.Backlog.CompareCount, recordCount*meanInlineBytes, extents)
}

// measureProgress returns a Status without its lists and its Sweep and Space.
func (h *healer) measureProgress() Status {
	h.progressMutex.Lock()
	defer h.progressMutex.Unlock()
	now := time.Now()
	f := h.collectFacts()
	done := f.sumDoneWork()
	h.progress.observeTotal(now, done)
	status := Status{
		Set: h.Set.Index, Phase: f.selectPhase(), RepairedObjects: done.objectCount, RepairedBytes: done.byteCount,
		ObjectsPerSecond: h.progress.objectRate.GetRate(now), BytesPerSecond: h.progress.byteRate.GetRate(now),
	}
	if f.records.StartedBlank && f.records.Incarnation != h.lastIdle.records.Incarnation {
		h.isRebuild = true
	}
	switch {
	case h.Store.Err() != nil:
		status.Phase = PhaseOffline
	case status.Phase == PhaseIdle:
		h.progress.endHealing()
		h.lastIdle = f
		h.isRebuild = false
	case status.Phase != PhaseOffline && f.records.Backlog.IsKnown:
		remaining := f.estimateRemainingWork(h.estimateMissingExtentBytes(f))
		status.Progress = new(h.progress.computeFraction(remaining))
		status.ETA = h.progress.estimateRemainingTime(now, remaining)
		status.RemainingObjects = remaining.objectCount
		status.RemainingBytes = remaining.byteCount
	}
	status.IsRebuild = h.isRebuild
	return status
}

// runProgressStep samples the progress while nobody asks for it, and stores it.
func (h *healer) runProgressStep(context.Context) (time.Duration, error) {
	h.measureProgress()
	h.progressMutex.Lock()
	progress := &healpb.Progress{DoneCost: h.progress.doneCost, IsRebuild: h.isRebuild}
	h.progressMutex.Unlock()
	if proto.Equal(progress, loadProgress(h.Store)) {
		return progressInterval, nil
	}
	return progressInterval, h.Store.SetState(progressStateName, wire.AppendMessage([]byte{byte(format.Version2)}, progress))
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
		DeadAge:          h.eraser.GetDeadAge(),
	}
	status.Packs = h.packer.GetStats()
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
	h.packDamage.ReplacePacks(failures)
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
