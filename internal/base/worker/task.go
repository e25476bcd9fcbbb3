package worker

import (
	"context"
	"log/slog"
	"time"

	"skerry/internal/base/clock"
)

// failureReportDelay is how long a task must fail before the cause is logged. Shorter failures are
// normal while servers restart.
const failureReportDelay = 20 * time.Second

// Step does a bounded amount of work and returns the delay until its next call.
type Step func(ctx context.Context) (delay time.Duration, err error)

// Task is a background loop.
type Task struct {
	Name string
	Step Step
	// Backoff replaces the delay of a Step that returns an error.
	Backoff clock.Backoff
	// Wakeup, if not nil, ends the delay of a Step that succeeded.
	Wakeup Wakeup
	Logger *slog.Logger
}

// Run calls Step until ctx ends.
func (t Task) Run(ctx context.Context) {
	var firstFailure time.Time
	isReported := false
	for ctx.Err() == nil {
		delay, err := t.Step(ctx)
		if err == nil {
			firstFailure = time.Time{}
			isReported = false
			t.Backoff.Reset()
			t.Wakeup.wait(ctx, delay)
			continue
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		if !isReported && time.Since(firstFailure) > failureReportDelay && ctx.Err() == nil {
			t.Logger.Warn("background task is failing and will be retried", "task", t.Name, "cause", err)
			isReported = true
		}
		t.Backoff.Sleep(ctx)
	}
}

// Wakeup ends the current or the next delay of a Task.
type Wakeup chan struct{}

// NewWakeup returns a Wakeup for one Task.
func NewWakeup() Wakeup { return make(Wakeup, 1) }

// Send does not block.
func (w Wakeup) Send() {
	select {
	case w <- struct{}{}:
	default:
	}
}

func (w Wakeup) wait(ctx context.Context, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-w:
	case <-timer.C:
	case <-ctx.Done():
	}
}
