package disk

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/log"
)

const (
	segmentNameFormat = "%016x" + flash.SegmentSuffix
	// A segment holds 1/targetSegmentCount of the log, within the bounds of Options.SegmentSize.
	targetSegmentCount = 64
	maxSegmentGrowth   = 32
	minGroupCapacity   = 32 << 10
)

// segment is one log file. Its span includes the entries that wait for fsync.
type segment struct {
	log.Span
	path string
	// fileSize is the size to which the file was pre-written, or at which Open found it. It is 0 for a
	// segment that this run has appended to.
	fileSize int64
}

// isPrewritten is meaningful for the segments of this run.
func (s *segment) isPrewritten() bool { return s.fileSize > 0 }

// group is a sequence of entries that is committed with one write and one fdatasync.
type group struct {
	segment  segment
	start    uint64
	data     []byte
	openTime time.Time
	// isSealed is set when data is complete. Only the last group can be open.
	isSealed bool
}

// logState is the in-memory description of the log. Store.mutex protects it.
type logState struct {
	// segments is sorted. The last one receives appends, and has no file while it is empty.
	segments []segment
	size     int64
	// groups holds the bytes from durableEnd on.
	groups     []group
	durableEnd uint64
	spare      spare
}

func (l *logState) getActiveSegment() *segment { return &l.segments[len(l.segments)-1] }

func (l *logState) getEnd() uint64 { return l.getActiveSegment().End }

func (l *logState) getPendingSize() int64 {
	if len(l.groups) == 0 {
		return 0
	}
	return int64(l.getEnd() - l.durableEnd)
}

// findSegment returns the first segment that ends after position, or else the active segment.
func (l *logState) findSegment(position uint64) segment {
	return l.segments[sort.Search(len(l.segments)-1, func(index int) bool { return l.segments[index].End > position })]
}

// listSpans returns the segments as they were when the log ended at end.
func (l *logState) listSpans(end uint64) []log.Span {
	spans := make([]log.Span, 0, len(l.segments))
	for _, listed := range l.segments {
		if listed.Start <= end {
			spans = append(spans, log.Span{Start: listed.Start, End: min(listed.End, end)})
		}
	}
	return spans
}

// prepareGroup returns the open group of the active segment, with capacity for size more bytes.
func (l *logState) prepareGroup(size int) *group {
	active, last := l.getActiveSegment(), len(l.groups)-1
	if last < 0 || l.groups[last].isSealed {
		l.groups = append(l.groups, group{segment: *active, start: active.End, openTime: time.Now()})
		last++
	}
	open := &l.groups[last]
	if required := len(open.data) + size; required > cap(open.data) {
		grown := append(buffer.Get(max(required, 4*len(open.data), minGroupCapacity))[:0], open.data...)
		buffer.Put(open.data)
		open.data = grown
	}
	return open
}

func (s *Store) newSegment(bounds log.Span) segment {
	return segment{Span: bounds, path: s.resolvePath(logDirectory + "/" + fmt.Sprintf(segmentNameFormat, bounds.Start))}
}

// sealSegmentLocked starts a new active segment, unless the current one is empty.
func (s *Store) sealSegmentLocked() {
	s.sealGroupLocked()
	if active := s.log.getActiveSegment(); active.Size() > 0 {
		s.log.segments = append(s.log.segments, s.newSegment(log.Span{Start: active.End, End: active.End}))
	}
}

// sealGroupLocked completes the open group, if any. The next group starts in a new block, because a
// power loss can destroy the whole sector that is being written, on every disk at once.
func (s *Store) sealGroupLocked() {
	last := len(s.log.groups) - 1
	if last < 0 || s.log.groups[last].isSealed {
		return
	}
	padding := log.NewPaddingEntry(s.log.getActiveSegment().Size(), s.FormatVersion())
	s.encodeEntryLocked(&padding)
	s.space.free.Add(-int64(padding.Location.Size))
	s.flashSpace.free.Add(-int64(padding.Location.Size))
	s.log.groups[last].isSealed = true
}

