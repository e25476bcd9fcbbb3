package replica

import (
	"slices"

	"skerry/internal/cluster/quorum"
)

// ComparisonsPerCopy is the number of compared keys that cost as much as one copied key.
const ComparisonsPerCopy = 8

// Backlog estimates the work on records that remains for a disk.
type Backlog struct {
	// IsKnown is false until the peers have said enough for an estimate.
	IsKnown bool
	// CopyCount is the number of versions to copy, and CompareCount that of keys to compare.
	CopyCount, CompareCount uint64
}

// logSample describes what a catch-up has read of one peer's change log. Positions are bytes, not
// changes, so the number of missed writes ahead is extrapolated from those behind.
type logSample struct {
	startPosition, position, endPosition uint64
	startCopiedCount                     uint64
}

// sampleLogs notes pages of the peers' logs, before their lackingCount keys are copied and the cursors move.
func (f *follower) sampleLogs(pages map[int]pollReply, lackingCount int) {
	for peer, page := range pages {
		f.sampleLog(peer, page)
	}
	if lackingCount > 0 && f.estimateMissedWrites(uint64(lackingCount)) > 0 {
		f.publishBacklog(uint64(lackingCount))
	}
}

func (f *follower) sampleLog(peer int, reply pollReply) {
	sample := &f.logSamples[peer]
	if !reply.hasMore || reply.isReset {
		*sample = logSample{}
		return
	}
	if sample.endPosition == 0 {
		sample.startPosition = min(f.cursors[peer].Position, reply.next.Position)
		sample.startCopiedCount = f.counters.repairedCount.Load()
		// The disk has accepted writes since it joined, so it has missed none above the present head.
		sample.endPosition = reply.headPosition
	}
	sample.position = reply.next.Position
}

// estimateMissedWrites uses the log that has been read furthest: the others repeat its changes.
func (f *follower) estimateMissedWrites(pendingCount uint64) uint64 {
	var estimates []uint64
	for _, sample := range f.logSamples {
		if sample.position <= sample.startPosition {
			continue
		}
		copiedCount := f.counters.repairedCount.Load() + pendingCount - sample.startCopiedCount
		remainingBytes := subtractOrZero(sample.endPosition, sample.position)
		estimates = append(estimates, uint64(float64(copiedCount)*float64(remainingBytes)/float64(sample.position-sample.startPosition)))
	}
	// Once half of the logs are exhausted, they have reported every committed write.
	if 2*len(estimates) <= f.votingPeers.Count() {
		return 0
	}
	return slices.Min(estimates)
}

// publishBacklog updates the estimate. pendingCount keys of the sampled pages are not copied yet.
func (f *follower) publishBacklog(pendingCount uint64) {
	backlog := Backlog{CopyCount: pendingCount + f.estimateMissedWrites(pendingCount)}
	if f.comparison.isActive {
		setRecordCount := f.listReports().FindMedian(func(report DiskReport) uint64 { return report.RecordCount })
		// The store's own count lags by a checkpoint.
		localCount := max(f.store.Stats().RecordCount, f.initialRecordCount+f.counters.repairedCount.Load())
		backlog.CopyCount = subtractOrZero(setRecordCount, localCount)
		backlog.CompareCount = subtractOrZero(setRecordCount, f.counters.comparedCount.Load()-f.comparedBeforePass)
	}
	f.counters.goal.Store(&Backlog{
		IsKnown:      true,
		CopyCount:    backlog.CopyCount + f.counters.repairedCount.Load(),
		CompareCount: backlog.CompareCount + f.counters.comparedCount.Load(),
	})
}

// getBacklog subtracts the counters from the goal, so that it is also current in the middle of a step.
func (c *counters) getBacklog() Backlog {
	goal := c.goal.Load()
	if goal == nil {
		return Backlog{}
	}
	return Backlog{
		IsKnown:      true,
		CopyCount:    subtractOrZero(goal.CopyCount, c.repairedCount.Load()),
		CompareCount: subtractOrZero(goal.CompareCount, c.comparedCount.Load()),
	}
}

func subtractOrZero(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }

// backlogSamples is the part of a follower that only estimates use.
type backlogSamples struct {
	logSamples         [quorum.MaxDiskCount]logSample
	initialRecordCount uint64
	comparedBeforePass uint64
}
