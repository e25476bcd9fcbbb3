// Package clock provides cancelable waits and the backoff of retry loops.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
