package admission

import (
	"context"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/cluster/credit"
)

const (
	// A response is slow after slowResponseDelay, plus its size at minResponseBytesPerSecond. The delay is well below maxBulkWait.
	slowResponseDelay         = 5 * time.Second
	minResponseBytesPerSecond = 1 << 20
	slowResponseCheckInterval = time.Second
)

// Ticket is what one request holds. Each method that acquires a slot or buffers first releases what
// the ticket held before, which rules out deadlock. A Ticket is not safe for concurrent use.
//
// A wait fails with fair.ErrOverloaded, or with the error of its context.
type Ticket struct {
	controller               *Controller
	slot, buffers, batchKeys *fair.Permit
	transfer                 *Transfer // may release buffers early, and replace them
	write                    credit.Permit
}

// NewTicket returns a ticket that holds nothing.
func (c *Controller) NewTicket() Ticket { return Ticket{controller: c} }

// AdmitRequest waits until a small request may execute. The returned context supports fair.ReleasePermit.
func (t *Ticket) AdmitRequest(ctx context.Context) (_ context.Context, err error) {
	t.Release()
	t.controller.processors.scheduleSample()
	t.slot, err = t.controller.processors.slots.Acquire(ctx, 1)
	return fair.WithPermit(ctx, t.slot), err
}

// AdmitAnonymous waits until a request may do work before its authentication.
func (t *Ticket) AdmitAnonymous(ctx context.Context) (_ context.Context, err error) {
	t.Release()
	ctx = fair.WithOwner(ctx, fair.Anonymous)
	t.slot, err = t.controller.anonymous.Acquire(ctx, 1)
	return ctx, err
}

// ReserveBuffers waits for byteCount bytes of pool.
func (t *Ticket) ReserveBuffers(ctx context.Context, pool Pool, byteCount int64) (err error) {
	t.Release()
	t.buffers, err = t.controller.pools[pool].Acquire(ctx, byteCount)
	return err
}

// ReserveResponse is ReserveBuffers for a document that occupies its byteCount bytes already.
// It fails at once if too many such bytes are waiting.
func (t *Ticket) ReserveResponse(ctx context.Context, byteCount int64) error {
	t.Release()
	waiting, err := t.controller.waitingResponses.Acquire(ctx, byteCount)
	if err != nil {
		return err
	}
	defer waiting.Release()
	return t.ReserveBuffers(ctx, Documents, byteCount)
}

// WatchResponse calls abort if a reserved response of byteCount bytes is slow while its owner blocks the Documents pool.
// Unlike a transfer, it cannot return its memory in any other way. abort is not called after stop has returned.
func (c *Controller) WatchResponse(ctx context.Context, byteCount int64, abort func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // A canceled request can still be blocked in a write.
	var watcher sync.WaitGroup
	watcher.Go(func() {
		delay := slowResponseDelay + time.Duration(byteCount)*time.Second/minResponseBytesPerSecond
		for ; clock.Sleep(ctx, delay); delay = slowResponseCheckInterval {
			if c.pools[Documents].IsOwnerBlocking(fair.GetOwner(ctx)) {
				abort()
				return
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// StartTransfer is ReserveBuffers for a body that is streamed at the rate of the client.
func (t *Ticket) StartTransfer(ctx context.Context, pool Pool, byteCount int64) (*Transfer, error) {
	if err := t.ReserveBuffers(ctx, pool, byteCount); err != nil {
		return nil, err
	}
	t.transfer = startTransfer(ctx, t.controller.pools[pool], byteCount, t.buffers)
	return t.transfer, nil
}

// Release returns what the ticket holds, if anything.
func (t *Ticket) Release() {
	t.write.Release()
	t.slot.Release()
	t.buffers.Release()
	t.batchKeys.Release()
	if t.transfer != nil {
		t.transfer.finish()
		t.transfer = nil
	}
}
