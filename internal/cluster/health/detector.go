// Package health is the failure detector: it decides which peers requests should avoid, and which
// share of its keys each server should hold.
//
// Its inputs are the pings of each Connection and the Load that each peer announces. Its outputs are
// routing hints. A wrong one costs time, and no safety rule depends on them.
package health

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/base/stall"
	"skerry/internal/cluster/topology"
)

// tickInterval is the period of the Detector. Ages advance by one tickInterval per tick that this
// process actually ran, so its own stall or overload does not count against a peer.
const tickInterval = 50 * time.Millisecond

// Detector is one server's view of the health of all servers. It is safe for concurrent use.
type Detector struct {
	self   int
	stalls *stall.Monitor
	logger *slog.Logger
	peers  atomic.Pointer[[]*peerState] // by server index
	groups atomic.Pointer[[]*group]

	lastUnavailableAt atomic.Int64 // by stalls; when at most half of the servers were last connected, or RestartSlowStart
	typicalRoundTrip  atomic.Int64
	overload          overloadDetector
	lastTickAt        atomic.Int64 // by stalls
	lateTickCount     atomic.Uint64
}

// NewDetector returns the Detector of the server with index self. SetLayout must be called next.
func NewDetector(self int, stalls *stall.Monitor, logger *slog.Logger) *Detector {
	d := &Detector{self: self, stalls: stalls, logger: logger}
	d.peers.Store(new([]*peerState))
	return d
}

// SetLayout adopts the servers and groups of layout. Calls must not be concurrent.
func (d *Detector) SetLayout(layout *topology.Topology) {
	peers := slices.Clone(d.listPeers())
	for index := len(peers); index < len(layout.Servers); index++ {
		peers = append(peers, &peerState{index: index, detachedAt: d.stalls.Now()})
		if index != d.self {
			peers[index].state.Store(int32(Disconnected))
		}
	}
	var groups []*group
	for _, members := range layout.ListGroups() {
		g := &group{}
		for _, index := range members {
			g.members = append(g.members, peers[index])
		}
		for _, peer := range g.members {
			peer.isServing.Store(layout.Servers[peer.index].State.IsServing())
			peer.group.Store(g)
		}
		groups = append(groups, g)
	}
	d.peers.Store(&peers)
	d.groups.Store(&groups)
}

// Run evaluates all peers once per tickInterval, until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := d.stalls.Now() // The absence of these readings is a stall.
		if d.isTickLate(now) {
			d.lateTickCount.Add(1)
		}
		d.lastTickAt.Store(int64(now))
		d.updateOverload()
		d.updateIsolation()
		for _, g := range *d.groups.Load() {
			d.updateSlowStart(g)
			g.updateHoldDown(now)
			g.advanceProbes()
		}
	}
}

// GetState returns the health of peer.
func (d *Detector) GetState(peer int) State {
	state := d.getPeer(peer).getState()
	if d.SlowStartShare(peer) < FullShare {
		return max(state, Busy)
	}
	return state
}

// IsResponsive is GetState(peer).IsResponsive(), without reading a clock.
func (d *Detector) IsResponsive(peer int) bool { return d.getPeer(peer).getState().IsResponsive() }

// KeepsKeys reports whether peer is responsive, or is Slow but has not given up its keys. Servers
// disagree about which peer is Slow, so that alone must not give a key a second holder.
func (d *Detector) KeepsKeys(peer int) bool {
	state := d.getPeer(peer)
	return state.getState().IsResponsive() || state.getState() == Slow && !state.isInSlowStart.Load()
}

// CountUnresponsive returns how often peer has stopped being responsive.
func (d *Detector) CountUnresponsive(peer int) uint64 {
	return d.getPeer(peer).unresponsiveCount.Load()
}

// CountInterruptions returns a number that changes whenever the servers may have disagreed
// about who is responsive: when a peer stops being responsive, or this process has paused.
func (d *Detector) CountInterruptions() (interruptionCount uint64) {
	if d.isTickLate(d.stalls.Now()) {
		interruptionCount++ // Run has not noticed the pause yet.
	}
	for _, peer := range d.listPeers() {
		interruptionCount += peer.unresponsiveCount.Load()
	}
	return interruptionCount + d.lateTickCount.Load()
}

func (d *Detector) isTickLate(now time.Duration) bool {
	return now-time.Duration(d.lastTickAt.Load()) > stallTimeout
}

// CountDisconnections returns how often a connection to peer has ended.
func (d *Detector) CountDisconnections(peer int) uint64 { return d.getPeer(peer).detachCount.Load() }

// GetDisconnectedDuration returns how long peer has had no connection, or 0 if it has one.
func (d *Detector) GetDisconnectedDuration(peer int) time.Duration {
	state := d.getPeer(peer)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if d.isReachable(state) {
		return 0
	}
	return d.stalls.Now() - state.detachedAt
}

// WatchUnresponsive returns a channel that is closed when IsResponsive(peer) next becomes false.
func (d *Detector) WatchUnresponsive(peer int) <-chan struct{} {
	return d.getPeer(peer).watchUnresponsive()
}

// IsSilent reports whether peer is disconnected or leaves pings unanswered. A slow peer is unresponsive, but not silent.
func (d *Detector) IsSilent(peer int) bool { return d.getPeer(peer).getState() >= Silent }

// IsStuttering reports whether peer has stalled repeatedly in the last seconds, even if it is Silent now.
func (d *Detector) IsStuttering(peer int) bool {
	connection := d.getPeer(peer).connection.Load()
	return connection != nil && connection.isStuttering()
}

// WatchForStalls pings peer at every tick for the next seconds, so that no stall goes unnoticed.
func (d *Detector) WatchForStalls(peer int) {
	if connection := d.getPeer(peer).connection.Load(); connection != nil {
		connection.watchForStalls()
	}
}

// RoundTrip returns the smoothed round-trip time to peer, or 0 if it is unknown.
func (d *Detector) RoundTrip(peer int) time.Duration {
	return time.Duration(d.getPeer(peer).roundTrip.Load())
}

// GetExpectedDelay returns how much longer than the typical server of its group peer takes to answer.
func (d *Detector) GetExpectedDelay(peer int) time.Duration {
	return time.Duration(d.getPeer(peer).delay.Load())
}

func (d *Detector) listPeers() []*peerState { return *d.peers.Load() }

func (d *Detector) getPeer(index int) *peerState { return d.listPeers()[index] }
