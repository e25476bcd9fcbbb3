package transport

import (
	"cmp"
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
	peers := t.listPeers()
	uptimes := make([]time.Duration, len(peers))
	// Servers that have not joined yet or are retired may be switched off without an outage.
	var countedIndexes []int
	connectedCount := 0
	for index, peer := range peers {
		isConnected := peer.session.Load() != nil
		if isConnected {
			uptimes[index] = peer.clock.getUptime(now)
			connectedCount++
		}
		if isConnected || peer.server.Load().State.IsServing() {
			countedIndexes = append(countedIndexes, index)
		}
	}
	if 2*connectedCount <= len(countedIndexes) {
		t.lastIsolatedAt.Store(int64(now))
	}
	uptimes[t.Self()] = t.getUptime()
	slices.SortFunc(countedIndexes, func(a, b int) int { return cmp.Compare(uptimes[a], uptimes[b]) })
	median := uptimes[countedIndexes[len(countedIndexes)/2]]
	for index, peer := range peers {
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
	return FullShare - int(t.getPeer(peer).withheldShare.Load())
}
