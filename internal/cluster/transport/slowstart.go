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

// getUptime returns how long this server has run without a stall or overload while it reached most of its peers.
func (t *Transport) getUptime() time.Duration {
	now := t.stalls.Now()
	outageEnd := max(t.stalls.FindLatestStallEnd(minOutage), time.Duration(t.lastIsolatedAt.Load()))
	return max(0, now-max(outageEnd, time.Duration(t.overload.sheddingEnd.Load())))
}

// getPeerUptime returns the getUptime of peer, or 0 while it is disconnected.
func (t *Transport) getPeerUptime(peer *peerState) time.Duration {
	switch {
	case peer.index == t.Self():
		return t.getUptime()
	case peer.session.Load() == nil:
		return 0
	}
	return peer.clock.getUptime(t.stalls.Now())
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
		uptimes[index] = t.getPeerUptime(peer)
		isConnected := peer.session.Load() != nil
		if isConnected {
			connectedCount++
		}
		if isConnected || peer.server.Load().State.IsServing() {
			countedIndexes = append(countedIndexes, index)
		}
	}
	if 2*connectedCount <= len(countedIndexes) {
		t.lastIsolatedAt.Store(int64(now))
	}
	slices.SortFunc(countedIndexes, func(a, b int) int { return cmp.Compare(uptimes[a], uptimes[b]) })
	t.medianUptime.Store(int64(uptimes[countedIndexes[len(countedIndexes)/2]]))
	for index, peer := range peers {
		t.classifyUptime(peer, uptimes[index])
	}
}

func (t *Transport) classifyUptime(peer *peerState, uptime time.Duration) {
	hasReturnedLate := uptime < time.Duration(t.medianUptime.Load())-startSkew
	peer.isInSlowStart.Store(hasReturnedLate && uptime < slowStartDelay+slowStartDuration)
}

// SlowStartShare returns the part of its usual work, from 0 to FullShare, that peer should get now.
//
// It follows the clock instead of the health ticks, so that all gateways move a key within
// a one-way delay of each other. Until they agree, two holders compete for its lock.
func (t *Transport) SlowStartShare(peer int) int {
	state := t.getPeer(peer)
	if !state.isInSlowStart.Load() {
		return FullShare
	}
	elapsed := min(max(t.getPeerUptime(state)-slowStartDelay, 0), slowStartDuration)
	return int(FullShare * elapsed / slowStartDuration)
}