// bufferEntryLocked adds e to the open group and sets e.location.
func (s *Store) bufferEntryLocked(e *log.Entry) {
	// Without a descriptor for the next segment, commits can continue only in this one.
	if !s.hasRoomLocked(e) && !s.device.LacksDescriptors.Load() {
		s.sealSegmentLocked()
	}
	s.assignSpareLocked()
	s.encodeEntryLocked(e)
}

// hasRoomLocked reports whether e belongs in the active segment.
func (s *Store) hasRoomLocked(e *log.Entry) bool {
	active := s.log.getActiveSegment()
	if active.isPrewritten() {
		return active.Size()+int64(e.GetMaxSize())+log.MinEntrySize <= active.fileSize
	}
	return active.Size() < s.computeSegmentSizeLocked() && s.log.spare.state != spareReady
}

func (s *Store) encodeEntryLocked(e *log.Entry) {
	open := s.log.prepareGroup(e.GetMaxSize())
	active := s.log.getActiveSegment()
	e.StartsGroup = len(open.data) == 0
	open.data = log.AppendEntry(open.data, e, active.End, s.label.salt)
	active.End = e.Location.GetEnd()
	s.log.size += int64(e.Location.Size)
}

func (s *Store) computeSegmentSizeLocked() int64 {
	minSize := s.options.SegmentSize
	size := min(max(s.log.size/targetSegmentCount, minSize), maxSegmentGrowth*minSize)
	// The reserve must hold a copy of any segment, so that a full disk can compact it.
	return min(size, s.space.reserve.Load()/8, s.flashSpace.reserve.Load()/8)
}

// readLog fills b from one segment. It returns ErrNotFound if compaction has deleted it.
func (s *Store) readLog(ctx context.Context, b []byte, position uint64, priority Priority) error {
	err := s.readLogWith(b, position, func(path string, b []byte, offset int64) error {
		return s.device.ReadFileAt(ctx, path, b, offset, priority)
	})
	if errors.Is(err, ErrCorrupt) {
		s.reportDamagedSegment(position)
	}
	return err
}

// readLogWith fills b from the pending groups, and calls readFile for its durable part.
func (s *Store) readLogWith(b []byte, position uint64, readFile func(path string, b []byte, offset int64) error) error {
	end := position + uint64(len(b))
	s.mutex.Lock()
	source := s.log.findSegment(position)
	durableEnd := min(end, s.log.durableEnd)
	for index := range s.log.groups {
		pending := &s.log.groups[index]
		if start := max(position, pending.start); start < min(end, pending.start+uint64(len(pending.data))) {
			copy(b[start-position:], pending.data[start-pending.start:])
		}
	}
	s.mutex.Unlock()
	if position < source.Start || end > source.End {
		return ErrNotFound
	}
	if durableEnd <= position {
		return s.Err()
	}
	err := readFile(source.path, b[:durableEnd-position], int64(position-source.Start))
	if errors.Is(err, ErrNotFound) && s.findSegment(position).Contains(position) {
		return s.device.Stop(fmt.Errorf("segment path=%q is missing: %w", source.path, ErrDamaged))
	}
	return err
}

func (s *Store) findSegment(position uint64) segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.findSegment(position)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// openRecentSegments preloads the newest segments of earlier runs. It requires that no other
// goroutine uses the Store.
func (s *Store) openRecentSegments() {
	const maxCount = 64 // each may cost a seek
	sealed := s.log.segments[:len(s.log.segments)-1]
	for _, recent := range sealed[max(0, len(sealed)-maxCount):] {
		s.device.Handles.Preload(recent.path)
	}
}

func (s *Store) newLogReader(ctx context.Context, priority Priority) log.Reader {
	return log.Reader{
		Salt: s.label.salt,
		Read: func(b []byte, position uint64) error { return s.readLogAroundBadBlocks(ctx, b, position, priority) },
	}
}
