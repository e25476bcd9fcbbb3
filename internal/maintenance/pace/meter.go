package pace

import (
	"math"
	"time"
)

const (
	// InterruptionTimeout is the time without work after which a Meter has no rate.
	InterruptionTimeout = 10 * time.Second
	// ShortWindow suits a rate that is displayed, and LongWindow one from which an ETA of hours or days follows.
	ShortWindow = 5 * time.Second
	LongWindow  = 30 * time.Minute
)

// Meter measures the rate of background work. It omits interruptions, which would otherwise distort the
// ETA long after the work has resumed. The zero value is ready for use. It is not safe for concurrent use.
type Meter struct {
	amount, seconds float64 // with exponentially decaying weights
	activeTime      time.Duration
	lastTime        time.Time
}

// AddWork counts the amount that was done since the previous call. The rate then reflects about the last
// half of the work, or at most maxWindow. An amount of 0 says only that the work continues.
func (m *Meter) AddWork(now time.Time, amount float64, maxWindow time.Duration) {
	elapsed := now.Sub(m.lastTime)
	m.lastTime = now
	if elapsed > InterruptionTimeout {
		elapsed = 0
	}
	m.activeTime += elapsed
	window := min(max(m.activeTime/2, ShortWindow), maxWindow)
	decay := math.Exp(-elapsed.Seconds() / window.Seconds())
	m.amount = m.amount*decay + amount
	m.seconds = m.seconds*decay + elapsed.Seconds()
}

// GetRate returns the amount per second, or 0 during an interruption.
func (m *Meter) GetRate(now time.Time) float64 {
	if now.Sub(m.lastTime) > InterruptionTimeout {
		return 0
	}
	return m.amount / max(m.seconds, 1)
}
