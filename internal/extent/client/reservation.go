package client

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// An upload may keep memory for stripes that its client has not begun to send for these times.
const (
	minReservationTime = 500 * time.Millisecond
	// maxReservationTime applies while the disks are backlogged.
	maxReservationTime = 2 * time.Second
)

// stripeReservation is memory for the next stripes of one extent. A nil one is empty.
//
// An upload that got its buffers one at a time from a contended budget would have one unit at each disk, and
// every unit would cost a seek. See journal/upload-seeks.md.
type stripeReservation struct {
	budget    *semaphore.Weighted
	byteCount atomic.Int64
}

// newStripeReservation takes over byteCount bytes that the caller has acquired from budget.
func newStripeReservation(budget *semaphore.Weighted, byteCount int64, isBacklogged func() bool) *stripeReservation {
	if byteCount == 0 {
		return nil
	}
	r := &stripeReservation{budget: budget}
	r.byteCount.Store(byteCount)
	time.AfterFunc(minReservationTime, func() {
		if r.byteCount.Load() > 0 && isBacklogged() {
			time.AfterFunc(maxReservationTime-minReservationTime, r.release)
		} else {
			r.release()
		}
	})
	return r
}

// takeBytes passes size bytes to the caller, who returns them to the budget. It reports whether r had that many.
func (r *stripeReservation) takeBytes(size int64) bool {
	if r == nil {
		return false
	}
	byteCount := r.byteCount.Load()
	return byteCount >= size && r.byteCount.CompareAndSwap(byteCount, byteCount-size)
}

// release returns the remaining bytes to the budget. It is idempotent.
func (r *stripeReservation) release() {
	if r != nil {
		r.budget.Release(r.byteCount.Swap(0))
	}
}
