package tablestore

import (
	"context"
	"errors"

	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// compactTail frees the end of one of the segments in oversized, for whose whole copy there is no space.
// Their size dates from a larger reserve. The freed space enlarges the next tail.
func (c *compactor) compactTail(oversized []segmentUsage) error {
	if len(oversized) == 0 {
		return nil
	}
	s := c.store
	s.measureSpace()
	// The rest is for index rows, and for the deletions that continue meanwhile. If those take more, the
	// copies that were made are garbage in the next tail.
	maxSize := s.volume.GetAvailableLogSpace(volume.Compaction) * 3 / 4
	canDropRows := s.hasIndexCompactionSpace()
	for _, usage := range oversized {
		if maxSize < minGarbageLimit || usage.Size() <= maxSize {
			return nil
		}
		bounds := s.log.SealForCompaction(usage.Start)
		tail, gain, err := c.measureTail(log.Span{Start: bounds.End - uint64(maxSize), End: bounds.End})
		if err != nil {
			return err
		}
		// While the index can drop obsolete rows, a tail without garbage costs nothing, and exposes the garbage before it.
		if gain >= minGarbageLimit || canDropRows && tail.Size() >= minGarbageLimit {
			return c.compactSegments([]log.Span{tail})
		}
	}
	return nil
}

func (s *Store) hasIndexCompactionSpace() bool {
	s.mutex.Lock()
	requiredBytes := min(s.indexTableBytes, volume.MaxIndexCompactionBytes)
	s.mutex.Unlock()
	return s.volume.GetIndexSpace().GetTemporaryRoom() >= requiredBytes && !s.index.LacksCompactionSpace()
}

// measureTail returns the part of window from its first valid entry on, and the bytes that its compaction would free.
func (c *compactor) measureTail(window log.Span) (tail log.Span, gain int64, err error) {
	s := c.store
	tail = log.Span{Start: window.End, End: window.End}
	var lookupErr error
	scanErr := s.log.NewReader(context.Background(), scheduler.Maintenance).Scan(window, func(e *log.Entry) bool {
		if !e.Kind.IsValid() {
			return true // The window starts within an entry.
		}
		tail.Start = min(tail.Start, e.Location.Position)
		isRetained := e.Kind == log.KindRemove
		if e.Kind.HasRecord() {
			records, err := s.getRecords(e.Table, e.Key)
			index, found := findRevision(records, e.Revision)
			isRetained, lookupErr = found && records[index].Location.Position == e.Location.Position, err
		}
		if isRetained {
			gain -= int64(len(e.Key)+len(e.Header)) + indexRowOverhead
		} else {
			gain += int64(e.Location.Size)
		}
		return lookupErr == nil
	})
	return tail, gain, errors.Join(scanErr, lookupErr)
}
