package scheduler

import "time"

// A hard disk serves one class at a time. Client reads come first, because each waits for one particular
// disk, whereas a write waits only for a quorum. Every other class has a share of the disk's time: it becomes
// *due*, and overtakes Client reads, when it has waited so long that its mean call would use just that share.
// Time that Client reads and due classes leave goes to transfers, and only then to further commits.
//
// All times here are multiples of measured ones, so they fit any drive. See journal/disk-time-shares.md.

// policy holds the parameters of one Class.
type policy struct {
	// flashConcurrency bounds the running calls on a device without seeks.
	flashConcurrency int
	// share is the part of a hard disk's time for which the class overtakes Client reads.
	share float64
}

var policies = [ClassCount]policy{
	Client:      {flashConcurrency: 32},
	Commit:      {flashConcurrency: 16, share: 0.25},
	Bulk:        {flashConcurrency: 16, share: 0.15},
	Heal:        {flashConcurrency: 2, share: 0.15},
	Maintenance: {flashConcurrency: 4, share: 0.08},
	Sweep:       {flashConcurrency: 1, share: 0.04},
}

const (
	// readDepth is the number of Client reads that a hard disk gets at once. It serves the nearest first, which
	// shortens a backlog. A deeper queue is faster still, but lets one owner's reads overtake another's for too long.
	readDepth = 4
	// turnSeekCount is the time, in seeks, after which a long read yields. It then needs a seek to continue.
	// Each waiting Client read shortens the turn by one seek, which the last of them must wait in addition.
	turnSeekCount = 4
)

// dispatchLocked starts the waiting calls that may run at now.
func (s *Scheduler) dispatchLocked(now time.Time) {
	if s.IsRotating() {
		s.dispatchRotatingLocked(now)
		return
	}
	for class := range ClassCount {
		for s.classes[class].isWaiting() && s.hasRoomLocked(class) {
			s.startNextLocked(class, now)
		}
	}
}

func (s *Scheduler) dispatchRotatingLocked(now time.Time) {
	for {
		class := s.selectClassLocked(now)
		if !s.classes[class].isWaiting() || !s.hasRoomLocked(class) {
			return
		}
		s.startNextLocked(class, now)
	}
}

// hasRoomLocked reports whether a call of class may run beside the running ones.
func (s *Scheduler) hasRoomLocked(class Class) bool {
	ownCount := s.classes[class].runningCount
	switch {
	case !s.IsRotating():
		return ownCount < policies[class].flashConcurrency
	case class == Client:
		return s.runningCount == ownCount && ownCount < readDepth
	default:
		return s.runningCount == 0
	}
}

// selectClassLocked returns the class that a hard disk serves next, or any if no call is waiting.
func (s *Scheduler) selectClassLocked(now time.Time) Class {
	transfer, hasTransfer := s.findNextTransferLocked()
	switch {
	case s.isDueLocked(Commit, now):
		return Commit
	case hasTransfer && s.isDueLocked(transfer, now):
		return transfer
	case s.classes[Client].isWaiting():
		return Client
	case hasTransfer:
		return transfer
	default:
		return Commit
	}
}

// findNextTransferLocked returns the waiting transfer class that is due first.
func (s *Scheduler) findNextTransferLocked() (next Class, found bool) {
	for _, class := range transferClasses {
		if !s.classes[class].isWaiting() {
			continue
		}
		if !found || s.computeDueTimeLocked(class).Before(s.computeDueTimeLocked(next)) {
			next = class
			found = true
		}
	}
	return next, found
}

func (s *Scheduler) isDueLocked(class Class, now time.Time) bool {
	return s.classes[class].isWaiting() && !now.Before(s.computeDueTimeLocked(class))
}

// computeDueTimeLocked requires a waiting class that has a share.
func (s *Scheduler) computeDueTimeLocked(class Class) time.Time {
	state := &s.classes[class]
	startTime := state.endTime
	callTime := state.meanDiskTime
	if class == Commit {
		// Postponing a commit saves only its seek. The transfer of a large group must not lengthen the wait.
		callTime = min(callTime, s.classes[Client].meanDiskTime*3/2)
	} else {
		// An occasional transfer is far below its share, but need not delay the reads that it finds.
		startTime = getLater(startTime, state.queue.Peek().ArrivalTime)
	}
	share := policies[class].share
	return startTime.Add(time.Duration(float64(callTime) * (1 - share) / share))
}

// mustYield reports whether the long read that has held should stop for a Client read or a commit.
// Their mean disk times measure a seek.
func (s *Scheduler) mustYield(held *slot) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	seekCount := turnSeekCount - s.classes[Client].queue.Len()
	isTurnOver := func(waiting Class) bool {
		return now.Sub(held.startTime) >= time.Duration(seekCount)*s.classes[waiting].meanDiskTime
	}
	delaysRead := s.classes[Client].isWaiting() && isTurnOver(Client)
	delaysCommit := s.isDueLocked(Commit, now) && isTurnOver(Commit)
	return delaysRead || delaysCommit
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
