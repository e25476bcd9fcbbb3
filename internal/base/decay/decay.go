// Package decay counts recent events.
package decay

import (
	"math"
	"time"
)

// Window is the time constant of a Counter. At a steady rate, its value is the number of events per Window.
const Window = 10 * time.Second

// Counter is an exponentially decaying count. The zero value is ready for use. It is not safe for concurrent use.
type Counter struct {
	value float64
	// updatedAt is in Unix nanoseconds, which keeps a Counter at 16 bytes.
	updatedAt int64
}

// Add counts one event.
func (c *Counter) Add(now time.Time) {
	c.value = c.Value(now) + 1
	c.updatedAt = now.UnixNano()
}

// Value returns the count at now, which is 0 after a Window without events. A clock that steps back does not raise it.
func (c *Counter) Value(now time.Time) float64 {
	elapsed := max(0, now.UnixNano()-c.updatedAt)
	if time.Duration(elapsed) > Window {
		return 0
	}
	return c.value * math.Exp(-float64(elapsed)/float64(Window))
}
