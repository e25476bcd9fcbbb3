package stall

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const notReceived = math.MinInt64

// Arrival tracks when a request reached this server. A client starts its timeout once it
// has sent the last byte, so the time since then says whether it may have given up. An open
// connection does not: a proxy keeps its own open after the client has left.
type Arrival struct {
	monitor *Monitor
	// The request was sent after sentAfter, and its first bytes were read at startedAt.
	sentAfter, startedAt time.Duration
	// frozenAtStart is the monitor's frozenTotal before startedAt was read.
	frozenAtStart int64
	// completedAt is the earliest time at which the last byte may have been sent, or notReceived.
	completedAt atomic.Int64
}

// BeginArrival starts to track a request whose header has just been read, and which is
// known to have been sent after sentAfter, a value of Now.
func (m *Monitor) BeginArrival(sentAfter time.Duration) *Arrival {
	a := &Arrival{monitor: m, sentAfter: sentAfter, frozenAtStart: m.frozenTotal.Load(), startedAt: m.Now()}
	a.completedAt.Store(notReceived)
	return a
}

// Complete records that the last byte has been read, after it waited for bufferedTime in the kernel.
func (a *Arrival) Complete(bufferedTime time.Duration) {
	now := a.monitor.Now()
	delay := max(bufferedTime, a.computeStallDelay(now))
	a.completedAt.CompareAndSwap(notReceived, int64(now-delay))
}

// Age returns an upper bound of the time since the client sent the last byte. While
// the body is incomplete, that is the delay that stalls have caused: the rest of it may
// be in the buffers of the network or of a proxy.
func (a *Arrival) Age() time.Duration {
	now := a.monitor.Now()
	if completedAt := a.completedAt.Load(); completedAt != notReceived {
		return now - time.Duration(completedAt)
	}
	return a.computeStallDelay(now)
}

// GetHeaderAge returns the time since the header was read.
func (a *Arrival) GetHeaderAge() time.Duration { return a.monitor.Now() - a.startedAt }

// GetFrozenTime returns the part of GetHeaderAge that consists of freezes. They may have preceded the header, or be only assumed.
func (a *Arrival) GetFrozenTime() time.Duration {
	return time.Duration(a.monitor.frozenTotal.Load() - a.frozenAtStart)
}

// GetMaxAge returns the time since the request could first have been sent on its connection.
func (a *Arrival) GetMaxAge() time.Duration { return a.monitor.Now() - a.sentAfter }

// GetHeaderTime returns the value of Monitor.Now at which the header was read.
func (a *Arrival) GetHeaderTime() time.Duration { return a.startedAt }

// GetMonitor returns the clock of a.
func (a *Arrival) GetMonitor() *Monitor { return a.monitor }

// SumEarlyStalls returns the duration of the stalls that were noticed within period after the header was
// read. A freeze is noticed only when a peer reveals it, so it may have preceded the request.
// Any other stall is noticed at once, and counts only if it ended after checkedAt, a value of Now, from which period then runs.
func (a *Arrival) SumEarlyStalls(period, checkedAt time.Duration) (total time.Duration) {
	for _, stall := range *a.monitor.stalls.Load() {
		followsHeader := stall.isFreeze && stall.end > a.startedAt && stall.start-total < a.startedAt+period
		if followsHeader || stall.end > checkedAt && stall.start-total < checkedAt+period {
			total += stall.end - stall.start
		}
	}
	return total
}

// computeStallDelay bounds how much earlier the bytes read until now would have been read without stalls.
func (a *Arrival) computeStallDelay(now time.Duration) (delay time.Duration) {
	// A retransmission after one stall can arrive during the next, and wait for that one too.
	earliestArrival, countedFrom := a.startedAt, now
	for _, stall := range slices.Backward(*a.monitor.stalls.Load()) {
		lastRetransmission := stall.end + stall.getRetransmissionDelay()
		wasSentLater := stall.end < a.sentAfter || lastRetransmission < earliestArrival
		if wasSentLater {
			continue
		}
		delay += max(0, min(countedFrom, lastRetransmission)-stall.start)
		countedFrom = min(countedFrom, stall.start)
		earliestArrival = min(earliestArrival, stall.start)
	}
	return delay
}
