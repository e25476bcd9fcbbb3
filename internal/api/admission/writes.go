package admission

import (
	"context"
	"sync"
	"time"

	"skerry/internal/base/fair"
)

// A small write goes to every disk of its set, and each commit takes all writes that have arrived. One owner's
// bytes therefore delay everyone's commits, and no disk can reorder them. They must wait at the gateways.
// See journal/fair-queue.md.
const (
	// A write is late if it exceeds targetWriteLatency, which is two commits of a hard disk that also
	// serves reads, and also baseLatencyFactor times the latency that no limit can lower, unless the set is write-bound.
	targetWriteLatency = 60 * time.Millisecond
	baseLatencyFactor  = 2
	// baseLatencySampleCount is the time constant of that latency's moving average, in writes.
	baseLatencySampleCount = 32
	// The average starts with initialSampleCount latencies of 0, so that it follows the first few writes, but not a single one.
	initialSampleCount = 3
	// writeOverheadBytes is the cost of a write without a body.
	writeOverheadBytes = 4 << 10
	// minWriteBytes is over ten times what the design load keeps in flight from one gateway to one set.
	minWriteBytes = 256 << 10
	maxWriteBytes = 128 << 20
	// Each write changes the limit by this fraction of its cost. The limit is stable when one write in five is late,
	// so those that wait for one stalled holder of 16 do not lower it for long.
	lateWriteDivisor   = 2
	timelyWriteDivisor = 8
	// A write that has waited this long raises the limit by its whole cost, even if it is late, unless the set is write-bound.
	// So stalls of a set cannot lower the limit until writes are refused.
	excessiveWriteWait = maxProcessorWait / 8
	// One that has waited this long lifts the limit. On a slow set, doubling it in each round trip would not drain the queue in time.
	maxWriteWait = maxProcessorWait / 4
	// After writes of two owners, a set counts as shared for sharingTime, and at most for sharingWriteCount
	// writes. So an owner with a negligible part of the writes cannot throttle the others.
	sharingTime       = 10 * time.Second
	sharingWriteCount = 32
)

// writeLimiter bounds the bytes of small writes that one gateway has in flight to one set. The
// limit falls while writes are late, unless they all have one owner, who may use everything.
type writeLimiter struct {
	bytes *fair.Semaphore
	// isWriteBound tells a set that all gateways together load with writes from one that is slow
	// for another reason. The latencies of this gateway's writes are the same in both.
	isWriteBound func() bool

	mutex           sync.Mutex
	lastOwner       fair.Owner
	ownerChangeTime time.Time
	// consecutiveCount is the number of writes since ownerChangeTime.
	consecutiveCount int
	// baseLatency is the mean latency of the writes that the lowest limit would have admitted too.
	baseLatency time.Duration
	// sampleCount is the number of writes in baseLatency, up to baseLatencySampleCount.
	sampleCount int
}

func newWriteLimiter(isWriteBound func() bool) *writeLimiter {
	return &writeLimiter{isWriteBound: isWriteBound, sampleCount: initialSampleCount, bytes: fair.NewSemaphore(fair.SemaphoreOptions{
		Limit: maxWriteBytes, IsLimitSoft: true, MaxWait: maxProcessorWait, MaxCredit: minWriteBytes,
	})}
}

// runningWrite is a write that a writeLimiter has admitted. The zero value is none.
type runningWrite struct {
	limiter   *writeLimiter
	permit    *fair.Permit
	owner     fair.Owner
	cost      int64
	startTime time.Time
	waitTime  time.Duration // before startTime
	// fitsMinLimit is true if at most minWriteBytes of other writes were in flight at startTime.
	fitsMinLimit bool
}

// AdmitWrite is AdmitRequest for a request that writes one record with bodySize bytes to set.
func (t *Ticket) AdmitWrite(ctx context.Context, set int, bodySize int64) (context.Context, error) {
	t.Release()
	limiter, cost := t.controller.getSetQueues(set).writes, bodySize+writeOverheadBytes
	arrivalTime := time.Now()
	// The set comes first, so that the writes that wait for a slow set hold no slot.
	permit, err := limiter.bytes.Acquire(ctx, cost)
	if err != nil {
		return ctx, err
	}
	if ctx, err = t.AdmitRequest(ctx); err != nil {
		permit.Release()
		return ctx, err
	}
	t.write = runningWrite{
		limiter: limiter, permit: permit, owner: fair.GetOwner(ctx), cost: cost, startTime: time.Now(), waitTime: time.Since(arrivalTime),
		fitsMinLimit: limiter.bytes.GetOccupancy().HeldWeight-cost <= minWriteBytes,
	}
	return ctx, nil
}

func (w *runningWrite) finish() {
	if w.limiter != nil {
		w.limiter.adjustLimit(w, time.Now())
		w.permit.Release()
		*w = runningWrite{}
	}
}

func (l *writeLimiter) adjustLimit(finished *runningWrite, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lastOwner.IsAccessKey() && l.lastOwner != finished.owner {
		l.ownerChangeTime = now
		l.consecutiveCount = 0
	}
	l.consecutiveCount++
	l.lastOwner = finished.owner
	isWriteBound := l.isWriteBound()
	isShared := now.Sub(l.ownerChangeTime) < sharingTime && l.consecutiveCount <= sharingWriteCount
	latency := now.Sub(finished.startTime)
	if finished.fitsMinLimit {
		l.sampleCount = min(l.sampleCount+1, baseLatencySampleCount)
		l.baseLatency += (latency - l.baseLatency) / time.Duration(l.sampleCount)
	}
	isLate := latency > targetWriteLatency && (isWriteBound || latency > baseLatencyFactor*l.baseLatency)
	occupancy := l.bytes.GetOccupancy()
	var limit int64
	switch {
	case !isShared, finished.waitTime > maxWriteWait && !isWriteBound:
		limit = maxWriteBytes
	case finished.waitTime > excessiveWriteWait && !isWriteBound:
		limit = occupancy.Limit + finished.cost
	case isLate:
		limit = min(occupancy.Limit, occupancy.HeldWeight) - finished.cost/lateWriteDivisor
	default:
		limit = occupancy.Limit + finished.cost/timelyWriteDivisor
	}
	l.bytes.SetLimit(min(max(limit, minWriteBytes), maxWriteBytes))
}
