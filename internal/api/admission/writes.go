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
	// targetWriteLatency is two commits of a hard disk that also serves reads.
	targetWriteLatency = 60 * time.Millisecond
	// writeOverheadBytes is the cost of a write without a body.
	writeOverheadBytes = 4 << 10
	// minWriteBytes is over ten times what the design load keeps in flight from one gateway to one set.
	minWriteBytes = 256 << 10
	maxWriteBytes = 128 << 20
	// Each write changes the limit by this fraction of its cost. The limit is stable when one write in five is late,
	// so those that wait for one stalled holder of 16 do not lower it for long.
	lateWriteDivisor   = 2
	timelyWriteDivisor = 8
	// sharingTime is how long a set counts as shared after writes of two owners.
	sharingTime = 10 * time.Second
)

// writeLimiter bounds the bytes of small writes that one gateway has in flight to one set. The
// limit falls while writes are late, unless they all have one owner, who may use everything.
type writeLimiter struct {
	bytes *fair.Semaphore

	mutex           sync.Mutex
	lastOwner       fair.Owner
	ownerChangeTime time.Time
}

func newWriteLimiter() *writeLimiter {
	return &writeLimiter{bytes: fair.NewSemaphore(fair.SemaphoreOptions{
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
}

// AdmitWrite is AdmitRequest for a request that writes one record with bodySize bytes to set.
func (t *Ticket) AdmitWrite(ctx context.Context, set int, bodySize int64) (context.Context, error) {
	t.Release()
	limiter, cost := t.controller.getSetQueues(set).writes, bodySize+writeOverheadBytes
	// The set comes first, so that the writes that wait for a slow set hold no slot.
	permit, err := limiter.bytes.Acquire(ctx, cost)
	if err != nil {
		return ctx, err
	}
	if ctx, err = t.AdmitRequest(ctx); err != nil {
		permit.Release()
		return ctx, err
	}
	t.write = runningWrite{limiter: limiter, permit: permit, owner: fair.GetOwner(ctx), cost: cost, startTime: time.Now()}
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
	}
	l.lastOwner = finished.owner
	isShared := now.Sub(l.ownerChangeTime) < sharingTime
	isLate := now.Sub(finished.startTime) > targetWriteLatency
	occupancy := l.bytes.GetOccupancy()
	var limit int64
	switch {
	case !isShared:
		limit = maxWriteBytes
	case isLate:
		limit = min(occupancy.Limit, occupancy.HeldWeight) - finished.cost/lateWriteDivisor
	default:
		limit = occupancy.Limit + finished.cost/timelyWriteDivisor
	}
	l.bytes.SetLimit(min(max(limit, minWriteBytes), maxWriteBytes))
}
