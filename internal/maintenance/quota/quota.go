// Package quota refuses writes into buckets that are full.
//
// Each gateway decides by itself, from a periodic measurement of the cluster plus what it has
// admitted since. A write below the quota therefore costs no message, and the quota is not exact.
package quota

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/object/codec"
)

// ErrExceeded reports a write that would take its bucket over its quota.
var ErrExceeded = errors.New("bucket quota exceeded")

const (
	// The cost of a measurement grows with the number of quotas, and so does its interval.
	baseInterval     = 5 * time.Second
	intervalPerQuota = 20 * time.Millisecond
	// minIntervalDivisor limits how much more often refused writes can cause a measurement.
	minIntervalDivisor = 10
	// refreshTimeout bounds the wait for a measurement.
	refreshTimeout = 1500 * time.Millisecond
	// maxWaiterCount keeps the writes into a full bucket from taking all request slots of the gateway.
	maxWaiterCount = 128
)

// Options are the dependencies of an Enforcer.
type Options struct {
	ListQuotas   func(context.Context) (map[string]int64, error)
	MeasureUsage func(ctx context.Context, buckets []string) (map[string]codec.Usage, error)
	Logger       *slog.Logger
}

// Enforcer applies the quotas on one gateway. It is safe for concurrent use.
type Enforcer struct {
	options Options
	current atomic.Pointer[measurement]
	wakeup  worker.Wakeup
	cancel  context.CancelFunc
	running sync.WaitGroup
	// startedCount numbers the measurements.
	startedCount atomic.Uint64
	waiterCount  atomic.Int64
}

type measurement struct {
	number   uint64
	budgets  map[string]*budget // by bucket; read-only
	replaced chan struct{}
}

type budget struct {
	maxBytes  int64
	usedBytes atomic.Int64 // measured, plus admitted since
}

// NewEnforcer returns an Enforcer that knows no quota until Start.
func NewEnforcer() *Enforcer {
	e := &Enforcer{wakeup: worker.NewWakeup()}
	e.current.Store(&measurement{replaced: make(chan struct{})})
	return e
}

// Start begins the periodic measurements. While they fail, the last one stays in force.
func (e *Enforcer) Start(options Options) {
	e.options = options
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel = cancel
	task := worker.Task{
		Name: "quota measurement", Step: e.measureBuckets, Wakeup: e.wakeup, Logger: e.options.Logger,
		Backoff: clock.Backoff{Min: 100 * time.Millisecond, Max: baseInterval},
	}
	e.running.Go(func() { task.Run(ctx) })
}

// Close stops a started Enforcer and waits for it.
func (e *Enforcer) Close() {
	e.cancel()
	e.running.Wait()
}

func (e *Enforcer) measureBuckets(ctx context.Context) (delay time.Duration, err error) {
	next := &measurement{number: e.startedCount.Add(1), budgets: map[string]*budget{}, replaced: make(chan struct{})}
	limits, err := e.options.ListQuotas(ctx)
	if err != nil {
		return 0, err
	}
	if len(limits) > 0 {
		usage, err := e.options.MeasureUsage(ctx, slices.Sorted(maps.Keys(limits)))
		if err != nil {
			return 0, err
		}
		for bucket, maxBytes := range limits {
			next.budgets[bucket] = &budget{maxBytes: maxBytes}
			next.budgets[bucket].usedBytes.Store(usage[bucket].ObjectBytes + usage[bucket].UploadBytes)
		}
	}
	close(e.current.Swap(next).replaced)
	interval := baseInterval + time.Duration(len(limits))*intervalPerQuota
	minInterval := interval / minIntervalDivisor
	clock.Sleep(ctx, minInterval)
	return interval - minInterval, nil
}

// Refresh waits up to refreshTimeout for a measurement that starts after the call.
func (e *Enforcer) Refresh(ctx context.Context) {
	lastStarted := e.startedCount.Load()
	e.wakeup.Send()
	defer e.waiterCount.Add(-1)
	if e.waiterCount.Add(1) <= maxWaiterCount {
		e.waitForMeasurement(ctx, lastStarted+1)
	}
}

// WaitUntilLoaded waits up to refreshTimeout for the first measurement.
func (e *Enforcer) WaitUntilLoaded(ctx context.Context) { e.waitForMeasurement(ctx, 1) }

func (e *Enforcer) waitForMeasurement(ctx context.Context, minNumber uint64) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	for current := e.current.Load(); current.number < minNumber; current = e.current.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// AdmitWrite counts size bytes against the quota of bucket, or returns ErrExceeded.
func (e *Enforcer) AdmitWrite(ctx context.Context, bucket string, size int64) error {
	if e.reserveBytes(bucket, size) == nil {
		return nil
	}
	// The count overlooks deletions, overwrites and failed writes since the measurement.
	e.Refresh(ctx)
	return e.reserveBytes(bucket, size)
}

func (e *Enforcer) reserveBytes(bucket string, size int64) error {
	limited := e.current.Load().budgets[bucket]
	if limited == nil {
		return nil
	}
	for {
		used := limited.usedBytes.Load()
		if size > limited.maxBytes-used {
			return fmt.Errorf("%w: %d bytes are in use, the write has %d, and the quota is %d", ErrExceeded, used, size, limited.maxBytes)
		}
		if limited.usedBytes.CompareAndSwap(used, used+size) {
			return nil
		}
	}
}
