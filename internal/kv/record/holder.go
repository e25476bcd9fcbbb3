package record

import (
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
)

const (
	maxQueueLength = 8192
	maxBatchSize   = maxListedRequests / 2
	// reservationTime is how long a revoked holder waits for the writes that follow
	// its tickets. Without it, two holders could take a lock from each other forever.
	reservationTime = 300 * time.Millisecond
)

// operation is a forwarded request at its holder.
type operation struct {
	request
	caller *transport.Request
	result error // of a write's condition
}

// heldLock is a majority lock. Fields that change are used only by the key's
// running batch, which also holds the key's mutex to assign current.
type heldLock struct {
	token      uint64 // 0 for a read lock
	purgeEpoch uint64
	grantors   quorum.Mask
	lossCount  uint64 // lock.Service.LossCount before the request
	acquiredAt time.Time
	isBroken   atomic.Bool // a disk has shown that another token or a purge followed

	contacted quorum.Mask // disks that may have an entry for the lock
	sequence  uint64
	current   *snapshot              // newest committed version; nil until recovery has rewritten it
	recovered *snapshot              // recovery's choice; nil too if it could not decide
	unmarked  atomic.Pointer[commit] // the latest commit, until its mark is sent
}

func (l *heldLock) isUndecided() bool { return l != nil && l.current == nil && l.recovered == nil }

// keyState is a holder's queue, lock and cached version of one key.
type keyState struct {
	service *Service
	set     *quorum.Set
	key     Key

	mutex         sync.Mutex
	lock          *heldLock
	acquisition   *acquisition
	queue         []*operation
	waitCount     uint64
	reservedUntil time.Time
	awaitedWrites int  // tickets issued during the reservation and not yet used
	isRunning     bool // a goroutine is in runBatches
	isRevoked     bool
	isEvicted     bool
}

func (s *Service) handleForward(caller *transport.Request) {
	decoded, err := decodeRequest(caller.Payload.Bytes, len(s.sets))
	op, set := &operation{request: decoded, caller: caller}, s.sets[decoded.key.Set]
	switch {
	case err != nil:
		op.fail(err)
	case s.isDraining.Load() || set.Position < 0:
		op.fail(errDeclined)
	case op.relayTargets != 0 && s.relayOperation(op):
	default:
		state, found := s.keys.Get(op.key)
		if !found {
			state = s.keys.GetOrSet(op.key, &keyState{service: s, set: set, key: op.key}, keyOverheadBytes)
		}
		state.submit(op)
	}
}

func (op *operation) fail(err error) { op.answer(reply{err: err}, nil) }

// answer replies with value, if it is not nil.
func (op *operation) answer(r reply, value *snapshot) {
	head := appendReplyHead(buffer.Get(requestBufferSize)[:0], r)
	var data []byte
	if value != nil {
		head = append(append(replica.AppendVersion(head, value.Version), byte(value.getFlags())), value.encodedValue...)
		if op.needsData(value) {
			data = value.Data
		}
	}
	op.caller.Reply(head, data)
	buffer.Put(head)
}

func (op *operation) needsData(value *snapshot) bool {
	return op.withData && op.cachedVersion != value.Version
}

// submit validates a read or a failed condition under a cached lock at once, even
// during a commit, and queues everything else.
func (k *keyState) submit(op *operation) {
	k.mutex.Lock()
	held := k.lock
	if !k.isUsable(held) || held.current == nil || !op.evaluateAsRead(held.current) {
		k.unlockAndEnqueue(op)
		return
	}
	current := held.current
	k.mutex.Unlock()
	if op.kind == writeOperation {
		k.consumeReservation()
	}
	k.validate(held, current, op)
}

// evaluateAsRead reports whether current, once validated, answers op.
func (op *operation) evaluateAsRead(current *snapshot) bool {
	if op.kind == writeOperation {
		op.result = op.write.Condition.check(current)
		return op.result != nil
	}
	return op.kind == readOperation && (current.hasData() || !op.needsData(current))
}

func (k *keyState) unlockAndEnqueue(op *operation) {
	if len(k.queue) >= maxQueueLength {
		k.mutex.Unlock()
		op.fail(ErrOverloaded)
		return
	}
	k.queue = append(k.queue, op)
	wasRunning := k.isRunning
	if k.isRunning = true; wasRunning {
		k.waitCount++
	}
	k.mutex.Unlock()
	if !wasRunning {
		k.service.workers.Go(k.runBatches)
	}
}

// isUsable reports whether held is worth trying. No answer depends on it: reads are validated and writes fenced.
func (k *keyState) isUsable(held *heldLock) bool {
	if held == nil || held.isBroken.Load() || time.Since(held.acquiredAt) > lock.MaxHoldTime {
		return false
	}
	if known := k.set.View.State(); held.purgeEpoch < known.PurgeFloor || held.token != 0 && held.token < known.TokenFloor {
		return false
	}
	grantCount := held.grantors.Count()
	if k.service.locks.LossCount() != held.lossCount {
		for position := range held.grantors.Positions() {
			if k.service.locks.HasLostLease(k.set.Servers[position], held.lossCount) {
				grantCount--
			}
		}
	}
	return grantCount >= k.set.LockQuorum()
}

