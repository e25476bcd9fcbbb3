package wal

import (
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
)

// Append adds e to the log and sets e.Location. It does no I/O. The entry shares a later commit, which
// RequestCommit brings forward. Unless Append returns an error, done (optional) runs once on another
// goroutine, after that commit or after the disk has failed. It must not block.
func (l *Log) Append(e *log.Entry, done func(error)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Under the mutex, this check ensures that failWaiters misses no callback.
	if err := l.device.GetError(); err != nil {
		return err
	}
	l.bufferEntryLocked(e)
	if done != nil {
		l.waiters = append(l.waiters, waiter{position: e.Location.GetEnd(), done: done})
	}
	l.scheduleLazyCommitLocked()
	return nil
}

// SealGroup completes the open group, and returns the end of the log. Only an Append changes that end.
func (l *Log) SealGroup() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealGroupLocked()
	return l.state.getEnd()
}

// SealSegment makes the next entry start a new segment.
func (l *Log) SealSegment() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealSegmentLocked()
}

// SealForCompaction seals the segment at start, unless it is sealed already, and returns its final span.
func (l *Log) SealForCompaction(start uint64) log.Span {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.state.getActiveSegment().Start == start {
		l.sealSegmentLocked()
		// An entry without effect creates the next file now, while descriptors are available.
		l.bufferEntryLocked(new(log.NewRevisionEntry(log.KindMark, log.StateTable, "", revisioned.Revision{})))
	}
	return l.state.findSegment(start).Span
}

// sealSegmentLocked starts a new active segment, unless the current one is empty.
func (l *Log) sealSegmentLocked() {
	l.sealGroupLocked()
	if active := l.state.getActiveSegment(); active.Size() > 0 {
		l.state.segments = append(l.state.segments, l.newSegment(log.Span{Start: active.End, End: active.End}))
	}
}

// sealGroupLocked completes the open group, if any. The next group starts in a new block, because a
// power loss can destroy the whole sector that is being written, on every disk at once.
func (l *Log) sealGroupLocked() {
	last := len(l.state.groups) - 1
	if last < 0 || l.state.groups[last].isSealed {
		return
	}
	padding := log.NewPaddingEntry(l.state.getActiveSegment().Size())
	l.encodeEntryLocked(&padding)
	l.volume.ChargeLogSpace(int64(padding.Location.Size))
	l.state.groups[last].isSealed = true
}

// bufferEntryLocked adds e to the open group and sets e.location.
func (l *Log) bufferEntryLocked(e *log.Entry) {
	// Without a descriptor for the next segment, commits can continue only in this one.
	if !l.hasRoomLocked(e) && !l.device.LacksDescriptors.Load() {
		l.sealSegmentLocked()
	}
	l.assignSpareLocked()
	l.encodeEntryLocked(e)
}

// hasRoomLocked reports whether e belongs in the active segment.
func (l *Log) hasRoomLocked(e *log.Entry) bool {
	active := l.state.getActiveSegment()
	if active.isPrewritten() {
		return active.Size()+int64(e.GetMaxSize())+log.MinEntrySize <= active.fileSize
	}
	return active.Size() < l.computeSegmentSizeLocked() && l.state.spare.state != spareReady
}

func (l *Log) encodeEntryLocked(e *log.Entry) {
	open := l.state.prepareGroup(e.GetMaxSize())
	active := l.state.getActiveSegment()
	e.StartsGroup = len(open.data) == 0
	open.data = log.AppendEntry(open.data, e, active.End, l.volume.Salt())
	active.End = e.Location.GetEnd()
	l.state.size += int64(e.Location.Size)
}

func (l *Log) computeSegmentSizeLocked() int64 {
	minSize := l.options.SegmentSize
	size := min(max(l.state.size/targetSegmentCount, minSize), maxSegmentGrowth*minSize)
	// The reserve must hold a copy of any segment, so that a full disk can compact it.
	return min(size, l.volume.GetLogReserve()/8)
}
