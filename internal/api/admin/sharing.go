package admin

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"skerry/internal/base/combine"
)

// maxCombiningDelay is how long a request for an exact answer waits for the end of an earlier evaluation.
const maxCombiningDelay = 250 * time.Millisecond

// sharedResult lets concurrent and frequent callers share one evaluation.
type sharedResult[T any] struct {
	evaluations singleflight.Group // serializes access to evaluatedAt
	evaluatedAt time.Time
	latest      atomic.Pointer[T]
}

// getResult evaluates at most once per readinessMaxAge.
func (r *sharedResult[T]) getResult(ctx context.Context, evaluate func() T) *T {
	return r.getResultUnless(ctx, func(_ *T, age time.Duration) bool { return age >= readinessMaxAge }, evaluate)
}

// getResultUnless evaluates if the previous result isOutdated. It returns that result, or nil, if ctx ends first.
// The evaluation then continues.
func (r *sharedResult[T]) getResultUnless(ctx context.Context, isOutdated func(previous *T, age time.Duration) bool, evaluate func() T) *T {
	done := r.evaluations.DoChan("", func() (any, error) {
		if previous := r.latest.Load(); previous == nil || isOutdated(previous, time.Since(r.evaluatedAt)) {
			r.latest.Store(new(evaluate()))
			r.evaluatedAt = time.Now()
		}
		return nil, nil
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
	return r.latest.Load()
}

// combinedResult gives each caller the result of an evaluation that started after its call. All who wait together share one.
type combinedResult[T any] struct {
	group *combine.Group[noArguments, T]
}

func newCombinedResult[T any]() combinedResult[T] {
	return combinedResult[T]{combine.NewGroup[noArguments, T](1, maxCombiningDelay)}
}

// getResult fails only if ctx ends. Others may wait for evaluate, so that must not depend on ctx.
func (r combinedResult[T]) getResult(ctx context.Context, evaluate func() T) (T, error) {
	return r.group.Do(ctx, noArguments{}, func() (T, bool) { return evaluate(), true })
}
