package transport

import (
	"slices"
	"time"
)

// A server that returns from an outage has no locks, and its disks have to catch up. If
// it got all its keys back at once, the lock acquisitions would overload it. It therefore
// announces how long it has been available, and every server derives the same growing share from that.
const (
	// FullShare is the SlowStartShare of a server that has not returned recently.
	FullShare = 256

	// After a shorter stall, only the few keys that were used meanwhile have moved.
	minOutage         = 2 * time.Second
	slowStartDelay    = time.Second
	slowStartDuration = 6 * time.Second
	// Servers that start within startSkew of the median take no keys from each other.
	startSkew = 2 * time.Second
)

// getUptime returns how long this server has run without a stall while it reached most of its peers.
func (t *Transport) getUptime() time.Duration {
	now := t.stalls.Now()
	return now - max(t.stalls.FindLatestStallEnd(minOutage), time.Duration(t.lastIsolatedAt.Load()))
}

// updateSlowStart runs at each health tick.
func (t *Transport) updateSlowStart() {
	now := t.stalls.Now()
	uptimes := make([]time.Duration, len(t.peers))
	connectedCount := 0
	for index, peer := range t.peers {
		if peer.session.Load() != nil {
			uptimes[index] = peer.clock.getUptime(now)
			connectedCount++
		}
	}
	if 2*connectedCount <= len(t.peers) {
		t.lastIsolatedAt.Store(int64(now))
	}
	uptimes[t.Self()] = t.getUptime()
	median := slices.Sorted(slices.Values(uptimes))[len(uptimes)/2]
	for index, peer := range t.peers {
		peer.withheldShare.Store(FullShare - computeSlowStartShare(uptimes[index], median))
	}
}

func computeSlowStartShare(uptime, medianUptime time.Duration) int32 {
	if uptime >= medianUptime-startSkew {
		return FullShare
	}
	elapsed := min(max(uptime-slowStartDelay, 0), slowStartDuration)
	return int32(FullShare * elapsed / slowStartDuration)
}

// SlowStartShare returns the part of its usual work, from 0 to FullShare, that peer should get now.
func (t *Transport) SlowStartShare(peer int) int {
	return FullShare - int(t.peers[peer].withheldShare.Load())
}
