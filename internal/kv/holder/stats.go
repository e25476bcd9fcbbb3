package holder

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/kv/lock"
	"skerry/internal/kv/record"
)

type counters struct {
	heldLocks, lockWaitNanoseconds atomic.Int64

	acquisitions, revocations, recoveries       atomic.Uint64
	commits, committedWrites, speculativeWrites atomic.Uint64
}

// LockStats holds one gauge and counts since the start of the process.
type LockStats struct {
	HeldLockCount         int
	AcquisitionCount      uint64
	LockWaitTime          time.Duration // total of all acquisitions
	RevocationCount       uint64        // locks released for another holder
	RecoveryCount         uint64        // acquisitions that found an unmarked revision
	CommitCount           uint64
	CommittedWriteCount   uint64 // exceeds CommitCount by the effect of batching
	SpeculativeWriteCount uint64 // writes that a partition lock spared their lock round
}

// LockStats returns the current counters.
func (h *Holder) LockStats() LockStats {
	c := &h.counters
	return LockStats{
		HeldLockCount:         int(c.heldLocks.Load()),
		AcquisitionCount:      c.acquisitions.Load(),
		LockWaitTime:          time.Duration(c.lockWaitNanoseconds.Load()),
		RevocationCount:       c.revocations.Load(),
		RecoveryCount:         c.recoveries.Load(),
		CommitCount:           c.commits.Load(),
		CommittedWriteCount:   c.committedWrites.Load(),
		SpeculativeWriteCount: c.speculativeWrites.Load(),
	}
}

// LockInfo describes a lock that this server holds.
type LockInfo struct {
	Key         record.Key
	Mode        lock.Mode
	Age         time.Duration
	WaiterCount int    // requests queued now
	WaitCount   uint64 // requests that have queued behind another since the key was cached
	// RecentWaitCount is the part of WaitCount from about the last decay.Window.
	RecentWaitCount uint64
}

// ListLocks returns up to limit held locks: those with most waiters, then the newest.
func (h *Holder) ListLocks(limit int) []LockInfo {
	return h.selectLocks(limit, 0, func(a, b LockInfo) int {
		return cmp.Or(cmp.Compare(b.WaiterCount, a.WaiterCount), cmp.Compare(a.Age, b.Age))
	})
}

// ListContendedKeys returns up to limit held locks on which requests have queued recently, highest RecentWaitCount first.
func (h *Holder) ListContendedKeys(limit int) []LockInfo {
	return h.selectLocks(limit, 1, func(a, b LockInfo) int { return cmp.Compare(b.RecentWaitCount, a.RecentWaitCount) })
}

func (h *Holder) selectLocks(limit int, minRecentWaitCount uint64, compare func(a, b LockInfo) int) (locks []LockInfo) {
	now := time.Now()
	for _, k := range h.keys.Values() {
		if info, isHeld := k.describeLock(now); isHeld && info.RecentWaitCount >= minRecentWaitCount {
			locks = append(locks, info)
		}
	}
	slices.SortFunc(locks, compare)
	return locks[:min(limit, len(locks))]
}

func (k *keyState) describeLock(now time.Time) (info LockInfo, isHeld bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lock == nil {
		return LockInfo{}, false
	}
	return LockInfo{
		Key:             k.key,
		Mode:            lock.Request{Token: k.lock.token}.Mode(),
		Age:             now.Sub(k.lock.acquiredAt),
		WaiterCount:     len(k.queue),
		WaitCount:       k.waitCount,
		RecentWaitCount: uint64(math.Round(k.recentWaits.Value(now))),
	}, true
}
