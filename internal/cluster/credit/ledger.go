// Package credit lets each disk limit the bytes that senders have in flight to it.
//
// A sender may always have a small base in flight. For more, it tells the disk the demand of each owner, and
// the disk grants it a share of its supply. Work beyond that waits at the sender, in a Window.
// A grant only limits bytes that are ready to send, and expires unless it is renewed. So a paused sender or a
// stalled client keeps nothing from the others. Credits affect only when a write is sent, never its result.
// See journal/disk-credits.md.
package credit

import (
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/fair"
)

const (
	// renewalInterval is the time between two requests of a sender whose demand is steady.
	renewalInterval = 250 * time.Millisecond
	// grantLifetime survives the delay of two renewals.
	grantLifetime = 3 * renewalInterval
	// demandHeadroom is the factor by which a grant exceeds the demand while the supply suffices.
	demandHeadroom = 4
)

// demands has the bytes that each owner has in flight or waiting.
type demands map[fair.Owner]int64

// account is the latest request of one sender, and its answer.
type account struct {
	demands      demands
	grantedBytes int64
	expiry       time.Time
}

// ledger divides the supply of one disk. The zero value is ready for concurrent use.
type ledger struct {
	mutex    sync.Mutex
	accounts map[int]account // by sender
}

// grantCredit replaces the grant of sender. It never raises the sum of the valid grants above supplyBytes, so
// a new sender gets its whole share only after the others have renewed theirs.
func (l *ledger) grantCredit(sender int, requested demands, supplyBytes int64, now time.Time) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.accounts == nil {
		l.accounts = map[int]account{}
	}
	maps.DeleteFunc(l.accounts, func(other int, a account) bool { return other == sender || !now.Before(a.expiry) })
	totals, freeBytes := demands{}, supplyBytes
	maps.Copy(totals, requested)
	for _, other := range l.accounts {
		freeBytes -= other.grantedBytes
		for owner, byteCount := range other.demands {
			totals[owner] += byteCount
		}
	}
	ownerLimit := computeOwnerLimit(totals, supplyBytes)
	var shareBytes int64
	for owner, byteCount := range requested {
		ownerBytes := min(demandHeadroom*totals[owner], ownerLimit)
		shareBytes += int64(float64(ownerBytes) * float64(byteCount) / float64(max(totals[owner], 1)))
	}
	grantedBytes := max(0, min(shareBytes, freeBytes))
	l.accounts[sender] = account{demands: requested, grantedBytes: grantedBytes, expiry: now.Add(grantLifetime)}
	return grantedBytes
}

// computeOwnerLimit returns the equal share of the owners that want more than it, after the others are satisfied.
func computeOwnerLimit(totals demands, supplyBytes int64) int64 {
	for index, byteCount := range slices.Sorted(maps.Values(totals)) {
		if equalShare := supplyBytes / int64(len(totals)-index); demandHeadroom*byteCount >= equalShare {
			return equalShare
		}
		supplyBytes -= demandHeadroom * byteCount
	}
	return maxByteCount
}
