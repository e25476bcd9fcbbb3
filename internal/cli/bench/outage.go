package bench

import (
	"sync"
	"time"
)

// outageTracker finds the longest interval in which some write of one key was
// pending and none was answered.
type outageTracker struct {
	mutex sync.Mutex
	// lastAnswerTime is initially the start of the measurement.
	lastAnswerTime time.Time
	// Failed writes were pending without a gap from failureStart to failureEnd.
	failureStart, failureEnd time.Time
	longest                  time.Duration
	longestStart             time.Time
}

// reset discards all outages, and ignores the time before measurementStart.
func (o *outageTracker) reset(measurementStart time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastAnswerTime, o.longest = measurementStart, 0
}

func (o *outageTracker) recordWrite(start, end time.Time, isAnswered bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if start.After(o.failureStart) && !start.After(o.failureEnd) {
		start = o.failureStart
	}
	if start.Before(o.lastAnswerTime) {
		start = o.lastAnswerTime
	}
	if duration := end.Sub(start); duration > o.longest {
		o.longest, o.longestStart = duration, start
	}
	if !isAnswered {
		o.failureStart, o.failureEnd = start, end
	} else if end.After(o.lastAnswerTime) {
		o.lastAnswerTime = end
	}
}
