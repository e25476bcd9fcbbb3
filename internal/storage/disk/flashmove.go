package disk

import "errors"

// listFlashSegmentsLocked returns the segments on flash, oldest first.
func (s *Store) listFlashSegmentsLocked() (segments []segment) {
	for _, candidate := range s.log.segments {
		if s.flash.Contains(candidate.path) {
			segments = append(segments, candidate)
		}
	}
	return segments
}

// listMovableSegments returns the sealed segments on flash that the latest checkpoint covers. A damaged
// one is left to compaction.
func (s *Store) listMovableSegments() (movable []segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.listFlashSegmentsLocked() {
		isSealed := candidate.Start < s.log.getActiveSegment().Start
		if isSealed && candidate.End <= s.summary.position && s.damage.findSegment(candidate.Start) == nil {
			movable = append(movable, candidate)
		}
	}
	return movable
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

func (s *Store) moveSegmentToDisk(movable segment) error {
	defer s.device.Handles.Evict(movable.path)
	storedPath, err := s.encryption.FindStoredPath(movable.path)
	if err != nil {
		return err
	}
	err = s.flash.MoveSegment(s.device, storedPath, movable.Size())
	switch {
	case errors.Is(err, ErrCorrupt):
		s.reportDamagedSegment(movable.Start)
		return nil
	case isOutOfSpace(err):
		return nil // the segment stays readable on flash
	default:
		return err
	}
}
