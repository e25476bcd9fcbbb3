package health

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
	// slowStartRequestDelay makes rounds prefer other disks where that costs nothing.
	slowStartRequestDelay = 3 * time.Millisecond
	// Servers that start within startSkew of the median take no keys from each other.
	startSkew = 2 * time.Second
)

// getUptime returns how long this server has run without a stall or overload while it reached most of its peers.
func (d *Detector) getUptime() time.Duration {
	now := d.stalls.Now()
	outageEnd := max(d.stalls.FindLatestStallEnd(minOutage), time.Duration(d.lastUnavailableAt.Load()))
	return max(0, now-max(outageEnd, time.Duration(d.overload.sheddingEnd.Load())))
}

// RestartSlowStart states that this server is not available yet, although it reaches its peers.
func (d *Detector) RestartSlowStart() { d.lastUnavailableAt.Store(int64(d.stalls.Now())) }

// getPeerUptime returns the getUptime of peer, or 0 while it is disconnected.
func (d *Detector) getPeerUptime(peer *peerState) time.Duration {
	switch {
	case peer.index == d.self:
		return d.getUptime()
	case !peer.isConnected():
		return 0
	}
	load, receivedAt := peer.getLoad()
	age := d.stalls.Now() - receivedAt
	if age > pongTimeout {
		return 0 // The peer is in an outage, or has just reconnected.
	}
	return load.uptime + age
}

// isReachable reports whether peer is connected, or is this server.
func (d *Detector) isReachable(peer *peerState) bool {
	return peer.index == d.self || peer.isConnected()
}

// isExpected is false for a server that has not joined yet or is retired, which may be switched off without an outage.
func (d *Detector) isExpected(peer *peerState) bool {
	return d.isReachable(peer) || peer.isServing.Load()
}

// updateIsolation runs at each tick.
func (d *Detector) updateIsolation() {
	var reachableCount, expectedCount int
	for _, peer := range d.listPeers() {
		if d.isReachable(peer) {
			reachableCount++
		}
		if d.isExpected(peer) {
			expectedCount++
		}
	}
	if 2*reachableCount <= expectedCount {
		d.lastUnavailableAt.Store(int64(d.stalls.Now()))
	}
}

// updateSlowStart runs at each tick.
func (d *Detector) updateSlowStart(g *group) {
	uptimes := make([]time.Duration, 0, len(g.members))
	for _, peer := range g.members {
		if d.isExpected(peer) {
			uptimes = append(uptimes, d.getPeerUptime(peer))
		}
	}
	if len(uptimes) == 0 {
		return
	}
	slices.Sort(uptimes)
	for _, peer := range g.members {
		peer.groupUptime.Store(int64(uptimes[len(uptimes)/2]))
		peer.classifyUptime(d.getPeerUptime(peer))
	}
}

func (p *peerState) classifyUptime(uptime time.Duration) {
	hasReturnedLate := uptime < time.Duration(p.groupUptime.Load())-startSkew
	p.isInSlowStart.Store(hasReturnedLate && uptime < slowStartDelay+slowStartDuration)
}

// SlowStartShare returns the part of its usual work, from 0 to FullShare, that peer should get now.
//
// It follows the clock instead of the ticks, so that all gateways move a key within
// a one-way delay of each other. Until they agree, two holders compete for its lock.
func (d *Detector) SlowStartShare(peer int) int {
	state := d.getPeer(peer)
	if !state.isInSlowStart.Load() {
		return FullShare
	}
	elapsed := min(max(d.getPeerUptime(state)-slowStartDelay, 0), slowStartDuration)
	return int(FullShare * elapsed / slowStartDuration)
}
