package tablestore

import (
	"errors"
	"slices"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/wal"
)

// listMovableSegments returns the sealed segments on flash that the latest checkpoint covers. A damaged
// one is left to compaction.
func (s *Store) listMovableSegments() []wal.Segment {
	sealed := s.log.ListSealedFlashSegments()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(sealed, func(candidate wal.Segment) bool {
		return candidate.End > s.summary.position || s.damage.findSegment(candidate.Start) != nil
	})
}

// moveSegmentsToDisk runs on the compaction goroutine, so no segment is deleted meanwhile.
func (s *Store) moveSegmentsToDisk() error {
	for _, movable := range s.listMovableSegments() {
		if err := s.device.RunCritical("move segment from flash", func() error { return s.moveSegmentToDisk(movable) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) moveSegmentToDisk(movable wal.Segment) error {
	if !s.volume.HasSpaceForMove(movable.Size()) {
		return nil
	}
	err := s.volume.MoveSegmentToDisk(movable.Path, movable.Size())
	switch {
	case errors.Is(err, errcode.ShardCorrupt):
		s.reportDamagedSegment(movable.Start)
		return nil
	case device.IsOutOfSpace(err):
		return nil // the segment stays readable on flash
	default:
		return err
	}
}
