package client

import (
	"sync"
	"time"
)

// samplesPerTombstoneAge keeps a ticket's start well within the tombstone age.
const samplesPerTombstoneAge = 8

// tokenHistory remembers which tokens a set had reached a while ago.
//
// A purge discards request lists, so a write to an absent key can be resolved only if its ticket starts at or
// above the purge epoch. That epoch follows the tokens of old tombstones. A ticket that starts at a more recent
// token therefore stays resolvable during a purge. A start that is too high only costs the holder a new lock.
type tokenHistory struct {
	mutex        sync.Mutex
	older, newer uint64
	sampledAt    time.Time // of newer
}

// findRecentToken returns a value that highestToken has had within the last three intervals, or 0 during the first.
func (h *tokenHistory) findRecentToken(highestToken uint64, interval time.Duration) uint64 {
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch age := now.Sub(h.sampledAt); {
	case h.sampledAt.IsZero():
	case age < interval:
		return h.older
	case age < 2*interval:
		h.older = h.newer
	default:
		h.older = highestToken
	}
	h.newer = highestToken
	h.sampledAt = now
	return h.older
}
