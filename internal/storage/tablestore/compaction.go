package tablestore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
	"skerry/internal/storage/wal"
)

const (
	// maxCompactedSegments bounds the segments that share one checkpoint.
	maxCompactedSegments = 32
	// relocationSyncSize bounds the bytes that compaction adds to a client's commit group.
	relocationSyncSize = 1 << 20
	// minGarbageLimit exceeds the padding of compaction's own groups, which must not start another.
	minGarbageLimit  = 2 * pagecache.BlockSize
	maxCachedLookups = 16 << 10
	// These bound the entries that compaction holds in memory to sort them.
	maxRelocationBatchSize  = 16 << 20
	maxRelocationBatchCount = 64 << 10
	// A log with less than minLogBytesPerRecord is not compacted while the disk has space. The marks and padding of tiny records
	// are a large share of it, but the copies and their index rows would write several times the bytes that they free.
	minLogBytesPerRecord = 768
	// incompleteLogDelay lets the repairs or the catch-up of a disk precede the rewrite of its incomplete log.
	incompleteLogDelay = time.Minute
)

// compactor reclaims log space. It copies to the end of the log whatever a replay of the remaining
// segments needs to reproduce the index, and then has the segment deleted.
type compactor struct {
	store *Store
	// lastActiveTime is when the change log, then at lastActiveHead, last advanced significantly.
	lastActiveTime time.Time
	lastActiveHead uint64
	unsyncedSize   int
	// prefetchedSpans contain the entries for which Store.prefetchRows last ran.
	prefetchedSpans []log.Span
	// nextRecompressionTime paces recompressIndex.
	nextRecompressionTime time.Time
}

func (s *Store) runCompactor() {
	c := compactor{store: s, lastActiveHead: s.Head().Position}
	for {
		select {
		case <-s.device.Stopped:
			return
		case request := <-s.erasureRequests:
			request.result <- c.eraseSegment(request.segmentStart)
			continue
		case <-s.compactionSignal:
		}
		if s.device.LacksDescriptors.Load() {
			continue // sealing the active segment would stop commits
		}
		if err := c.runRound(); err != nil && s.device.GetError() == nil {
			s.volume.Logger.Warn("log compaction failed", "error", err)
		}
	}
}

// runRound reclaims some space. Its checkpoint starts another round.
func (c *compactor) runRound() error {
	s := c.store
	s.measureIndex()
	if s.volume.IsLogSpaceLow() {
		s.measureSpace()
	}
	previousReclaimedBytes := s.device.ReclaimedBytes.Load()
	// The index comes first, because each copied entry adds a row to it.
	isIndexCompacted, indexErr := s.compactIndex()
	// Reclaiming space precedes repairs, because a damaged segment may have no garbage.
	selected, oversized := c.selectSegments()
	reclaimErr := errors.Join(c.compactSegments(selected), c.compactTail(oversized))
	replaceErr := c.replaceDamagedSegments()
	rewriteErr := c.compactSegments(s.selectIncompleteSegment())
	moveErr := s.moveSegmentsToDisk()
	if s.volume.IsLogSpaceLow() {
		s.measureSpace()
		if !isIndexCompacted && s.device.ReclaimedBytes.Load() == previousReclaimedBytes && !s.hasUnexaminedLog() {
			if s.needsIndexRebuild() {
				s.index.ReportDamage(ErrIndexLacksSpace)
			}
			s.volume.Space.ShrinkReserve()
			s.volume.FlashSpace.ShrinkReserve()
		}
	}
	return errors.Join(indexErr, reclaimErr, replaceErr, rewriteErr, moveErr, c.recompressIndex())
}

// recompressIndex takes at most a fifth of the compactor's time, and none while its copies could lack space.
func (c *compactor) recompressIndex() error {
	const pauseFactor = 4
	s, startTime := c.store, time.Now()
	if startTime.Before(c.nextRecompressionTime) || s.volume.GetIndexSpace().IsLow() {
		return nil
	}
	err := s.index.RecompressTables()
	c.nextRecompressionTime = time.Now().Add(pauseFactor * time.Since(startTime))
	return err
}

// hasUnexaminedLog reports whether the next checkpoint may reveal a significant part of the reserve as garbage.
func (s *Store) hasUnexaminedLog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(s.log.GetEnd()-s.summary.position) > s.volume.GetLogReserve()/16
}

func (s *Store) computeActiveGarbageLimit(retainedBytes, recordCount int64) int64 {
	return max(retainedBytes/4, recordCount*minLogBytesPerRecord-retainedBytes) + 4*s.options.SegmentSize
}

