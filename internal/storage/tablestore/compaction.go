package tablestore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/versioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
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
)

// compactor reclaims log space. It copies to the end of the log whatever a replay of the remaining
// segments needs to reproduce the index, and then has the segment deleted.
type compactor struct {
	store *Store
	// lastActiveTime is when the change log, then at lastActiveHead, last advanced significantly.
	lastActiveTime time.Time
	lastActiveHead uint64
	unsyncedSize   int
}

func (s *Store) runCompactor() {
	c := compactor{store: s, lastActiveHead: s.Head().Position}
	for {
		select {
		case <-s.device.Stopped:
			return
		case <-s.compactionSignal:
		}
		if s.device.LacksDescriptors.Load() {
			continue // sealing the active segment would stop commits
		}
		// Reclaiming space comes first, because a damaged segment may have no garbage.
		reclaimErr := c.compactSegments(c.selectSegments())
		replaceErr := c.compactSegments(s.listDamagedSegments())
		if err := errors.Join(reclaimErr, replaceErr, s.moveSegmentsToDisk()); err != nil && s.device.GetError() == nil {
			s.volume.Logger.Warn("log compaction failed", "error", err)
		}
	}
}

// computeGarbageLimit returns the garbage, in bytes, above which compaction starts. It is higher
// under writes, because a segment that waits has fewer live entries to copy.
func (c *compactor) computeGarbageLimit(retainedBytes int64) int64 {
	s, segmentSize := c.store, c.store.options.SegmentSize
	if head := s.Head().Position; int64(head-c.lastActiveHead) > segmentSize/8 {
		c.lastActiveHead = head
		c.lastActiveTime = time.Now()
	}
	switch {
	case s.volume.Space.IsLow():
		return retainedBytes/50 + segmentSize/32
	case time.Since(c.lastActiveTime) < s.options.CheckpointInterval:
		return retainedBytes/4 + 4*segmentSize
	default:
		return retainedBytes/10 + segmentSize/8
	}
}

// selectSegments returns the segments with the highest share of garbage.
func (c *compactor) selectSegments() []log.Span {
	s := c.store
	s.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(s.summary.usage), func(usage segmentUsage) bool {
		// The usage of a segment that has grown significantly since the checkpoint is unknown.
		current := s.log.FindSegment(usage.Start)
		isUsageKnown := current.Start == usage.Start && current.Size() <= usage.Size()+usage.Size()/8
		return usage.Size() == 0 || !isUsageKnown || s.damage.findSegment(usage.Start) != nil
	})
	s.mutex.Unlock()

	var retainedBytes, garbageBytes, removalBytes int64
	for _, usage := range candidates {
		retainedBytes += usage.getRetainedBytes()
		garbageBytes += usage.getGarbageBytes()
		removalBytes += usage.removalBytes
	}
	limit := max(c.computeGarbageLimit(retainedBytes), minGarbageLimit)
	// Only the oldest segment can drop its removals, so an excess of them selects in log order.
	inLogOrder := garbageBytes <= limit
	if inLogOrder && removalBytes <= limit {
		return nil
	}
	if !inLogOrder {
		slices.SortStableFunc(candidates, func(a, b segmentUsage) int {
			return cmp.Compare(b.getGarbageBytes()*a.Size(), a.getGarbageBytes()*b.Size())
		})
	}
	var selected []log.Span
	budget := min(s.volume.Space.GetAvailable(true), max(s.volume.Space.GetReserve()/4, s.volume.Space.GetAvailable(false)/2))
	for _, usage := range candidates[:min(len(candidates), maxCompactedSegments)] {
		budget -= usage.getRetainedBytes()
		if budget < 0 && usage.getRetainedBytes() > 0 {
			break
		}
		selected = append(selected, usage.Span)
		garbageBytes -= usage.getGarbageBytes()
		if !inLogOrder && garbageBytes <= limit*3/4 {
			break
		}
	}
	return selected
}

func (c *compactor) compactSegments(selected []log.Span) error {
	s := c.store
	var obsolete []log.Span
	var err error
	for _, bounds := range selected {
		job := c.beginCompaction(bounds.Start, obsolete)
		err = job.copyEntries()
		if errors.Is(err, errcode.ShardCorrupt) {
			s.volume.Logger.Warn("a damaged log segment is kept until its shards are repaired", "position", bounds.Start, "cause", err)
			s.postponeCompaction(bounds.Start)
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

// beginCompaction seals the segment at start, unless it is sealed already.
func (c *compactor) beginCompaction(start uint64, obsolete []log.Span) segmentCompaction {
	source := c.store.log.SealForCompaction(start)
	hasOlderSegment := slices.ContainsFunc(c.store.log.ListSegments(), func(other wal.Segment) bool {
		return other.Start < start && !slices.Contains(obsolete, other.Span)
	})
	return segmentCompaction{compactor: c, source: source, isOldest: !hasOlderSegment, lookups: map[string][]versioned.Record{}}
}

// limitUnsyncedSize waits for fsync after every relocationSyncSize bytes.
func (c *compactor) limitUnsyncedSize(appended versioned.Location) error {
	c.unsyncedSize += int(appended.Size)
	if c.unsyncedSize < relocationSyncSize {
		return nil
	}
	c.unsyncedSize = 0
	return c.store.log.Sync(context.Background())
}
