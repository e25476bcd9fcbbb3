package wal

import (
	"slices"

	"skerry/internal/storage/volume"
)

// MeasureBacklog returns the bytes that will still take space from a filesystem.
func (l *Log) MeasureBacklog() volume.LogBacklog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	backlog := volume.LogBacklog{PendingBytes: l.state.getPendingSize()}
	for _, candidate := range l.state.segments {
		if l.volume.IsOnFlash(candidate.Path) {
			backlog.FlashBytes += candidate.Size()
		}
	}
	return backlog
}

// ListSealedFlashSegments returns the segments on flash, except for the active one, oldest first.
func (l *Log) ListSealedFlashSegments() []Segment {
	segments := l.ListSegments()
	return slices.DeleteFunc(segments[:len(segments)-1], func(sealed Segment) bool { return !l.volume.IsOnFlash(sealed.Path) })
}
