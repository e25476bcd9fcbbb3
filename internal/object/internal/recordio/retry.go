// Package recordio holds the record access that the bucket, object and upload protocols share:
// compare-and-swap by revision, its retry loop, and scans across pages.
package recordio

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/object/s3error"
)

const (
	// MaxConcurrency bounds the record operations that one request runs at once.
	MaxConcurrency = 64

	// MaxAttemptCount ends a compare-and-swap loop after about 5 s of backoff.
	MaxAttemptCount = 48
	maxBackoff      = 250 * time.Millisecond

	// TakeoverTimeout is how long a request waits for another one's bucket deletion
	// or upload completion before it cancels that operation. It affects only liveness.
	TakeoverTimeout = 2 * time.Second
	pollInterval    = 20 * time.Millisecond

	// cleanupTimeout bounds work that continues after its client has disconnected.
	cleanupTimeout = 5 * time.Second
)

// ErrConflict makes RetryOnConflict run another attempt.
var ErrConflict = errors.New("record changed concurrently")

// RetryOnConflict repeats attempt, with randomized backoff, while it returns ErrConflict.
func RetryOnConflict(ctx context.Context, attempt func() error) error {
	backoff := clock.Backoff{Min: time.Millisecond, Max: maxBackoff, HasJitter: true}
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if !errors.Is(err, ErrConflict) {
			return err
		}
		if attemptCount == MaxAttemptCount {
			return fmt.Errorf("%w: attemptCount=%d: %v", s3error.ErrOperationAborted, attemptCount, err)
		}
		if !backoff.Sleep(ctx) {
			return ctx.Err()
		}
	}
}

// WaitUntil polls isDone for at most timeout and returns its last result.
func WaitUntil(ctx context.Context, timeout time.Duration, isDone func() (bool, error)) (bool, error) {
	deadline := time.Now().Add(timeout)
	for {
		done, err := isDone()
		if done || err != nil || !time.Now().Before(deadline) {
			return done, err
		}
		if !clock.Sleep(ctx, pollInterval) {
			return false, ctx.Err()
		}
	}
}

// RunConcurrently calls task for each index below count and returns each call's error.
func RunConcurrently(count int, task func(index int) error) []error {
	results := make([]error, count)
	worker.RunConcurrently(results, MaxConcurrency, func(index int, _ error) { results[index] = task(index) })
	return results
}

// NewCleanupContext returns a context that outlasts the cancellation of ctx, for at most cleanupTimeout.
func NewCleanupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
}