// computeGarbageLimit returns the garbage, in bytes, above which compaction starts. It is higher
// under writes, because a segment that waits has fewer live entries to copy.
func (c *compactor) computeGarbageLimit(retainedBytes, recordCount int64) int64 {
	s, segmentSize := c.store, c.store.options.SegmentSize
	if head := s.Head().Position; int64(head-c.lastActiveHead) > segmentSize/8 {
		c.lastActiveHead = head
		c.lastActiveTime = time.Now()
	}
	switch {
	case s.volume.Space.IsLow():
		return retainedBytes/50 + segmentSize/32
	case time.Since(c.lastActiveTime) < s.options.CheckpointInterval:
		return s.computeActiveGarbageLimit(retainedBytes, recordCount)
	default:
		return max(retainedBytes/10, recordCount*minLogBytesPerRecord-retainedBytes) + segmentSize/8
	}
}

// listCandidatesLocked returns the usage of the segments that compaction can free.
func (s *Store) listCandidatesLocked() (candidates []segmentUsage) {
	for _, usage := range s.summary.usage {
		// The usage of a segment that has grown significantly since the checkpoint is unknown.
		current := s.log.FindSegment(usage.Start)
		isUsageKnown := current.Start == usage.Start && current.Size() <= usage.Size()+usage.Size()/8
		damaged := s.damage.findSegment(usage.Start)
		if usage.Size() > 0 && isUsageKnown && (damaged == nil || damaged.waitsForSpace) {
			usage.setEnd(min(usage.End, current.End))
			candidates = append(candidates, usage)
		}
	}
	return candidates
}

// selectSegments returns the segments with the highest share of garbage, and apart from them those whose copies would not fit.
func (c *compactor) selectSegments() (selected []log.Span, oversized []segmentUsage) {
	s := c.store
	s.mutex.Lock()
	candidates := s.listCandidatesLocked()
	firstDamagedStart := s.damage.findFirstStart()
	indexBytes, recordCount := s.indexTableBytes, s.summary.recordCount
	s.mutex.Unlock()

	isLow := s.volume.Space.IsLow()
	computeReclaimableBytes := func(usage segmentUsage) int64 {
		if !isLow {
			return usage.getGarbageBytes()
		}
		// The padding of the copies can exceed the limit of a full disk, and must not start another round.
		groupCount := (usage.getRetainedBytes() + relocationSyncSize - 1) / relocationSyncSize
		return max(0, usage.getGarbageBytes()-groupCount*minGarbageLimit)
	}
	var retainedBytes, garbageBytes, removalBytes int64
	for _, usage := range candidates {
		retainedBytes += usage.getRetainedBytes()
		garbageBytes += computeReclaimableBytes(usage)
		// A damaged segment may be kept indefinitely, and all later removals with it.
		if usage.Start < firstDamagedStart {
			removalBytes += usage.removalBytes
		}
	}
	limit := max(c.computeGarbageLimit(retainedBytes, recordCount), minGarbageLimit)
	removalLimit := limit
	if s.volume.Space.IsCritical() {
		// The usual share of a large log exceeds the whole reserve.
		limit = min(limit, s.volume.Space.GetHeldReserve()/16)
	}
	// Only the oldest segment can drop its removals, so an excess of them selects in log order.
	inLogOrder := garbageBytes <= limit
	if inLogOrder && removalBytes <= removalLimit {
		return nil, nil
	}
	if !inLogOrder {
		slices.SortStableFunc(candidates, func(a, b segmentUsage) int {
			return cmp.Compare(b.getGarbageBytes()*a.Size(), a.getGarbageBytes()*b.Size())
		})
	}
	availableBytes := s.volume.GetAvailableLogSpace(volume.Compaction)
	// The copies of a round must not take the space of deletions.
	budget := min(availableBytes, max(s.volume.GetLogReserve()/8, s.volume.GetAvailableLogSpace(volume.NewData)/2))
	rowBytesPerByte := min(1, float64(indexBytes)/float64(retainedBytes+1))
	var requiredBytes int64
	for _, usage := range candidates {
		if !inLogOrder && computeReclaimableBytes(usage) == 0 {
			continue
		}
		rowBytes := int64(float64(usage.getRetainedBytes()) * rowBytesPerByte)
		if !inLogOrder && usage.getGarbageBytes() < rowBytes && s.index.LacksCompactionSpace() {
			break // The index would grow by more than the log shrinks.
		}
		if !inLogOrder && usage.getRetainedBytes() > 0 && usage.getRetainedBytes()+rowBytes > availableBytes {
			if len(oversized) < maxCompactedSegments {
				oversized = append(oversized, usage)
			}
			continue
		}
		requiredBytes += usage.getRetainedBytes() + rowBytes
		hasSpace := requiredBytes <= budget || len(selected) == 0 && requiredBytes <= availableBytes
		if !hasSpace && usage.getRetainedBytes() > 0 {
			break
		}
		selected = append(selected, usage.Span)
		garbageBytes -= computeReclaimableBytes(usage)
		if len(selected) == maxCompactedSegments || !inLogOrder && garbageBytes <= limit*3/4 {
			break
		}
	}
	return selected, oversized
}