func (k *keyState) runBatches() {
	for {
		k.mutex.Lock()
		if k.mustRelease() {
			k.unlockAndRelease()
			continue
		}
		size := min(len(k.queue), maxBatchSize)
		batch := k.queue[:size:size]
		if k.queue = k.queue[size:]; len(k.queue) == 0 {
			k.queue = nil
		}
		k.isRunning = size > 0
		k.mutex.Unlock()
		if size == 0 {
			return
		}
		k.runBatch(batch)
	}
}

// mustRelease requires the mutex.
func (k *keyState) mustRelease() bool {
	return k.lock != nil && (k.isEvicted && len(k.queue) == 0 || k.isRevoked && !k.isReserved())
}

// isReserved requires the mutex.
func (k *keyState) isReserved() bool {
	return k.awaitedWrites > 0 && time.Now().Before(k.reservedUntil)
}

// reserveForWrite keeps the lock for one more write. A revocation ends the extensions of the deadline.
func (k *keyState) reserveForWrite() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isReserved() {
		k.awaitedWrites = 0
	}
	if k.awaitedWrites++; !k.isRevoked || k.reservedUntil.IsZero() {
		k.reservedUntil = time.Now().Add(reservationTime)
	}
}

func (k *keyState) consumeReservation() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.awaitedWrites = max(k.awaitedWrites-1, 0)
}

// unlockAndRelease gives up the lock, if any. Its caller is the running batch, or none is running.
func (k *keyState) unlockAndRelease() {
	held, wasRevoked := k.lock, k.isRevoked
	k.lock, k.isRevoked, k.reservedUntil = nil, false, time.Time{}
	k.mutex.Unlock()
	if held == nil {
		return
	}
	if wasRevoked {
		k.service.counters.revocations.Add(1)
	}
	if latest := held.unmarked.Load(); latest != nil {
		latest.sendMark() // spares the next holder a recovery
	}
	k.sendRelease(held.contacted, wasRevoked || k.service.isDraining.Load())
	k.service.counters.heldLocks.Add(-1)
}

func (k *keyState) sendRelease(targets quorum.Mask, isUrgent bool) {
	notifyKey(k.set, targets, replica.MethodRelease, k.key.Name, isUrgent)
}

func notifyKey(set *quorum.Set, targets quorum.Mask, method transport.Method, name string, isUrgent bool) {
	message := wire.AppendString(set.AppendPrefix(buffer.Get(requestBufferSize)[:0]), name)
	set.Notify(targets, method, message, isUrgent)
	buffer.Put(message)
}

// unlockAndReleaseIfIdle leaves the release to the running batch, if there is one.
func (k *keyState) unlockAndReleaseIfIdle() {
	if !k.isRunning && k.mustRelease() {
		k.unlockAndRelease()
	} else {
		k.mutex.Unlock()
	}
}

func (k *keyState) evict() {
	k.mutex.Lock()
	k.isEvicted = true
	k.unlockAndReleaseIfIdle()
}

// handleRevoke needs no timer for a reservation, because disks repeat a revocation.
func (s *Service) handleRevoke(caller *transport.Request) {
	d := wire.NewDecoder(caller.Payload.Bytes)
	set, _, err := quorum.ReadPrefix(d, s.sets)
	revocation := replica.ReadRevocation(d)
	if err != nil || d.Err() != nil {
		return
	}
	k, found := s.keys.Get(Key{set.Index, revocation.Key})
	if !found || !k.revoke(revocation.Requester) {
		notifyKey(set, set.FindPositions(caller.From), replica.MethodRelease, revocation.Key, true)
	}
}

// revoke reports whether the key has a lock or is acquiring one.
func (k *keyState) revoke(requester lock.Priority) bool {
	k.mutex.Lock()
	if running := k.acquisition; running != nil && requester.Compare(running.priority) < 0 {
		k.mutex.Unlock()
		running.round.Abort(errcode.LockCanceled)
		return true
	}
	isInUse := k.lock != nil || k.acquisition != nil
	k.isRevoked = isInUse
	k.unlockAndReleaseIfIdle()
	return isInUse
}

// setCurrent publishes a committed version to reads, and charges it to the cache.
func (k *keyState) setCurrent(held *heldLock, current *snapshot) {
	k.mutex.Lock()
	held.current = current
	k.mutex.Unlock()
	k.service.keys.SetCost(k.key, int64(len(k.key.Name)+len(current.Data)+2*len(current.Meta))+keyOverheadBytes)
}
