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
	delay         time.Duration // service time of the latest slow call
}

func (d *slownessDetector) getDelay(now time.Time) time.Duration {
	if now.Before(d.slowUntil) {
		return d.delay
	}
	return 0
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
		d.slowUntil, d.delay = endTime.Add(probationInterval), serviceTime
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

// GetDeviceDelay returns the service time of a slow device's small reads or commits, and 0 for any other device.
func (s *Scheduler) GetDeviceDelay() time.Duration {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.readSlowness.getDelay(now), s.commitSlowness.getDelay(now))
}
