package scheduler

import (
	"time"
)

// policy holds the parameters of one Class. journal/disk-scheduler.md has their measurements.
type policy struct {
	// flashConcurrency bounds the running calls on a device without seeks.
	flashConcurrency int
	// delay is the time from the arrival of a call to its deadline. A rotating disk runs the call
	// with the earliest deadline, so a call is overtaken for a bounded time and no class starves.
	delay time.Duration
	// maxReadSize is the most bytes that are read while a foreground call waits.
	maxReadSize int
}

var policies = [ClassCount]policy{
	Client: {flashConcurrency: 32, maxReadSize: MaxTransferSize},
	Commit: {flashConcurrency: 16, delay: 10 * time.Millisecond, maxReadSize: MaxTransferSize},
	Bulk:   {flashConcurrency: 16, delay: 20 * time.Millisecond, maxReadSize: MaxTransferSize},
	// The healer paces itself by Load. With smaller reads, a busy disk cannot supply its target rate.
	Heal:        {flashConcurrency: 2, delay: 5 * time.Millisecond, maxReadSize: 2 * MaxTransferSize},
	Maintenance: {flashConcurrency: 4, delay: 60 * time.Millisecond, maxReadSize: MaxTransferSize},
	Scrub:       {flashConcurrency: 1, delay: 200 * time.Millisecond, maxReadSize: MaxTransferSize},
}

const (
	// clientLead is how far in the past the deadline of a Client call lies. A read waits for one
	// particular disk, so it overtakes the other classes until they are this late. They thus never
	// wait for the whole backlog of an overloaded disk.
	clientLead = 40 * time.Millisecond
	// anticipationTime is how long the disk stays idle after a foreground call, unless a background
	// call is due. The next commit usually arrives within it.
	anticipationTime = 2 * time.Millisecond
)

// candidate is the first waiting call of a class. The zero value denotes none.
type candidate struct {
	class    Class
	deadline time.Time
}

func (c candidate) exists() bool { return !c.deadline.IsZero() }

func (c candidate) precedes(other candidate) bool {
	return c.exists() && (!other.exists() || !c.deadline.After(other.deadline))
}

// dispatchLocked starts the waiting calls that may run at now.
func (s *Scheduler) dispatchLocked(now time.Time) {
	if s.IsRotating() {
		s.dispatchRotatingLocked(now)
		return
	}
	for class := range ClassCount {
		for s.queues[class].Len() > 0 && s.runningCounts[class] < policies[class].flashConcurrency {
			s.startNextLocked(class, now)
		}
	}
}

func (s *Scheduler) dispatchRotatingLocked(now time.Time) {
	if isIdle := s.runningCounts == [ClassCount]int{}; !isIdle {
		return
	}
	foreground, foregroundEnd := s.findCandidateLocked(true, now)
	background, backgroundEnd := s.findCandidateLocked(false, now)
	if background.exists() {
		// Foreground calls that arrived during one background call precede the next, of any class.
		background.deadline = getLater(background.deadline, backgroundEnd)
	}
	anticipationEnd := foregroundEnd.Add(anticipationTime)
	switch {
	case foreground.precedes(background):
		s.startNextLocked(foreground.class, now)
	case !background.exists():
	case now.Before(anticipationEnd) && anticipationEnd.Before(background.deadline):
		s.dispatchLaterLocked(anticipationEnd.Sub(now))
	default:
		s.startNextLocked(background.class, now)
	}
}

// findCandidateLocked returns the call with the earliest deadline among the foreground or the
// background classes, and the time at which their latest call returned.
func (s *Scheduler) findCandidateLocked(isForeground bool, now time.Time) (earliest candidate, endTime time.Time) {
	for class := range ClassCount {
		if class.isForeground() != isForeground {
			continue
		}
		endTime = getLater(endTime, s.endTimes[class])
		if s.queues[class].Len() == 0 {
			continue
		}
		first := candidate{class: class, deadline: s.computeDeadlineLocked(class, now)}
		if first.precedes(earliest) {
			earliest = first
		}
	}
	return earliest, endTime
}

func (s *Scheduler) computeDeadlineLocked(class Class, now time.Time) time.Time {
	if class == Client {
		return now.Add(-clientLead)
	}
	// The delay restarts after each call, so a class gains no precedence from a long queue.
	return getLater(s.queues[class].Peek().ArrivalTime, s.endTimes[class]).Add(policies[class].delay)
}

func (s *Scheduler) startNextLocked(class Class, now time.Time) {
	s.runningCounts[class]++
	s.queues[class].Pop(now).Value <- nil
}

func (s *Scheduler) dispatchLaterLocked(delay time.Duration) {
	if s.anticipationTimer != nil {
		s.anticipationTimer.Reset(delay)
		return
	}
	s.anticipationTimer = time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.dispatchLocked(time.Now())
	})
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
