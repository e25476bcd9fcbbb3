package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff produces the delays of a retry loop: Min, then twice the previous delay, up to Max.
// It is not safe for concurrent use.
type Backoff struct {
	Min, Max time.Duration
	// HasJitter draws each delay uniformly from zero to its nominal value, which separates
	// callers that failed because they conflicted with each other.
	HasJitter bool

	previous time.Duration
}

// NextDelay returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.previous = min(max(b.Min, 2*b.previous), b.Max)
	if b.HasJitter {
		return rand.N(b.previous)
	}
	return b.previous
}

// Sleep waits for NextDelay and reports whether ctx is still active.
func (b *Backoff) Sleep(ctx context.Context) bool { return Sleep(ctx, b.NextDelay()) }

// Reset makes the next delay Min again.
func (b *Backoff) Reset() { b.previous = 0 }
