package stall

import "time"

// Instant is one moment by two clocks, for an age that must never be underestimated. The zero value is infinitely old.
type Instant struct {
	monitor time.Duration // includes a freeze once a peer has revealed it
	wall    time.Time     // includes a suspension of the machine at once
}

// ReadInstant returns the present.
func (m *Monitor) ReadInstant() Instant { return Instant{monitor: m.Now(), wall: time.Now().Round(0)} }

// Sub returns the longer of the two clocks' durations from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration {
	return max(i.monitor-earlier.monitor, i.wall.Sub(earlier.wall))
}

// Add returns the instant that is offset after i.
func (i Instant) Add(offset time.Duration) Instant {
	return Instant{monitor: i.monitor + offset, wall: i.wall.Add(offset)}
}

// GetMonitorTime returns the value of Monitor.Now at i.
func (i Instant) GetMonitorTime() time.Duration { return i.monitor }

// IsZero reports whether i is the zero value.
func (i Instant) IsZero() bool { return i.wall.IsZero() }
