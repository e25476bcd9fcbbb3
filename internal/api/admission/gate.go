package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A queue takes burstQueueFactor times the gate's concurrency for up to
	// burstDuration, which outlasts a failover. A queue that has not drained by
	// then indicates overload, where waiting only adds latency, so it shrinks to
	// the concurrency divided by overloadQueueDivisor.
	burstQueueFactor     = 4
	burstDuration        = 3 * time.Second
	overloadQueueDivisor = 4
	// queueTimeout leaves time to execute within deltalake's 30-second timeout.
	queueTimeout = 15 * time.Second

	// Receiving and refusing a request costs about a quarter of serving it, so
	// clients that retry at once can spend all CPU time on refusals. Refusals
	// beyond this rate for each processor are delayed, which keeps their
	// connections silent. See journal/s3-admission.md.
	refusalsPerSecond = 500
	maxRefusalDelay   = 3 * time.Second
)

// ErrSlowDown is the refusal of a request that waited too long, or would have.
var ErrSlowDown = errors.New("the server is overloaded; reduce the request rate")

// gate is a weighted FIFO semaphore with a bounded queue.
type gate struct {
	semaphore   *semaphore.Weighted
	capacity    int64
	concurrency int64 // number of typical holders that fit in capacity

	used, queued atomic.Int64
	queuedSince  atomic.Pointer[time.Time] // when the queue last became non-empty
}

func newGate(capacity, typicalWeight int64) *gate {
	capacity = max(capacity, typicalWeight)
	g := &gate{semaphore: semaphore.NewWeighted(capacity), capacity: capacity, concurrency: capacity / typicalWeight}
	g.queuedSince.Store(new(time.Now()))
	return g
}

// permit is a held share of a gate. The zero value holds nothing.
type permit struct {
	gate   *gate
	weight int64
	cpu    *cpuGate // set if the permit includes one of its slots
}

func (p *permit) release() {
	if p.cpu != nil {
		p.cpu.release()
		p.cpu = nil
	}
	if p.gate != nil {
		p.gate.used.Add(-p.weight)
		p.gate.semaphore.Release(p.weight)
		p.gate = nil
	}
}

func (g *gate) acquire(ctx context.Context, weight int64) (permit, error) {
	weight = min(weight, g.capacity)
	if !g.semaphore.TryAcquire(weight) && !g.waitInQueue(ctx, weight) {
		return permit{}, ErrSlowDown
	}
	g.used.Add(weight)
	return permit{gate: g, weight: weight}, nil
}

func (g *gate) waitInQueue(ctx context.Context, weight int64) (acquired bool) {
	queueLength := g.queued.Add(1)
	defer g.queued.Add(-1)
	if queueLength == 1 {
		g.queuedSince.Store(new(time.Now()))
	}
	maxLength := g.concurrency * burstQueueFactor
	if time.Since(*g.queuedSince.Load()) > burstDuration {
		maxLength = g.concurrency / overloadQueueDivisor
	}
	if queueLength > maxLength {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	return g.semaphore.Acquire(ctx, weight) == nil
}

// refusalSchedule spaces SlowDown responses by interval, up to maxRefusalDelay.
type refusalSchedule struct {
	interval time.Duration

	mutex sync.Mutex
	next  time.Time
}

func (s *refusalSchedule) reserveDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	delay := min(max(s.next.Sub(now), 0), maxRefusalDelay)
	s.next = now.Add(delay + s.interval)
	return delay
}
