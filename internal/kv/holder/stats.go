package holder

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/kv/lock"
	"skerry/internal/kv/record"
)

type counters struct {
	heldLocks, lockWaitNanoseconds atomic.Int64

	acquisitions, revocations, recoveries atomic.Uint64
	commits, committedWrites              atomic.Uint64
}

// LockStats holds one gauge and counts since the start of the process.
type LockStats struct {
	HeldLockCount       int
	AcquisitionCount    uint64
	LockWaitTime        time.Duration // total of all acquisitions
	RevocationCount     uint64        // locks released for another holder
	RecoveryCount       uint64        // acquisitions that found an unmarked version
	CommitCount         uint64
	CommittedWriteCount uint64 // exceeds CommitCount by the effect of batching
}

// LockStats returns the current counters.
func (h *Holder) LockStats() LockStats {
	c := &h.counters
	return LockStats{
		HeldLockCount:       int(c.heldLocks.Load()),
		AcquisitionCount:    c.acquisitions.Load(),
		LockWaitTime:        time.Duration(c.lockWaitNanoseconds.Load()),
		RevocationCount:     c.revocations.Load(),
		RecoveryCount:       c.recoveries.Load(),
		CommitCount:         c.commits.Load(),
		CommittedWriteCount: c.committedWrites.Load(),
	}
}

// LockInfo describes a lock that this server holds.
type LockInfo struct {
	Key         record.Key
	Mode        lock.Mode
	Age         time.Duration
	WaiterCount int    // requests queued now
	WaitCount   uint64 // requests that have queued behind another since the key was cached
}

// ListLocks returns up to limit held locks: those with most waiters, then the most recently used.
func (h *Holder) ListLocks(limit int) []LockInfo {
	return h.selectLocks(limit, 0, func(a, b LockInfo) int { return cmp.Compare(b.WaiterCount, a.WaiterCount) })
}

// ListContendedKeys returns up to limit held locks on which requests have queued, highest WaitCount first.
func (h *Holder) ListContendedKeys(limit int) []LockInfo {
	return h.selectLocks(limit, 1, func(a, b LockInfo) int { return cmp.Compare(b.WaitCount, a.WaitCount) })
}

func (h *Holder) selectLocks(limit int, minWaitCount uint64, compare func(a, b LockInfo) int) (locks []LockInfo) {
	now := time.Now()
	for _, k := range slices.Backward(h.keys.Values()) {
		k.mutex.Lock()
		if k.lock != nil && k.waitCount >= minWaitCount {
			mode := lock.Request{Token: k.lock.token}.Mode()
			locks = append(locks, LockInfo{Key: k.key, Mode: mode, Age: now.Sub(k.lock.acquiredAt), WaiterCount: len(k.queue), WaitCount: k.waitCount})
		}
		k.mutex.Unlock()
	}
	slices.SortStableFunc(locks, compare)
	return locks[:min(limit, len(locks))]
}
