package wal

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
)

const (
	segmentNameFormat = "%016x" + flash.SegmentSuffix
	// A segment holds 1/targetSegmentCount of the log, within the bounds of Options.SegmentSize.
	targetSegmentCount = 64
	maxSegmentGrowth   = 32
	minGroupCapacity   = 32 << 10
)

// Segment is one log file. Its span includes the entries that wait for fsync.
type Segment struct {
	log.Span
	Path string
	// fileSize is the size to which the file was pre-written, or at which Open found it. It is 0 for a
	// segment that this run has appended to.
	fileSize int64
}

// isPrewritten is meaningful for the segments of this run.
func (s *Segment) isPrewritten() bool { return s.fileSize > 0 }

// group is a sequence of entries that is committed with one write and one fdatasync.
type group struct {
	segment  Segment
	start    uint64
	data     []byte
	openTime time.Time
	// isSealed is set when data is complete. Only the last group can be open.
	isSealed bool
}

// logState is the in-memory description of the log. Log.mutex protects it.
type logState struct {
	// segments is sorted. The last one receives appends, and has no file while it is empty.
	segments []Segment
	size     int64
	// groups holds the bytes from durableEnd on.
	groups     []group
	durableEnd uint64
	spare      spare
	// shortenedSegments has, by their dropped tails, the segments whose files are not truncated yet.
	shortenedSegments map[log.Span]Segment
}

func (s *logState) getActiveSegment() *Segment { return &s.segments[len(s.segments)-1] }

func (s *logState) getEnd() uint64 { return s.getActiveSegment().End }

func (s *logState) getPendingSize() int64 {
	if len(s.groups) == 0 {
		return 0
	}
	return int64(s.getEnd() - s.durableEnd)
}

// findSegment returns the first segment that ends after position, or else the active segment.
func (s *logState) findSegment(position uint64) Segment {
	return s.segments[sort.Search(len(s.segments)-1, func(index int) bool { return s.segments[index].End > position })]
}

// prepareGroup returns the open group of the active segment, with capacity for size more bytes.
func (s *logState) prepareGroup(size int) *group {
	active, last := s.getActiveSegment(), len(s.groups)-1
	if last < 0 || s.groups[last].isSealed {
		s.groups = append(s.groups, group{segment: *active, start: active.End, openTime: time.Now()})
		last++
	}
	open := &s.groups[last]
	if required := len(open.data) + size; required > cap(open.data) {
		grown := append(buffer.Get(max(required, 4*len(open.data), minGroupCapacity))[:0], open.data...)
		buffer.Put(open.data)
		open.data = grown
	}
	return open
}

// FormatSegmentPath returns the path, relative to its disk, of the segment that begins at start.
func FormatSegmentPath(start uint64) string {
	return volume.LogDirectory + "/" + fmt.Sprintf(segmentNameFormat, start)
}

func (l *Log) newSegment(bounds log.Span) Segment {
	return Segment{Span: bounds, Path: l.volume.ResolvePath(FormatSegmentPath(bounds.Start))}
}

// FindSegment returns the first segment that ends after position, or else the active segment.
func (l *Log) FindSegment(position uint64) Segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.findSegment(position)
}

// ListSegments returns the segments in order. The last one is active, and may be empty.
func (l *Log) ListSegments() []Segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.state.segments)
}

// ListSpans returns the segments as they were when the log ended at end.
func (l *Log) ListSpans(end uint64) (spans []log.Span) {
	for _, listed := range l.ListSegments() {
		if listed.Start <= end {
			spans = append(spans, log.Span{Start: listed.Start, End: min(listed.End, end)})
		}
	}
	return spans
}

// DropSegments removes sealed segments from the log, or their tails from the start of an entry on. Their bytes
// remain in the files until RemoveSegmentFiles.
func (l *Log) DropSegments(obsolete []log.Span) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.segments = slices.DeleteFunc(l.state.segments, func(candidate Segment) bool { return slices.Contains(obsolete, candidate.Span) })
	for _, dropped := range obsolete {
		l.state.size -= dropped.Size()
		if index := slices.IndexFunc(l.state.segments, func(kept Segment) bool { return kept.Contains(dropped.Start) }); index >= 0 {
			l.state.segments[index].End = dropped.Start
			l.state.segments[index].fileSize = 0
			l.state.shortenedSegments[dropped] = l.state.segments[index]
			l.droppedTailCount.Add(1)
		}
	}
}

// RemoveSegmentFiles deletes the files of dropped segments, and truncates those of dropped tails. An error has taken the disk offline.
func (l *Log) RemoveSegmentFiles(obsolete []log.Span) error {
	for _, dropped := range obsolete {
		var err error
		if shortened, isTail := l.takeShortenedSegment(dropped); isTail {
			err = l.trimSegment(shortened)
		} else {
			err = l.device.RemoveFile(l.newSegment(dropped).Path)
		}
		if err != nil {
			return err
		}
		l.device.ReclaimedBytes.Add(uint64(dropped.Size()))
	}
	return nil
}

// takeShortenedSegment returns the segment whose tail was dropped, unless dropped was a whole segment.
func (l *Log) takeShortenedSegment(dropped log.Span) (shortened Segment, isTail bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shortened, isTail = l.state.shortenedSegments[dropped]
	delete(l.state.shortenedSegments, dropped)
	return shortened, isTail
}
