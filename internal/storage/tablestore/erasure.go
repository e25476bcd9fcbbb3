package tablestore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// DirtySegment is a segment of the log that holds shards of deleted or replaced revisions or extents.
type DirtySegment struct {
	log.Span
	// DeadSince is when the segment got its first such shard. If IsAgeUnknown, it is when the Store noticed them.
	DeadSince    time.Time
	IsAgeUnknown bool
}

// ListDirtySegments returns, in log order, the dirty segments as of the latest checkpoint. It does no I/O.
func (s *Store) ListDirtySegments() (segments []DirtySegment) {
	s.mutex.Lock()
	usages := s.summary.usage
	s.mutex.Unlock()
	for index := range usages {
		// The summary lists a compacted segment until the next checkpoint.
		if usage := &usages[index]; usage.dead.size > 0 && s.hasSegment(usage.Start) {
			segments = append(segments, DirtySegment{Span: usage.Span, DeadSince: time.Unix(usage.dead.since, 0), IsAgeUnknown: usage.dead.isSinceUnknown})
		}
	}
	return segments
}

func (s *Store) hasSegment(start uint64) bool { return s.log.FindSegment(start).Start == start }

// ShardSelector selects entries by their key, or for an extent by its record.
type ShardSelector func(t log.Table, key string, record revisioned.Record) bool

// MayHoldDeadShard reads bounds, the Span of a DirtySegment. It returns false if each shard that isSelected is live.
func (s *Store) MayHoldDeadShard(ctx context.Context, bounds log.Span, isSelected ShardSelector) (mayHold bool, err error) {
	var lookupErr error
	scanErr := s.log.NewReader(ctx, scheduler.Maintenance).Scan(bounds, func(e *log.Entry) bool {
		switch {
		case !e.Kind.IsValid():
			mayHold = true
		case e.Kind.HasRecord() && measureShard(e.Table, &e.Record) > 0 && isSelected(e.Table, e.Key, e.Record):
			var records []revisioned.Record
			records, lookupErr = s.getRecords(e.Table, e.Key)
			index, found := findRevision(records, e.Revision)
			mayHold = !found || records[index].Location.Position != e.Location.Position
		}
		return !mayHold && lookupErr == nil
	})
	if errors.Is(scanErr, errcode.ShardNotFound) {
		return true, nil // Compaction has dropped the segment or its tail meanwhile.
	}
	return mayHold, errors.Join(scanErr, lookupErr)
}

type erasureRequest struct {
	segmentStart uint64
	result       chan error
}

// EraseSegment compacts the segment at start, however little garbage it has. After nil, its file is deleted.
func (s *Store) EraseSegment(ctx context.Context, start uint64) error {
	request := erasureRequest{segmentStart: start, result: make(chan error, 1)}
	for requests := s.erasureRequests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.result:
			return err
		case <-s.device.Stopped:
			return s.device.GetError()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// eraseSegment leaves the reserve to the compactions that free space.
func (c *compactor) eraseSegment(start uint64) error {
	s := c.store
	if !s.hasSegment(start) {
		return nil
	}
	bounds := s.log.FindSegment(start).Span
	s.measureSpace()
	requiredBytes := 2 * s.estimateRetainedBytes(bounds) // The index rows of the copies are at most as large again.
	switch availableBytes := s.volume.GetAvailableLogSpace(volume.Rewrite); {
	case s.device.LacksDescriptors.Load():
		return errors.New("the server lacks file descriptors for a new log segment")
	case requiredBytes > max(0, availableBytes):
		return fmt.Errorf("log segment at position=%d: requiredBytes=%d, availableBytes=%d: %w", start, requiredBytes, availableBytes, errcode.DiskFull)
	}
	if err := c.compactSegments([]log.Span{bounds}); err != nil || !s.hasSegment(start) {
		return err
	}
	return fmt.Errorf("log segment at position=%d is kept until its damaged shards are repaired: %w", start, errcode.ShardCorrupt)
}