// replaceDamagedSegments compacts the damaged segments that are due. With little space it lists their lost shards, and
// copies only what leaves the reserve of rewrites.
func (c *compactor) replaceDamagedSegments() error {
	s := c.store
	var selected []log.Span
	availableBytes := s.volume.GetAvailableLogSpace(volume.Rewrite)
	for _, due := range s.listDamagedSegments() {
		if requiredBytes := 2 * s.estimateRetainedBytes(due); requiredBytes <= max(0, availableBytes) {
			availableBytes -= requiredBytes // The index rows of the copies are at most as large again.
			selected = append(selected, due)
			continue
		}
		switch err := s.reportLostShards(due); {
		case errors.Is(err, errcode.ShardCorrupt):
			s.keepDamagedSegment(due, err)
		case err != nil:
			return err
		default:
			s.postponeCompaction(due.Start, true)
		}
	}
	return c.compactSegments(selected)
}

// selectIncompleteSegment returns the oldest segment while the log does not reproduce the index. Until all
// segments of that time are rewritten, a rebuild of the index would delete the values of SetRetainedState.
func (s *Store) selectIncompleteSegment() []log.Span {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldest := s.log.FindSegment(0)
	isDue := s.history.logIncomplete && oldest.Start < s.incompleteLogEnd && time.Since(s.incompleteLogTime) >= incompleteLogDelay
	if !isDue || s.damage.findSegment(oldest.Start) != nil || s.volume.GetAvailableLogSpace(volume.NewData) < 2*oldest.Size() {
		return nil
	}
	return []log.Span{oldest.Span}
}

// estimateRetainedBytes returns the bytes that compaction would copy from bounds, a whole segment.
func (s *Store) estimateRetainedBytes(bounds log.Span) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if usage := s.summary.findUsage(bounds.Start); usage != nil {
		return usage.getRetainedBytes() + max(0, bounds.Size()-usage.Size())
	}
	return bounds.Size()
}

// compactSegments frees selected, each of which is a segment or the tail of a sealed one.
func (c *compactor) compactSegments(selected []log.Span) error {
	s := c.store
	var obsolete []log.Span
	var err error
	defer func() {
		if c.prefetchedSpans != nil {
			s.setPrefetchedRows(nil)
			c.prefetchedSpans = nil
		}
	}()
	for index, bounds := range selected {
		job := c.beginCompaction(bounds.Start, obsolete)
		job.laterSources = selected[index+1:]
		err = job.copyEntries()
		if errors.Is(err, errcode.ShardCorrupt) {
			s.keepDamagedSegment(bounds, err)
			err = nil
			continue
		}
		if err != nil {
			break
		}
		obsolete = append(obsolete, job.source)
	}
	if len(obsolete) == 0 {
		return err
	}
	return errors.Join(err, s.requestCheckpoint(checkpointRequest{obsolete: obsolete}))
}

// keepDamagedSegment postpones the compaction of the segment that contains bounds.
func (s *Store) keepDamagedSegment(bounds log.Span, cause error) {
	start := s.log.FindSegment(bounds.Start).Start
	s.volume.Logger.Warn("a damaged log segment is kept until its shards are repaired", "position", start, "cause", cause)
	s.postponeCompaction(start, false)
}

// beginCompaction has the segment that contains start as its source, from start on. It seals that segment if necessary.
func (c *compactor) beginCompaction(start uint64, obsolete []log.Span) segmentCompaction {
	source := log.Span{Start: start, End: c.store.log.SealForCompaction(start).End}
	hasOlderSegment := slices.ContainsFunc(c.store.log.ListSegments(), func(other wal.Segment) bool {
		return other.Start < start && !slices.Contains(obsolete, other.Span)
	})
	return segmentCompaction{compactor: c, source: source, isOldest: !hasOlderSegment, lookups: map[string][]revisioned.Record{}}
}

// limitUnsyncedSize waits for fsync after every relocationSyncSize bytes.
func (c *compactor) limitUnsyncedSize(appended revisioned.Location) error {
	c.unsyncedSize += int(appended.Size)
	if c.unsyncedSize < relocationSyncSize {
		return nil
	}
	c.unsyncedSize = 0
	return c.store.log.Sync(context.Background())
}
