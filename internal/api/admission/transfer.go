package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
)

// A client is slow if the server is waiting for it at the end of an interval in which less than
// minBytesPerInterval moved. That is 1 MiB/s, at which a full pool would saturate 10 Gbit/s.
const (
	rateCheckInterval   = 250 * time.Millisecond
	minBytesPerInterval = 256 << 10
	// preemptedBytesPerSecond makes a transfer without buffers as cheap as that of a slow client.
	preemptedBytesPerSecond = 768 << 10
)

// Transfer is the admission of a streamed upload or download. It returns its buffers as soon as
// its client proves slow, so that such clients cannot fill a pool. Package extent keeps only
// small buffers for a slow transfer, and package httpserver bounds their number.
//
// A transfer is preempted if its owner holds more than an equal share that another waits for.
// It then returns its buffers too, queues for them again, and runs at a slow client's rate meanwhile.
type Transfer struct {
	isWaitingForClient atomic.Bool
	isPreempted        atomic.Bool
	intervalBytes      atomic.Int64
	lastByteCount      atomic.Int64 // of the latest TrackClientIO

	ctx       context.Context
	cancel    context.CancelFunc
	pool      *fair.Semaphore
	byteCount int64

	mutex   sync.Mutex // protects the fields below
	buffers *fair.Permit
	timer   *time.Timer // nil after finish
}

func startTransfer(ctx context.Context, pool *fair.Semaphore, byteCount int64, buffers *fair.Permit) *Transfer {
	t := &Transfer{pool: pool, byteCount: byteCount, buffers: buffers}
	t.ctx, t.cancel = context.WithCancel(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(rateCheckInterval, t.checkRate)
	return t
}

func (t *Transfer) checkRate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	movedBytes := t.intervalBytes.Swap(0)
	switch {
	case t.timer == nil:
	case movedBytes < minBytesPerInterval && t.isWaitingForClient.Load():
		t.buffers.Release()
	case t.pool.IsOwnerDisplacing(fair.GetOwner(t.ctx)):
		t.isPreempted.Store(true)
		t.buffers.Release()
		go t.reacquireBuffers()
	default:
		t.timer.Reset(rateCheckInterval)
	}
}

// reacquireBuffers ends a preemption. It returns at the latest when the transfer finishes.
func (t *Transfer) reacquireBuffers() {
	buffers, err := t.pool.AcquireAdmitted(t.ctx, t.byteCount)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil || t.timer == nil {
		buffers.Release()
		return
	}
	t.buffers = buffers
	t.isPreempted.Store(false)
	t.timer.Reset(rateCheckInterval)
}

// TrackClientIO calls a Read or Write that may wait for the client. t may be nil.
func (t *Transfer) TrackClientIO(move func([]byte) (int, error), p []byte) (int, error) {
	if t == nil {
		return move(p)
	}
	t.isWaitingForClient.Store(true)
	n, err := move(p)
	t.intervalBytes.Add(int64(n))
	t.isWaitingForClient.Store(false)
	t.lastByteCount.Store(int64(n))
	return n, err
}

// DelayIfPreempted precedes each TrackClientIO. It is separate, because its time must not count as a wait for the client. t may be nil.
func (t *Transfer) DelayIfPreempted() {
	if t != nil && t.isPreempted.Load() {
		clock.Sleep(t.ctx, time.Duration(t.lastByteCount.Load())*time.Second/preemptedBytesPerSecond)
	}
}

func (t *Transfer) finish() {
	t.cancel()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffers.Release()
	t.timer.Stop()
	t.timer = nil
}
