package lock

import (
	"cmp"
	"slices"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
)

const (
	// A holder loses a lock after revocationCheckCount checks without a release,
	// or at the first check that finds it unresponsive. The limit leaves time for
	// a commit on busy hard disks.
	revocationCheckInterval = 50 * time.Millisecond
	revocationCheckCount    = 10
)

// Priority orders conflicting requests: the oldest wins. Clock skew affects only fairness.
type Priority struct {
	StartTime uint64 // Unix nanoseconds of the holder's first attempt
	Position  int    // of the holder
}

// Compare returns a negative number if p wins against other.
func (p Priority) Compare(other Priority) int {
	return cmp.Or(cmp.Compare(p.StartTime, other.StartTime), cmp.Compare(p.Position, other.Position))
}

// Request asks for a key lock.
type Request struct {
	Priority
	Token uint64 // 0 requests a read lock
}

// Mode returns the kind of lock that r asks for.
func (r Request) Mode() Mode {
	if r.Token == 0 {
		return Read
	}
	return Write
}

type waiter struct {
	Request
	done func(error)
}

// waitQueue holds the requests for one key that conflict with its holders, oldest first.
type waitQueue struct {
	key        string
	waiters    []waiter
	checkCount int // since the latest grant
	timer      *time.Timer
}

// findConflicts returns the holders that must release before request is granted.
func (e *entry) findConflicts(request Request) diskset.Mask {
	if e.mode == Read && request.Mode() == Read || e.isFenced(request) {
		return 0
	}
	return e.holders &^ diskset.MaskOf(request.Position)
}

func (e *entry) isFenced(request Request) bool {
	return request.Mode() == Write && request.Token <= e.Token
}

// grantLock requires that request has no conflicts.
func (e *entry) grantLock(request Request, clock uint32) error {
	if e.isFenced(request) {
		return errcode.Fenced
	}
	e.holders |= diskset.MaskOf(request.Position)
	e.mode = request.Mode()
	e.Token = max(e.Token, request.Token)
	e.grantTime = clock
	return nil
}

// Acquire calls done once the lock is granted or refused, possibly before it
// returns. A request replaces its holder's earlier lock or request.
func (t *Table) Acquire(key string, request Request, done func(error)) {
	shard, hash := t.findShard(key)
	var pending effects
	shard.mutex.Lock()
	isQueued, err := t.acquireLocked(shard, hash, key, waiter{Request: request, done: done}, &pending)
	shard.mutex.Unlock()
	pending.run()
	if !isQueued {
		done(err)
	}
}

// acquireLocked returns the answer to a request that need not wait, and queues any other.
func (t *Table) acquireLocked(shard *tableShard, hash keyHash, key string, w waiter, pending *effects) (isQueued bool, err error) {
	if shard.entries == nil {
		return false, errcode.NotVoting
	}
	e, queue := shard.getEntry(hash), shard.queues[hash]
	if queue == nil && e.findConflicts(w.Request) == 0 {
		err := e.grantLock(w.Request, shard.clock)
		shard.storeOrForget(hash, e)
		return false, err
	}
	if queue == nil {
		created := &waitQueue{key: key}
		created.timer = time.AfterFunc(revocationCheckInterval, func() { t.checkRevocation(created) })
		shard.queues[hash] = created
		queue = created
	}
	shard.cancelWaiters(hash, diskset.MaskOf(w.Position), pending)
	index, _ := slices.BinarySearchFunc(queue.waiters, w.Priority, waiter.Compare)
	queue.waiters = slices.Insert(queue.waiters, index, w)
	t.advanceQueue(shard, hash, e, index == 0, pending)
	return true, nil
}

// Release removes the lock and the waiting request of the holder at position.
func (t *Table) Release(key string, position int) {
	shard, hash := t.findShard(key)
	shard.update(func(pending *effects) { t.releaseLocked(shard, hash, diskset.MaskOf(position), pending) })
}

func (t *Table) releaseLocked(shard *tableShard, hash keyHash, holders diskset.Mask, pending *effects) {
	if e, found := shard.entries[hash]; found {
		e.holders &^= holders
		shard.cancelWaiters(hash, holders, pending)
		t.advanceQueue(shard, hash, e, false, pending)
	}
}

func (shard *tableShard) cancelWaiters(hash keyHash, holders diskset.Mask, pending *effects) {
	if queue := shard.queues[hash]; queue != nil {
		queue.waiters = slices.DeleteFunc(queue.waiters, func(w waiter) bool {
			if holders.Has(w.Position) {
				*pending = append(*pending, func() { w.done(errcode.LockCanceled) })
			}
			return holders.Has(w.Position)
		})
	}
}

func (t *Table) checkRevocation(queue *waitQueue) {
	shard, hash := t.findShard(queue.key)
	shard.update(func(pending *effects) {
		if shard.queues[hash] == queue {
			queue.checkCount++
			queue.timer.Reset(revocationCheckInterval)
			t.advanceQueue(shard, hash, shard.getEntry(hash), true, pending)
		}
	})
}

// advanceQueue answers waiters in order until one conflicts with a holder, and stores e.
// It sends a revocation for that waiter if mustRevoke is set or the waiter has just become the first.
func (t *Table) advanceQueue(shard *tableShard, hash keyHash, e entry, mustRevoke bool, pending *effects) {
	queue := shard.queues[hash]
	for queue != nil && len(queue.waiters) > 0 {
		first := queue.waiters[0]
		conflicts := e.findConflicts(first.Request)
		expired := conflicts
		if queue.checkCount < revocationCheckCount {
			expired &^= t.set.ResponsivePositions()
		}
		if expired != 0 || conflicts != 0 && mustRevoke {
			*pending = append(*pending, func() { t.sendRevoke(conflicts, queue.key, first.Priority) })
		}
		e.holders &^= expired
		if conflicts != expired {
			break
		}
		err := e.grantLock(first.Request, shard.clock)
		*pending = append(*pending, func() { first.done(err) })
		queue.waiters = queue.waiters[1:]
		mustRevoke = true
		if err == nil {
			queue.checkCount = 0
		}
	}
	if queue != nil && len(queue.waiters) == 0 {
		queue.timer.Stop()
		delete(shard.queues, hash)
	}
	shard.storeOrForget(hash, e)
}
