package worker

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
)

// failureReportDelay is how long a task must fail before the cause is logged. Shorter failures are
// normal while servers restart.
const failureReportDelay = 20 * time.Second

// Step does a bounded amount of work and returns the delay until its next call.
type Step func(ctx context.Context) (delay time.Duration, err error)

// Task is a background loop.
type Task struct {
	Name string
	// Owner is charged for the requests and the I/O of Step. The zero value keeps the owner of Run's context.
	Owner fair.Owner
	Step  Step
	// Backoff replaces the delay of a Step that returns an error.
	Backoff clock.Backoff
	// Wakeup, if not nil, ends the delay of a Step that succeeded.
	Wakeup Wakeup
	Logger *slog.Logger
	// Failure, if not nil, tells other goroutines whether the task is failing.
	Failure *Failure
}

// Failure holds the latest error of a Task whose steps have all failed for failureReportDelay.
type Failure struct{ err atomic.Pointer[error] }

// GetError returns nil while the task advances.
func (f *Failure) GetError() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Run calls Step until ctx ends.
func (t Task) Run(ctx context.Context) {
	ctx = fair.WithOwner(ctx, cmp.Or(t.Owner, fair.GetOwner(ctx)))
	var firstFailure time.Time
	failure := cmp.Or(t.Failure, &Failure{})
	for ctx.Err() == nil {
		delay, err := t.Step(ctx)
		if err == nil {
			firstFailure = time.Time{}
			failure.err.Store(nil)
			t.Backoff.Reset()
			t.Wakeup.wait(ctx, delay)
			continue
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		if time.Since(firstFailure) > failureReportDelay && ctx.Err() == nil {
			previous := failure.err.Swap(new(fmt.Errorf("%s: %w", t.Name, err)))
			if previous == nil {
				t.Logger.Warn("background task is failing and will be retried", "task", t.Name, "cause", err)
			}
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
