package heal

import (
	"context"
	"time"

	"skerry/internal/base/clock"
)

const (
	minRetryDelay = time.Second
	maxRetryDelay = 15 * time.Second
	// failureReportDelay is how long a task must fail before the cause is logged.
	failureReportDelay = 30 * time.Second
)

// taskStep does a bounded amount of work and returns the delay until its next
// call. A step that returns an error is repeated with backoff.
type taskStep func(ctx context.Context) (delay time.Duration, err error)

// runTask calls step until ctx ends or the disk fails.
func (d *localDisk) runTask(ctx context.Context, name string, step taskStep) {
	var firstFailure time.Time
	for isReported := false; d.store.Err() == nil; {
		delay, err := step(ctx)
		switch {
		case err == nil:
			firstFailure, isReported = time.Time{}, false
		case firstFailure.IsZero():
			firstFailure, delay = time.Now(), minRetryDelay
		default:
			delay = computeRetryDelay(firstFailure)
			if !isReported && time.Since(firstFailure) > failureReportDelay && ctx.Err() == nil {
				d.Logger.Warn("background task is failing and will be retried", "task", name, "cause", err)
				isReported = true
			}
		}
		if !clock.Sleep(ctx, delay) {
			return
		}
	}
}

func computeRetryDelay(firstFailure time.Time) time.Duration {
	return min(minRetryDelay+time.Since(firstFailure)/2, maxRetryDelay)
}

// wakeup ends the current or the next wait of an idle task.
type wakeup chan struct{}

func newWakeup() wakeup { return make(wakeup, 1) }

func (w wakeup) send() {
	select {
	case w <- struct{}{}:
	default:
	}
}

func (w wakeup) wait(ctx context.Context) {
	select {
	case <-w:
	case <-ctx.Done():
	}
}
