package record

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/kv/lock"
)

type counters struct {
	heldLocks, lockWaitNanoseconds atomic.Int64

	acquisitions, revocations, recoveries            atomic.Uint64
	commits, committedWrites, settlements, failovers atomic.Uint64
}

// Stats holds one gauge and counts since the start of the process.
type Stats struct {
	HeldLockCount       int
	AcquisitionCount    uint64
	LockWaitTime        time.Duration // total of all acquisitions
	RevocationCount     uint64        // locks released for another holder
	RecoveryCount       uint64        // acquisitions that found an unmarked version
	CommitCount         uint64
	CommittedWriteCount uint64 // exceeds CommitCount by the effect of batching
	SettlementCount     uint64 // unanswered writes that this gateway had to settle
	FailoverCount       uint64 // requests that this gateway sent again after a failure
}

// Stats returns the current counters.
func (s *Service) Stats() Stats {
	c := &s.counters
	return Stats{
		int(c.heldLocks.Load()), c.acquisitions.Load(), time.Duration(c.lockWaitNanoseconds.Load()),
		c.revocations.Load(), c.recoveries.Load(), c.commits.Load(),
		c.committedWrites.Load(), c.settlements.Load(), c.failovers.Load(),
	}
}

// LockInfo describes a lock that this server holds.
type LockInfo struct {
	Key         Key
	Mode        lock.Mode
	Age         time.Duration
	WaiterCount int    // requests queued now
	WaitCount   uint64 // requests that have queued behind another since the key was cached
}

// ListLocks returns up to limit held locks: those with most waiters, then the most recently used.
func (s *Service) ListLocks(limit int) []LockInfo {
	return s.selectLocks(limit, 0, func(a, b LockInfo) int { return cmp.Compare(b.WaiterCount, a.WaiterCount) })
}

// ListContendedKeys returns up to limit held locks on which requests have queued, highest WaitCount first.
func (s *Service) ListContendedKeys(limit int) []LockInfo {
	return s.selectLocks(limit, 1, func(a, b LockInfo) int { return cmp.Compare(b.WaitCount, a.WaitCount) })
}

func (s *Service) selectLocks(limit int, minWaitCount uint64, compare func(a, b LockInfo) int) (locks []LockInfo) {
	now := time.Now()
	for _, k := range slices.Backward(s.keys.Values()) {
		k.mutex.Lock()
		if k.lock != nil && k.waitCount >= minWaitCount {
			mode := lock.Request{Token: k.lock.token}.Mode()
			locks = append(locks, LockInfo{k.key, mode, now.Sub(k.lock.acquiredAt), len(k.queue), k.waitCount})
		}
		k.mutex.Unlock()
	}
	slices.SortStableFunc(locks, compare)
	return locks[:min(limit, len(locks))]
}
