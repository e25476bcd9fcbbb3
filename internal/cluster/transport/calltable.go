package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	noDeadline = time.Duration(math.MaxInt64)
	// callOverhead is charged per call in addition to its payload, so that
	// request credit also bounds the number of calls.
	callOverhead = 256
	// An expiry scan visits every pending call, so the interval between scans
	// grows with their number. This keeps a stalled peer's cost near 1% of a core.
	minExpiryInterval     = time.Millisecond
	expiryIntervalPerCall = 2 * time.Microsecond
)

// getRequestCredit returns the limit on unanswered request bytes to one peer.
// The last request admitted may exceed it.
func getRequestCredit(class Class) int {
	return [ClassCount]int{Control: 8 << 20, Small: 32 << 20, Bulk: 64 << 20, Heal: 64 << 20}[class]
}

type pendingCall struct {
	done     func(Payload, error)
	deadline time.Duration
	size     int
	class    Class
}

// callTable tracks a session's unanswered outgoing calls, their credit and their
// deadlines. Whoever removes a call completes it, outside the mutex.
type callTable struct {
	clock    monotonicClock
	onExpiry func(id uint64, class Class)

	mutex          sync.Mutex
	calls          map[uint64]pendingCall // nil once closed
	lastID         uint64
	usedCredit     [ClassCount]int
	creditReleased [ClassCount]chan struct{} // nil without waiters
	timer          *time.Timer
	timerDeadline  time.Duration
}

func newCallTable(clock monotonicClock, onExpiry func(id uint64, class Class)) *callTable {
	return &callTable{clock: clock, onExpiry: onExpiry, calls: map[uint64]pendingCall{}, timerDeadline: noDeadline}
}

// add registers call and returns its ID, or errQueueFull if its class has no credit.
func (t *callTable) add(call pendingCall) (uint64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addLocked(call)
}

func (t *callTable) addLocked(call pendingCall) (uint64, error) {
	if t.calls == nil {
		return 0, errNotConnected
	}
	if t.usedCredit[call.class] >= getRequestCredit(call.class) {
		return 0, errQueueFull
	}
	t.usedCredit[call.class] += call.size + callOverhead
	t.lastID++
	t.calls[t.lastID] = call
	t.scheduleExpiryLocked(call.deadline)
	return t.lastID, nil
}

// waitAndAdd is like add, but waits for credit until ctx ends.
func (t *callTable) waitAndAdd(ctx context.Context, call pendingCall) (uint64, error) {
	for ctx.Err() == nil {
		t.mutex.Lock()
		id, err := t.addLocked(call)
		if !errors.Is(err, errQueueFull) {
			t.mutex.Unlock()
			return id, err
		}
		if t.creditReleased[call.class] == nil {
			t.creditReleased[call.class] = make(chan struct{})
		}
		released := t.creditReleased[call.class]
		t.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
	}
	return 0, fmt.Errorf("%w: %w", ErrNotSent, convertContextError(ctx))
}

func (t *callTable) remove(id uint64) (pendingCall, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call, found := t.calls[id]
	if found {
		t.removeLocked(id, call)
	}
	return call, found
}

func (t *callTable) removeLocked(id uint64, call pendingCall) {
	delete(t.calls, id)
	t.usedCredit[call.class] -= call.size + callOverhead
	if released := t.creditReleased[call.class]; released != nil {
		close(released)
		t.creditReleased[call.class] = nil
	}
}

func (t *callTable) countCalls() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.calls)
}

// scheduleExpiryLocked makes the timer fire no later than deadline.
func (t *callTable) scheduleExpiryLocked(deadline time.Duration) {
	if deadline >= t.timerDeadline {
		return
	}
	t.timerDeadline = deadline
	if delay := deadline - t.clock.now(); t.timer == nil {
		t.timer = time.AfterFunc(delay, t.expireCalls)
	} else {
		t.timer.Reset(delay)
	}
}

// removeDueLocked removes the calls whose deadline is at most limit. It also
// returns the earliest remaining deadline.
func (t *callTable) removeDueLocked(limit time.Duration) (due map[uint64]pendingCall, next time.Duration) {
	due, next = map[uint64]pendingCall{}, noDeadline
	for id, call := range t.calls {
		if call.deadline <= limit {
			due[id] = call
			t.removeLocked(id, call)
		} else {
			next = min(next, call.deadline)
		}
	}
	return due, next
}

func (t *callTable) expireCalls() {
	t.mutex.Lock()
	now := t.clock.now()
	expired, next := t.removeDueLocked(now)
	t.timerDeadline = noDeadline
	t.scheduleExpiryLocked(max(next, now+minExpiryInterval+time.Duration(len(t.calls))*expiryIntervalPerCall))
	t.mutex.Unlock()

	for id, call := range expired {
		t.onExpiry(id, call.class)
	}
	failCalls(expired, ErrTimeout)
}

// close fails all pending calls and refuses new ones.
func (t *callTable) close() {
	t.mutex.Lock()
	pending, _ := t.removeDueLocked(noDeadline)
	t.calls = nil
	if t.timer != nil {
		t.timer.Stop()
	}
	t.mutex.Unlock()
	failCalls(pending, ErrDisconnected)
}

// failCalls completes calls with err in the order in which they were sent.
func failCalls(calls map[uint64]pendingCall, err error) {
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		calls[id].done(Payload{}, err)
	}
}
