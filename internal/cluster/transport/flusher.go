package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A socket write costs far more CPU than the small frames in it, so writes are
// rate-limited by a token bucket. See journal/transport-flushing.md.
const (
	// The write interval is the inverse of the sustained write rate over all peers. Within these bounds, it
	// allows writesPerRoundTrip in the round trip of a typical server. Short round trips show idle CPUs, and
	// would make the flush delay of one busy holder most of its requests' latency.
	minWriteInterval   = 30 * time.Microsecond
	maxWriteInterval   = 125 * time.Microsecond
	writesPerRoundTrip = 24
	// writeBurst is the capacity of the bucket: an idle server sends this much at once.
	writeBurst = 128 * maxWriteInterval
	// maxFlushDelay bounds the delay under load. It overrides the write rate.
	maxFlushDelay  = 3 * time.Millisecond
	lazyFlushDelay = 20 * time.Millisecond
)

// flusher writes the small frames of all connections from one goroutine:
// immediately while the write budget lasts, and in periodic rounds under load.
type flusher struct {
	clock               monotonicClock
	getTypicalRoundTrip func() time.Duration
	wakeup              chan struct{}
	// budgetTime is the time from which the write budget permits another write.
	budgetTime atomic.Int64
	// throttled is set from a round that exhausts the budget to one that does not.
	throttled atomic.Bool

	mutex     sync.Mutex
	scheduled [flushNow][]*sender // by urgency
	lazyTimer *time.Timer
}

func newFlusher(clock monotonicClock, getTypicalRoundTrip func() time.Duration) *flusher {
	f := &flusher{clock: clock, getTypicalRoundTrip: getTypicalRoundTrip, wakeup: make(chan struct{}, 1), lazyTimer: time.NewTimer(lazyFlushDelay)}
	f.budgetTime.Store(int64(-writeBurst))
	return f
}

// schedule requests one call of s.flushScheduled(urgency).
func (f *flusher) schedule(s *sender, urgency flushUrgency) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scheduled[urgency] = append(f.scheduled[urgency], s)
	if len(f.scheduled[urgency]) > 1 {
		return
	}
	if urgency == flushLazily {
		f.lazyTimer.Reset(lazyFlushDelay)
		return
	}
	select {
	case f.wakeup <- struct{}{}:
	default:
	}
}

// getDelay returns the time until the budget permits a write; it may be negative.
func (f *flusher) getDelay() time.Duration {
	return time.Duration(f.budgetTime.Load()) - f.clock.now()
}

func (f *flusher) hasBudget() bool { return !f.throttled.Load() && f.getDelay() <= 0 }

func (f *flusher) chargeWrite() {
	now := f.clock.now()
	writeInterval := min(max(f.getTypicalRoundTrip()/writesPerRoundTrip, minWriteInterval), maxWriteInterval)
	for {
		previous := f.budgetTime.Load()
		next := min(max(time.Duration(previous), now-writeBurst)+writeInterval, now+maxFlushDelay)
		if f.budgetTime.CompareAndSwap(previous, int64(next)) {
			return
		}
	}
}

func (f *flusher) run(ctx context.Context) {
	var spare []*sender
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.lazyTimer.C:
			spare = f.flushList(flushLazily, spare)
		case <-f.wakeup:
			spare = f.flushList(flushSoon, spare)
		}
		delay := f.getDelay()
		f.throttled.Store(delay > 0)
		time.Sleep(delay)
	}
}

// flushList flushes the senders scheduled with urgency. It replaces their list
// by the empty list spare and returns the old one, emptied, for reuse.
func (f *flusher) flushList(urgency flushUrgency, spare []*sender) []*sender {
	f.mutex.Lock()
	senders := f.scheduled[urgency]
	f.scheduled[urgency] = spare
	f.mutex.Unlock()
	for _, s := range senders {
		s.flushScheduled(urgency)
	}
	clear(senders)
	return senders[:0]
}

// flushAll writes all scheduled frames that the sockets accept without blocking.
func (f *flusher) flushAll() {
	f.flushList(flushSoon, nil)
	f.flushList(flushLazily, nil)
}
