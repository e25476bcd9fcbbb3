package scheduler

import (
	"time"

	"skerry/internal/base/fair"
)

// A hard disk serves the nearest of its queued reads first. That takes 13 ms with one read in the queue, 9 ms with
// four and 6 ms with sixteen, but any read can be overtaken by all others. So the queue is as deep as the smallest
// backlog of an access key: no key then waits for more reads of others than it has itself. See journal/rebuild-headroom.md.
const (
	minReadDepth = 4
	// maxReadDepth is the size of a SATA drive's queue. At 16, three times the peak load still causes refusals during a rebuild.
	maxReadDepth = 32
	// readerTimeout is the time after its last read for which an access key counts with an empty backlog.
	readerTimeout = 2 * time.Second
	// headStartTime lets the oldest read reach an idle drive before the others, while it seeks anyway. Goroutines
	// that are woken together run in any order, and the drive starts with the first command that it gets.
	headStartTime = time.Millisecond
)

// headStart is the state of deferReadLocked.
type headStart struct {
	endTime  time.Time
	hasTimer bool
}

// deferReadLocked reports whether the next Client read must wait for the head start of a running one, and then arranges its dispatch.
func (s *Scheduler) deferReadLocked(now time.Time) bool {
	if s.classes[Client].runningCount == 0 {
		s.headStart.endTime = now.Add(headStartTime)
		return false
	}
	remaining := s.headStart.endTime.Sub(now)
	if remaining > 0 && !s.headStart.hasTimer {
		s.headStart.hasTimer = true
		time.AfterFunc(remaining, s.endHeadStart)
	}
	return remaining > 0
}

func (s *Scheduler) endHeadStart() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.headStart.hasTimer = false
	s.dispatchLocked(time.Now())
}

type reader struct {
	// readCount includes the waiting and the running reads.
	readCount  int
	changeTime time.Time
}

// readerTable holds the access keys that have recently had Client reads. The zero value is empty.
type readerTable struct{ readers map[fair.Owner]reader }

func (t *readerTable) countReads(owner fair.Owner, difference int, now time.Time) {
	if !owner.IsAccessKey() {
		return
	}
	if t.readers == nil {
		t.readers = map[fair.Owner]reader{}
	}
	t.readers[owner] = reader{readCount: t.readers[owner].readCount + difference, changeTime: now}
}

// computeDepth returns the number of Client reads that a hard disk may have at once. It deletes the expired readers.
func (t *readerTable) computeDepth(now time.Time) int {
	depth := maxReadDepth
	for owner, recent := range t.readers {
		if recent.readCount == 0 && now.Sub(recent.changeTime) >= readerTimeout {
			delete(t.readers, owner)
			continue
		}
		depth = min(depth, recent.readCount)
	}
	if len(t.readers) == 0 {
		return minReadDepth
	}
	return max(depth, minReadDepth)
}
