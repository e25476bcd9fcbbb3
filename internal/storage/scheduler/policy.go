package scheduler

import (
	"math"
	"time"
)

// A hard disk serves one class at a time. Client reads come first, because each waits for one particular
// disk, whereas a write waits only for a quorum. Every other class has a share of the disk's time: it becomes
// *due*, and overtakes Client reads, when it has waited so long that its mean call would use just that share.
// Time that Client reads and due classes leave goes to transfers, and only then to further commits.
//
// A long read runs as a *turn*, which ends as late as the deadlines of the waiting reads and of the commit allow.
//
// All times here are multiples of measured ones, so they fit any drive. See journal/disk-time-shares.md and journal/disk-deadlines.md.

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
	// readDeadlineSeekCount is the time, in seeks from the arrival of the oldest, by which the waiting Client reads should have ended.
	readDeadlineSeekCount = 3
	// commitDeadlineCount is the time, in commits from the end of the previous one, by which the next should have started.
	commitDeadlineCount = 4
	// A transfer for which the commit's deadline leaves less than minTurnHalfSeekCount follows that commit.
	// It would spend most of its turn on the seek.
	minTurnHalfSeekCount = 5
	// healingCommitShare replaces the share of commits while a healing call waits. They then get no spare time, so it sets the latency of writes.
	healingCommitShare = 1.0 / 3
	// Client reads use up to peakReadUtilization of a disk at the peak load, with a paused server and a rebuild. Above
	// that, the deadlines would leave healing only its seeks. So they grow with its square, up to maxDeadlineScale.
	peakReadUtilization = 0.42
	maxDeadlineScale    = 3
	// maxUtilizationWithIdleTime leaves room for the bursts of reads.
	maxUtilizationWithIdleTime = 0.85
	unlimitedSlack             = time.Duration(math.MaxInt64)
)

// dispatchLocked starts the waiting calls that may run at now.
func (s *Scheduler) dispatchLocked(now time.Time) {
	if s.IsRotating() {
		s.dispatchRotatingLocked(now)
		return
	}
	for class := range ClassCount {
		for s.classes[class].isWaiting() && s.hasRoomLocked(class, now) {
			s.startNextLocked(class, now)
		}
	}
}

func (s *Scheduler) dispatchRotatingLocked(now time.Time) {
	for {
		class := s.selectClassLocked(now)
		if !s.classes[class].isWaiting() || !s.hasRoomLocked(class, now) {
			return
		}
		if class == Client && s.deferReadLocked(now) {
			return
		}
		s.startNextLocked(class, now)
	}
}

// hasRoomLocked reports whether a call of class may run beside the running ones.
func (s *Scheduler) hasRoomLocked(class Class, now time.Time) bool {
	ownCount := s.classes[class].runningCount
	switch {
	case !s.IsRotating():
		return ownCount < policies[class].flashConcurrency
	case class == Client:
		return s.runningCount == ownCount && ownCount < s.readers.computeDepth(now)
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
	case hasTransfer && transfer == Heal && s.lastClass == Heal && !s.canYieldForFreeLocked(now) && s.computeSlackLocked(now) > s.getSeekTimeLocked():
		return Heal // The turn continues with the next batch, which is often adjacent.
	case s.classes[Client].isWaiting():
		return Client
	case hasTransfer && s.computeCommitSlackLocked(now) >= s.scaleDeadlineLocked(s.getSeekTimeLocked()*minTurnHalfSeekCount/2):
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
	if !s.classes[class].isWaiting() || now.Before(s.computeDueTimeLocked(class)) {
		return false
	}
	// Healing that has recently had its share need not interrupt a burst of reads.
	return class != Heal || s.load.computeUtilization(Heal, now) < policies[Heal].share
}

// computeDueTimeLocked requires a waiting class that has a share.
func (s *Scheduler) computeDueTimeLocked(class Class) time.Time {
	state := &s.classes[class]
	startTime := state.endTime
	callTime, share := state.meanDiskTime, policies[class].share
	if class == Commit {
		// Postponing a commit saves only its seek. The transfer of a large group must not lengthen the wait.
		callTime = s.scaleDeadlineLocked(min(callTime, s.classes[Client].meanDiskTime*3/2))
		if s.classes[Heal].isWaiting() {
			share = healingCommitShare
		}
	} else {
		// An occasional transfer is far below its share, but need not delay the reads that it finds.
		startTime = getLater(startTime, state.queue.Peek().ArrivalTime)
	}
	return startTime.Add(time.Duration(float64(callTime) * (1 - share) / share))
}

func (s *Scheduler) getSeekTimeLocked() time.Duration { return s.classes[Client].meanDiskTime }

// SetHealingScale multiplies the deadlines at which healing yields a hard disk. A scale below 1 has no effect.
func (s *Scheduler) SetHealingScale(scale float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.healingScale = scale
}

// GetHealingScale returns the argument of SetHealingScale, from 1 to maxDeadlineScale.
func (s *Scheduler) GetHealingScale() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(1, s.healingScale), maxDeadlineScale)
}

// scaleDeadlineLocked lengthens delay while healing competes with Client reads above the peak load, or by SetHealingScale.
func (s *Scheduler) scaleDeadlineLocked(delay time.Duration) time.Duration {
	if heal := &s.classes[Heal]; !heal.isWaiting() && heal.runningCount == 0 {
		return delay
	}
	overload := s.load.smoothReadUtilization / peakReadUtilization
	return time.Duration(float64(delay) * min(max(1, overload*overload, s.healingScale), maxDeadlineScale))
}

// computeCommitSlackLocked returns the time until the deadline of the waiting commit.
func (s *Scheduler) computeCommitSlackLocked(now time.Time) time.Duration {
	commits := &s.classes[Commit]
	if !commits.isWaiting() {
		return unlimitedSlack
	}
	return max(0, commits.endTime.Add(s.scaleDeadlineLocked(commitDeadlineCount*commits.meanDiskTime)).Sub(now))
}

// computeSlackLocked returns how long a transfer may go on, if the waiting reads and then the commit are to meet their deadlines.
func (s *Scheduler) computeSlackLocked(now time.Time) time.Duration {
	slack, reads := s.computeCommitSlackLocked(now), &s.classes[Client].queue
	if reads.Len() == 0 {
		return slack
	}
	readSlack := reads.Peek().ArrivalTime.Add(s.scaleDeadlineLocked(readDeadlineSeekCount * s.getSeekTimeLocked())).Sub(now)
	return min(slack, readSlack) - time.Duration(reads.Len())*s.getSeekTimeLocked()
}

// canYieldForFreeLocked reports whether a Client read waits, and the disk has idle time for the seek back to a healing read.
// That requires the log on flash, or few writes, and a rebuild that is limited elsewhere.
func (s *Scheduler) canYieldForFreeLocked(now time.Time) bool {
	if !s.classes[Client].isWaiting() {
		return false
	}
	utilization := 0.0
	for class := range ClassCount {
		utilization += s.load.computeUtilization(class, now)
	}
	return utilization < maxUtilizationWithIdleTime
}

// mustYield reports whether the running read, which has restSize bytes left, should stop for a Client read or a commit.
func (s *Scheduler) mustYield(class Class, restSize int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	return restSize > maxRestSize && s.computeSlackLocked(now) <= 0 || class == Heal && s.canYieldForFreeLocked(now)
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
