package scheduler

import (
	"slices"
	"time"
)

// A device is *slow* if its own service times are far above those of any healthy one. Waiting in a queue does not
// count, so a busy device is not slow. Other servers avoid a slow disk, at the cost of 4 to 12 seeks for each read.
const (
	// slowReadTime is twice the longest seek and rotation of a hard disk.
	slowReadTime = 50 * time.Millisecond
	// slowCommitTime allows for the filesystem's journal and a large group.
	slowCommitTime = 250 * time.Millisecond
	// slowScore is the excess of slow calls over the others at which a device becomes slow.
	// A much slower call counts several times, but one never suffices.
	slowScore = 6
	// probationInterval ends the state if no slow call confirms it, because an avoided disk gets no reads.
	// The score remains, so the next slow call restores it.
	probationInterval = 10 * time.Second
)

// slownessDetector judges the calls of one class.
type slownessDetector struct {
	score         int
	lastSampleEnd time.Time
	slowUntil     time.Time
}

func (d *slownessDetector) addSample(startTime, endTime time.Time, serviceTime, slowTime time.Duration) {
	// One stall of the process delays all running calls, and must count once.
	if startTime.Before(d.lastSampleEnd) {
		return
	}
	d.lastSampleEnd = endTime
	if serviceTime >= slowTime {
		weight := min(int(serviceTime/slowTime), slowScore/2)
		d.score = min(d.score+weight, slowScore)
	} else {
		d.score = max(d.score-1, 0)
	}
	switch d.score {
	case slowScore:
		d.slowUntil = endTime.Add(probationInterval)
	case 0:
		d.slowUntil = time.Time{}
	}
}

// judgeCallLocked takes a call that has returned at now, after diskTime.
func (s *Scheduler) judgeCallLocked(call *slot, diskTime time.Duration, now time.Time) {
	serviceTime := diskTime
	if !s.IsRotating() {
		// Flash serves small calls in parallel, but makes them wait for the bandwidth that transfers use.
		if slices.ContainsFunc(transferClasses, func(class Class) bool { return s.classes[class].hasRunSince(call.startTime) }) {
			return
		}
		serviceTime = now.Sub(call.startTime)
	}
	switch {
	case call.class == Commit:
		s.commitSlowness.addSample(call.startTime, now, serviceTime, slowCommitTime)
	case call.class == Client && !call.hasSeveralSlices:
		s.readSlowness.addSample(call.startTime, now, serviceTime, slowReadTime)
	}
}

// IsSlow reports whether the device's small reads or commits take far longer than on any healthy one.
func (s *Scheduler) IsSlow() bool {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Before(s.readSlowness.slowUntil) || now.Before(s.commitSlowness.slowUntil)
}
