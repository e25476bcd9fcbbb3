// Package stall detects the periods in which this process did not run, and computes how
// long a request may have waited because of them.
package stall

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MinDuration is the shortest gap between two readings of the clock that counts as a stall.
	MinDuration = 500 * time.Millisecond
	// maxRecordedStalls bounds memory. Beyond it, the two oldest stalls are merged,
	// which can only overstate the age of a request.
	maxRecordedStalls = 64
	// maxRetransmissionDelay is TCP's largest retransmission timeout.
	maxRetransmissionDelay = 2 * time.Minute
)

// Monitor is a monotonic clock that records stalls. Unlike the system's clock, it
// also counts the time for which its machine was frozen, once AdvanceTo reports it.
//
// Its owner must call Now much more often than once per MinDuration.
type Monitor struct {
	origin      time.Time
	frozenTotal atomic.Int64 // nanoseconds that the system's clock did not count
	lastReading atomic.Int64
	assumedAt   atomic.Int64 // the value of Now at the latest AssumeFreeze, or 0

	mutex  sync.Mutex // serializes the changes of frozenTotal and stalls
	stalls atomic.Pointer[[]interval]
}

// interval is one stall, in the time of Monitor.Now.
type interval struct {
	start, end time.Duration
	// isFreeze means that a peer has revealed some of the stall, so the clock was behind until then.
	isFreeze bool
}

// getRetransmissionDelay bounds how long after the stall data can arrive that was sent
// during it. A frozen machine drops packets, and their sender doubles its timeout each time.
func (i interval) getRetransmissionDelay() time.Duration {
	return min(i.end-i.start, maxRetransmissionDelay)
}

// NewMonitor returns a Monitor whose clock starts at 1 ns. No reading is 0, which can therefore mean "never".
func NewMonitor() *Monitor {
	m := &Monitor{origin: time.Now().Add(-time.Nanosecond)}
	m.stalls.Store(&[]interval{})
	return m
}

// Now returns the time since NewMonitor. A stall that has just ended is recorded
// before it returns, so callers do not depend on which goroutine resumes first.
func (m *Monitor) Now() time.Duration {
	previous := time.Duration(m.lastReading.Load())
	now := m.readClock()
	if now-previous < MinDuration/16 {
		return now // Most calls write no shared memory.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordReading(now)
	return now
}

// AdvanceTo reports that the true time is at least earliest. If Now is lower, the
// machine was frozen together with its clock, and the difference is a stall.
func (m *Monitor) AdvanceTo(earliest time.Duration) {
	if earliest <= m.Now() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.readClock()
	if earliest <= now {
		return
	}
	m.recordStall(interval{start: now, end: earliest, isFreeze: true})
	m.frozenTotal.Add(int64(earliest - now))
	m.lastReading.Store(int64(earliest))
}

// AssumeFreeze records a possible freeze of unknown duration, and advances Now by minDuration.
func (m *Monitor) AssumeFreeze(minDuration time.Duration) {
	now := m.Now()
	m.assumedAt.Store(int64(now))
	m.AdvanceTo(now + minDuration)
}

// HasAssumedFreezeSince reports whether AssumeFreeze was called at or after since, a value of Now.
func (m *Monitor) HasAssumedFreezeSince(since time.Duration) bool {
	return time.Duration(m.assumedAt.Load()) >= since
}

// FindLatestStallEnd returns the value of Now at the end of the latest stall of at least minDuration, or 0.
func (m *Monitor) FindLatestStallEnd(minDuration time.Duration) time.Duration {
	for _, stall := range slices.Backward(*m.stalls.Load()) {
		if stall.end-stall.start >= minDuration {
			return stall.end
		}
	}
	return 0
}

// SumStallsSince returns how much of the time after since, a value of Now, consists of stalls.
func (m *Monitor) SumStallsSince(since time.Duration) (total time.Duration) {
	for _, stall := range *m.stalls.Load() {
		total += max(stall.end-max(stall.start, since), 0)
		since = max(since, stall.end)
	}
	return total
}

// HasStallSince reports whether the stalls that ended after since, a value of Now, include one of at least minDuration.
// Stalls add up if the data that one has delayed may not have arrived before the next.
func (m *Monitor) HasStallSince(since, minDuration time.Duration) bool {
	var previous interval
	var total time.Duration
	for _, stall := range *m.stalls.Load() {
		if stall.end <= max(since, previous.end) {
			continue
		}
		if stall.start > previous.end+previous.getRetransmissionDelay() {
			total = 0
		}
		if total += stall.end - max(stall.start, previous.end); total >= minDuration {
			return true
		}
		previous = stall
	}
	return false
}

func (m *Monitor) readClock() time.Duration {
	return time.Since(m.origin) + time.Duration(m.frozenTotal.Load())
}

// recordReading requires the mutex.
func (m *Monitor) recordReading(now time.Duration) {
	previous := time.Duration(m.lastReading.Load())
	if now-previous >= MinDuration {
		m.recordStall(interval{start: previous, end: now})
	}
	m.lastReading.Store(int64(max(now, previous)))
}

// recordStall requires the mutex.
func (m *Monitor) recordStall(latest interval) {
	stalls := slices.Clone(*m.stalls.Load())
	duration, isFreeze := latest.end-latest.start, latest.isFreeze
	// Buffered messages from peers reveal one freeze in several steps.
	if last := len(stalls) - 1; last >= 0 && latest.start-stalls[last].end < MinDuration/16 {
		latest.start, latest.isFreeze = stalls[last].start, isFreeze || stalls[last].isFreeze
		stalls = stalls[:last]
	}
	// A step that comes later may belong to a recent stall or be a new one, so it counts as both.
	for index := range stalls {
		recent := &stalls[index]
		if isFreeze && latest.start < recent.end+recent.getRetransmissionDelay()+duration {
			recent.end, recent.isFreeze = recent.end+duration, true
		}
	}
	stalls = append(stalls, latest)
	if len(stalls) > maxRecordedStalls {
		stalls[1].start -= stalls[0].end - stalls[0].start
		stalls[1].isFreeze = stalls[1].isFreeze || stalls[0].isFreeze
		stalls = stalls[1:]
	}
	m.stalls.Store(&stalls)
}
