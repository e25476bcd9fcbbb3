package fair

import (
	"container/list"
	"errors"
	"math"
	"slices"
	"time"
)

// backlogDivisor shortens a queue that has not been empty for MaxWait, to the work of MaxWait/backlogDivisor.
// Such a queue no longer absorbs a burst or a failover. It only adds latency.
const backlogDivisor = 4

// ErrOverloaded is the refusal of work that has waited too long, or would.
var ErrOverloaded = errors.New("too many requests are queued; reduce the request rate")

// Queue holds the work that waits for one resource.
//
// Each owner's work is in arrival order. The next is that of the owner that has been served the least cost since
// the queue was last empty. So a lone owner gets the whole resource, and one that needs less than an
// equal share overtakes the others. Only an owner that needs more builds a backlog, and only that owner is refused.
//
// A Queue neither blocks nor reads a clock, and is not safe for concurrent use. Semaphore shows how to wait in one.
type Queue[Value any] struct {
	// MaxWait is the time after which the caller passes an entry to Expire.
	MaxWait time.Duration
	// MaxCredit bounds the share that an owner can save by not using it, and so the cost that it may be served
	// ahead of all others. It should cover the random bursts of an owner that is below its share.
	MaxCredit int64

	owners     map[Owner]*ownerState
	backlogged []*ownerState // the owners that have entries
	length     int
	// virtualTime is the highest ownerState.virtualTime at which an entry has started.
	virtualTime int64
	// minVirtualTime is where all owners start after the queue was empty: use without contention is free.
	minVirtualTime int64
	// maxVirtualTime is the highest ownerState.virtualTime.
	maxVirtualTime int64
	windowStart    time.Time // of ownerState.current
}

// Entry is one piece of waiting work.
type Entry[Value any] struct {
	Value       Value
	Owner       Owner
	Cost        int64
	ArrivalTime time.Time

	state   *ownerState
	element *list.Element // nil once the entry has left the queue
}

type ownerState struct {
	entries    list.List
	queuedCost int64
	// virtualTime advances by the cost that the owner is served.
	virtualTime int64
	// heldWeight is what the owner holds of a Semaphore.
	heldWeight int64

	// A backlog is divided into intervals of MaxWait. The cost served in one limits the queue in the next.
	intervalStart time.Time
	intervalCost  int64
	maxQueuedCost int64

	previous, current usage
}

// Len returns the number of entries.
func (q *Queue[Value]) Len() int { return q.length }

// CheckBacklog returns ErrOverloaded if further work of owner should be refused instead of pushed.
func (q *Queue[Value]) CheckBacklog(owner Owner, now time.Time) error {
	state := q.getOwnerState(owner, now)
	if state.entries.Len() == 0 {
		return nil
	}
	if elapsed := now.Sub(state.intervalStart); elapsed >= q.MaxWait {
		costPerMaxWait := float64(state.intervalCost) * float64(q.MaxWait) / float64(elapsed)
		state.startInterval(now, int64(costPerMaxWait/backlogDivisor))
	}
	if state.queuedCost < state.maxQueuedCost {
		return nil
	}
	state.current.refusedCount++
	return ErrOverloaded
}

func (s *ownerState) startInterval(now time.Time, maxQueuedCost int64) {
	s.intervalStart = now
	s.intervalCost = 0
	s.maxQueuedCost = maxQueuedCost
}

// Push appends work. All costs of a Queue have one unit, which the caller chooses.
func (q *Queue[Value]) Push(owner Owner, cost int64, value Value, now time.Time) *Entry[Value] {
	if q.length == 0 {
		q.minVirtualTime = q.maxVirtualTime
	}
	state := q.getOwnerState(owner, now)
	if state.entries.Len() == 0 {
		state.virtualTime = max(state.virtualTime, q.virtualTime-q.MaxCredit, q.minVirtualTime)
		state.startInterval(now, math.MaxInt64)
		q.backlogged = append(q.backlogged, state)
	}
	entry := &Entry[Value]{Value: value, Owner: owner, Cost: cost, ArrivalTime: now, state: state}
	entry.element = state.entries.PushBack(entry)
	state.queuedCost += cost
	q.length++
	return entry
}

// MoveToFront makes entry the next of its owner. It is for the rest of work that was interrupted.
func (q *Queue[Value]) MoveToFront(entry *Entry[Value]) {
	entry.state.entries.MoveToFront(entry.element)
}

// Peek returns the entry that should start next, or nil if the queue is empty.
func (q *Queue[Value]) Peek() *Entry[Value] {
	if q.length == 0 {
		return nil
	}
	next := q.backlogged[0]
	for _, state := range q.backlogged[1:] {
		// In a tie, the newer backlog is more likely to be that of an owner below its share.
		if state.virtualTime <= next.virtualTime {
			next = state
		}
	}
	return q.getOldestEntry(next)
}

func (q *Queue[Value]) getOldestEntry(state *ownerState) *Entry[Value] {
	return state.entries.Front().Value.(*Entry[Value])
}

// Pop removes the entry that Peek returns, and charges its cost. The queue must not be empty.
func (q *Queue[Value]) Pop(now time.Time) *Entry[Value] {
	entry := q.Peek()
	q.startEntry(entry, now)
	return entry
}

func (q *Queue[Value]) startEntry(entry *Entry[Value], now time.Time) {
	q.virtualTime = max(q.virtualTime, entry.state.virtualTime)
	q.RecordStart(entry.Owner, entry.Cost, now)
	entry.state.current.waitTime += now.Sub(entry.ArrivalTime)
	q.Remove(entry)
}

// RecordStart charges work that starts without Push, because the resource is free.
func (q *Queue[Value]) RecordStart(owner Owner, cost int64, now time.Time) {
	state := q.getOwnerState(owner, now)
	state.current.startedCount++
	q.chargeCost(state, cost)
}

// CorrectCost charges the measured cost of finished work minus its estimate. The difference may be negative.
func (q *Queue[Value]) CorrectCost(owner Owner, difference int64, now time.Time) {
	q.chargeCost(q.getOwnerState(owner, now), difference)
}

func (q *Queue[Value]) chargeCost(state *ownerState, cost int64) {
	state.virtualTime += cost
	state.intervalCost += cost
	state.current.cost += cost
	q.maxVirtualTime = max(q.maxVirtualTime, state.virtualTime)
}

// Remove drops work that nobody awaits. It reports false if entry has already left the queue.
func (q *Queue[Value]) Remove(entry *Entry[Value]) bool {
	if entry.element == nil {
		return false
	}
	state := entry.state
	state.entries.Remove(entry.element)
	entry.element = nil
	state.queuedCost -= entry.Cost
	q.length--
	if state.entries.Len() == 0 {
		index := slices.Index(q.backlogged, state)
		q.backlogged = slices.Delete(q.backlogged, index, index+1)
	}
	return true
}

// Expire is Remove for an entry that is refused after MaxWait.
func (q *Queue[Value]) Expire(entry *Entry[Value], now time.Time) bool {
	if !q.Remove(entry) {
		return false
	}
	q.getOwnerState(entry.Owner, now).current.refusedCount++
	return true
}

func (q *Queue[Value]) getOwnerState(owner Owner, now time.Time) *ownerState {
	q.advanceWindow(now)
	state := q.owners[owner]
	if state != nil {
		return state
	}
	if q.owners == nil {
		q.owners = map[Owner]*ownerState{}
	}
	state = &ownerState{}
	q.owners[owner] = state
	return state
}
