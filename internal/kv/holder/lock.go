package holder

import (
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// reservationTime is how long a revoked holder waits for the writes to which it has reported
// its token. Without it, two holders could take a lock from each other forever.
const reservationTime = 300 * time.Millisecond

// heldLock is a majority lock and the revisions that are known under it.
type heldLock struct {
	token      uint64 // 0 for a read lock
	purgeEpoch uint64
	// absenceToken is the protocol.ComputeAbsenceToken of dataSet, and importedAt its topology.Set.ImportedAt.
	absenceToken uint64
	importedAt   int64
	// dataSet stores the revision that the lock found: the key's set, or the source of its move.
	dataSet      int
	grantors     diskset.Mask
	lossCount    uint64 // lock.Manager.LossCount before the request
	acquiredAt   time.Time
	hasLocalBody bool // this server's disk probably has the whole Data of the revision that the lock found
	// versioning is the only state under which the lock applies writes. It was known before the lock was requested.
	versioning protocol.Versioning
	isBroken   atomic.Bool // a round under this lock has failed

	// These fields belong to the key's worker.
	contacted  diskset.Mask // disks that may have an entry for the lock
	sequence   uint64
	stampCount uint64
	// dependsOnVersioning is set from the first write that does. A later revision contains that write.
	dependsOnVersioning bool
	// recoveredBase is nil, or the committed head below the unmarked one that the lock found.
	recoveredBase *record.State
	// baseReaders is not empty while latest is a guess, which the next commit asks these disks to confirm.
	baseReaders diskset.Mask
	// latest is the revision on which the next write builds. It is nil if recovery could not decide.
	latest       *record.State
	needsRewrite bool // latest is recovery's choice, and no commit has started

	// These fields are guarded by the key's mutex.
	current    *record.State // newest committed revision, or nil
	lastCommit *commit       // of current, until its mark is sent
}

func (l *heldLock) isUndecided() bool { return l.latest == nil }

// isUsable reports whether held is worth trying. No answer depends on it: reads are validated and writes fenced.
func (k *keyState) isUsable(held *heldLock) bool {
	if held == nil || held.isBroken.Load() || time.Since(held.acquiredAt) > lock.MaxHoldTime {
		return false
	}
	state := k.set.View.State()
	precedesRestart := held.token != 0 && held.token < state.TokenFloor
	if precedesRestart || held.purgeEpoch < state.PurgeFloor {
		return false
	}
	grantCount := held.grantors.Count()
	if k.holder.locks.LossCount() != held.lossCount {
		for position := range held.grantors.Positions() {
			if k.holder.locks.HasLostLease(k.set.Servers[position], held.lossCount) {
				grantCount--
			}
		}
	}
	return grantCount >= k.set.LockQuorum()
}

// setCurrent publishes a revision that was committed before held was acquired.
func (k *keyState) setCurrent(held *heldLock, current *record.State) {
	held.latest = current
	k.mutex.Lock()
	held.current = current
	k.mutex.Unlock()
	k.chargeCache(current)
}

// chargeCache omits the entries of a head, which leave it within a second. They must not evict their own busy key.
func (k *keyState) chargeCache(current *record.State) {
	k.holder.keys.SetCost(k.key, int64(len(k.key.Name)+len(current.Data)+2*len(current.Meta))+keyOverheadBytes)
}

func (k *keyState) mustReleaseLocked() bool {
	isUnused := (k.isEvicted || k.holder.isDraining.Load()) && len(k.queue) == 0
	isNeededElsewhere := k.isRevoked && !k.isReservedLocked()
	return k.lock != nil && (isUnused || isNeededElsewhere)
}

func (k *keyState) isReservedLocked() bool {
	return k.awaitedWriteCount > 0 && time.Now().Before(k.reservedUntil)
}

// reserveForWrite keeps the lock for one more write. A revocation ends the extensions of the deadline.
func (k *keyState) reserveForWrite() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isReservedLocked() {
		k.awaitedWriteCount = 0
	}
	k.awaitedWriteCount++
	if !k.isRevoked || k.reservedUntil.IsZero() {
		k.reservedUntil = time.Now().Add(reservationTime)
	}
}

func (k *keyState) consumeReservation() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.awaitedWriteCount = max(k.awaitedWriteCount-1, 0)
}

// detachedLock is a lock that the disks have yet to be told to release.
type detachedLock struct {
	held       *heldLock // nil for none
	lastCommit *commit
	wasRevoked bool
}

func (k *keyState) detachLockLocked() detachedLock {
	detached := detachedLock{held: k.lock, wasRevoked: k.isRevoked}
	if k.lock != nil {
		detached.lastCommit = k.lock.lastCommit
	}
	k.lock = nil
	k.isRevoked = false
	k.reservedUntil = time.Time{}
	return detached
}

func (k *keyState) detachIdleLock() detachedLock {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isIdleLocked() || k.isReservedLocked() {
		return detachedLock{}
	}
	return k.detachLockLocked()
}

// releaseLock gives up the lock, if any. Its caller is the worker.
func (k *keyState) releaseLock() {
	k.waitForCommits()
	k.mutex.Lock()
	detached := k.detachLockLocked()
	k.mutex.Unlock()
	k.announceRelease(detached)
}

// scheduleReleaseLocked detaches the lock of an idle key if it must be released. Otherwise the worker does.
func (k *keyState) scheduleReleaseLocked() detachedLock {
	if !k.mustReleaseLocked() {
		return detachedLock{}
	}
	if k.isIdleLocked() {
		return k.detachLockLocked()
	}
	k.startWorkerLocked()
	return detachedLock{}
}

func (k *keyState) announceRelease(detached detachedLock) {
	if detached.held == nil {
		return
	}
	if detached.wasRevoked {
		k.holder.counters.revocations.Add(1)
	}
	if detached.lastCommit != nil {
		detached.lastCommit.sendMark() // spares the next holder a recovery
	}
	isUrgent := detached.wasRevoked || k.holder.isDraining.Load()
	notifyKey(k.set, detached.held.contacted, rpc.ReleaseLock, k.key.Name, isUrgent)
	k.holder.counters.heldLocks.Add(-1)
}

func notifyKey(set *quorum.Set, targets diskset.Mask, method rpc.Method, name string, isUrgent bool) {
	encoded := set.AppendPrefix(buffer.Get(forward.HeadBufferSize)[:0])
	encoded = wire.AppendString(encoded, name)
	set.Notify(targets, method, encoded, isUrgent)
	buffer.Put(encoded)
}

func (k *keyState) evict() {
	if cached := k.findCachedData(); cached != nil {
		k.holder.bodies.storeData(k.key, &cached.Value)
	}
	k.mutex.Lock()
	k.isEvicted = true
	k.mutex.Unlock()
	k.releaseIfDue()
}

func (k *keyState) releaseIfDue() {
	k.mutex.Lock()
	detached := k.scheduleReleaseLocked()
	k.mutex.Unlock()
	k.announceRelease(detached)
}

// revoke reports whether the key has a lock or is acquiring one.
func (k *keyState) revoke(requester lock.Priority) (isInUse bool) {
	k.mutex.Lock()
	running := k.acquisition
	isInUse = k.lock != nil || running != nil
	// Two acquisitions can each have part of the grants. The older one wins.
	mustYield := running != nil && requester.Compare(running.priority) < 0
	if !mustYield {
		k.isRevoked = isInUse
	}
	detached := k.scheduleReleaseLocked()
	k.mutex.Unlock()
	if mustYield {
		running.round.Abort(errcode.LockCanceled)
	}
	k.announceRelease(detached)
	return isInUse
}
