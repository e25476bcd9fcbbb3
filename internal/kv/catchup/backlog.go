package catchup

import (
	"cmp"
	"slices"

	"skerry/internal/format/diskset"
)

// Backlog estimates the work on records that remains for a disk.
type Backlog struct {
	// IsKnown is false until the peers have said enough for an estimate.
	IsKnown bool
	// CopyCount is the number of revisions to copy, and CompareCount that of keys to compare.
	CopyCount, CompareCount uint64
}

// logSample describes what a catch-up has read of one peer's change log. The number of missed writes
// ahead is extrapolated from those behind.
type logSample struct {
	startPosition, position, endPosition uint64
	startCopiedCount                     uint64
	// These count the changes from startPosition to position, and to endPosition. The latter is 0 while it is unknown.
	readChangeCount, totalChangeCount uint64
}

// addPage moves the sample to the end of a page, which may repeat an earlier one.
func (s *logSample) addPage(page pollReply) {
	if page.next.Position > s.position {
		s.readChangeCount += uint64(len(page.changes))
	}
	s.position = page.next.Position
	// Later pages also count the writes since the disk joined, and no longer those that compaction has dropped.
	total := s.readChangeCount + page.remainingChangeCount
	if page.remainingChangeCount > 0 && (s.totalChangeCount == 0 || total < s.totalChangeCount) {
		s.totalChangeCount = total
	}
}

// computeRemainingRatio divides the part of the log ahead by that behind: in changes if the peer has counted them, and otherwise in bytes.
func (s *logSample) computeRemainingRatio() float64 {
	remainingBytes := subtractOrZero(s.endPosition, s.position)
	if remainingBytes > 0 && s.totalChangeCount > 0 && s.readChangeCount > 0 {
		return float64(subtractOrZero(s.totalChangeCount, s.readChangeCount)) / float64(s.readChangeCount)
	}
	return float64(remainingBytes) / float64(s.position-s.startPosition)
}

// sampleLogs notes pages of the peers' logs, before their lackingCount keys are copied and the cursors move.
func (f *Follower) sampleLogs(pages map[int]pollReply, lackingCount int) {
	for peer, page := range pages {
		f.sampleLog(peer, page)
	}
	if lackingCount > 0 && f.estimateMissedWrites(uint64(lackingCount)) > 0 {
		f.publishBacklog(uint64(lackingCount))
	}
}

func (f *Follower) sampleLog(peer int, reply pollReply) {
	sample := &f.logSamples[peer]
	if !reply.hasMore || reply.isReset {
		*sample = logSample{}
		return
	}
	if sample.endPosition == 0 {
		sample.startPosition = min(f.cursors[peer].Position, reply.next.Position)
		sample.startCopiedCount = f.copier.repairedCount.Load()
		// The disk has accepted writes since it joined, so it has missed none above the present head.
		sample.endPosition = reply.headPosition
	}
	sample.addPage(reply)
}

// estimateMissedWrites uses the log that has been read furthest: the others repeat its changes.
// The sample of a peer that began to answer late may thus cover no copy at all.
func (f *Follower) estimateMissedWrites(pendingCount uint64) uint64 {
	var samples []logSample
	for _, sample := range f.logSamples {
		if sample.position > sample.startPosition {
			samples = append(samples, sample)
		}
	}
	// Once half of the logs are exhausted, they have reported every committed write.
	if 2*len(samples) <= (f.lastSources.voting & f.peers).Count() {
		return 0
	}
	furthest := slices.MinFunc(samples, func(a, b logSample) int { return cmp.Compare(a.computeRemainingRatio(), b.computeRemainingRatio()) })
	copiedCount := f.copier.repairedCount.Load() + pendingCount - furthest.startCopiedCount
	return uint64(float64(copiedCount) * furthest.computeRemainingRatio())
}

// publishBacklog updates the estimate. pendingCount keys of the sampled pages are not copied yet.
func (f *Follower) publishBacklog(pendingCount uint64) {
	backlog := Backlog{CopyCount: pendingCount + f.estimateMissedWrites(pendingCount)}
	if f.comparison.isActive {
		setRecordCount := f.source.ListReports().FindMedian(func(report DiskReport) uint64 { return report.RecordCount })
		// The store's own count lags by a checkpoint.
		localCount := max(f.store.Stats().RecordCount, f.initialRecordCount+f.copier.repairedCount.Load())
		backlog.CopyCount = subtractOrZero(setRecordCount, localCount)
		backlog.CompareCount = subtractOrZero(setRecordCount, f.counters.comparedCount.Load()-f.comparedBeforePass)
	}
	f.counters.goal.Store(&Backlog{
		IsKnown:      true,
		CopyCount:    backlog.CopyCount + f.copier.repairedCount.Load(),
		CompareCount: backlog.CompareCount + f.counters.comparedCount.Load(),
	})
}

func subtractOrZero(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }

// backlogSamples is the part of a Follower that only estimates use.
type backlogSamples struct {
	logSamples         [diskset.MaxDiskCount]logSample
	initialRecordCount uint64
	comparedBeforePass uint64
}
