package transport

import (
	"context"
	"slices"
	"sync"
)

// The requests for a hot key can exceed what one holder can receive. If they queued in its sockets, it
// would look stalled, and the failovers would multiply the load. A gateway therefore limits its calls
// to a peer whose round trip shows such a queue, and keeps the excess. See journal/overloaded-holders.md.
const (
	// A peer is congested at half of the round trip that makes it slow.
	congestionFactor = slowFactor / 2
	congestionMargin = slowMargin / 2

	minCallLimit = 4
	maxCallLimit = 1 << 16
)

// callLimiter bounds the concurrent calls to one peer. The zero value has no limit before its first tick.
type callLimiter struct {
	mutex     sync.Mutex
	limit     int
	callCount int
	waiters   []chan struct{} // oldest first; closed on admission
}

// tryAdmit returns nil, or a channel that is closed when the call is admitted.
func (l *callLimiter) tryAdmit() chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limit == 0 || l.callCount < l.limit {
		l.callCount++
		return nil
	}
	admitted := make(chan struct{})
	l.waiters = append(l.waiters, admitted)
	return admitted
}

// release ends a call that was admitted, or that still waits for the channel admitted.
func (l *callLimiter) release(admitted chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if admitted != nil {
		if index := slices.Index(l.waiters, admitted); index >= 0 {
			l.waiters = slices.Delete(l.waiters, index, index+1)
			return
		}
	}
	l.callCount--
	l.admitWaitersLocked()
}

func (l *callLimiter) admitWaitersLocked() {
	for len(l.waiters) > 0 && l.callCount < l.limit {
		l.callCount++
		close(l.waiters[0])
		l.waiters = l.waiters[1:]
	}
}

// advanceTick accounts for one healthTick.
func (l *callLimiter) advanceTick(isResponsive, isCongested bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !isResponsive || l.limit == 0:
		l.limit = maxCallLimit // The waiting calls choose another holder.
	case isCongested:
		l.limit = max(min(l.limit, l.callCount)*3/4, minCallLimit)
	case len(l.waiters) > 0:
		l.limit += l.limit/8 + 1 // All gateways raise their limits together.
	default:
		l.limit = min(2*l.limit, maxCallLimit)
	}
	l.admitWaitersLocked()
}

// AdmitCall waits while peer is congested and has its limit of admitted calls. Unless it fails, ReleaseCall must follow.
func (t *Transport) AdmitCall(ctx context.Context, peer int) (hasWaited bool, err error) {
	limiter := &t.getPeer(peer).limiter
	admitted := limiter.tryAdmit()
	if admitted == nil {
		return false, nil
	}
	select {
	case <-admitted:
		return true, nil
	case <-ctx.Done():
		limiter.release(admitted)
		return true, ctx.Err()
	}
}

// ReleaseCall ends the effect of one AdmitCall.
func (t *Transport) ReleaseCall(peer int) { t.getPeer(peer).limiter.release(nil) }
