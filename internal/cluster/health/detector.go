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

	lastIsolatedAt   atomic.Int64 // by stalls; when at most half of the servers were last connected
	medianUptime     atomic.Int64 // of all servers, at the latest tick
	typicalRoundTrip atomic.Int64
	overload         overloadDetector
}

// NewDetector returns the Detector of the server with index self. SetServers must be called next.
func NewDetector(self int, stalls *stall.Monitor, logger *slog.Logger) *Detector {
	d := &Detector{self: self, stalls: stalls, logger: logger}
	d.peers.Store(new([]*peerState))
	return d
}

// SetServers adopts the servers of a layout. Calls must not be concurrent.
func (d *Detector) SetServers(servers []topology.Server) {
	peers := slices.Clone(d.listPeers())
	for index, server := range servers {
		if index == len(peers) {
			peers = append(peers, &peerState{index: index})
			peers[index].isResponsive.Store(index == d.self)
		}
		peers[index].isServing.Store(server.State.IsServing())
	}
	d.peers.Store(&peers)
}

// Run evaluates all peers once per tickInterval, until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	roundTrips := make([]time.Duration, 0, len(d.listPeers()))
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		d.stalls.Now() // The absence of these readings is a stall.
		median := d.computeMedianRoundTrip(roundTrips)
		d.updateOverload(median, roundTrips)
		d.updateSlowStart()
		for _, peer := range d.listPeers() {
			if connection := peer.connection.Load(); connection != nil {
				connection.advanceTick(median)
			}
		}
	}
}

// computeMedianRoundTrip returns the lower median over the connected peers.
func (d *Detector) computeMedianRoundTrip(scratch []time.Duration) time.Duration {
	for index, peer := range d.listPeers() {
		if peer.isConnected() {
			scratch = append(scratch, d.RoundTrip(index))
		}
	}
	return computeLowerMedian(scratch)
}

// IsResponsive reports whether peer is connected, answers pings, and is not far
// slower than the median peer. It is a routing hint and costs one atomic load.
func (d *Detector) IsResponsive(peer int) bool { return d.getPeer(peer).isResponsive.Load() }

// WatchUnresponsive returns a channel that is closed when IsResponsive(peer) next becomes false.
func (d *Detector) WatchUnresponsive(peer int) <-chan struct{} {
	return d.getPeer(peer).watchUnresponsive()
}

// IsSilent reports whether peer is disconnected or leaves pings unanswered. A slow peer is unresponsive, but not silent.
func (d *Detector) IsSilent(peer int) bool {
	connection := d.getPeer(peer).connection.Load()
	return peer != d.self && (connection == nil || connection.isSilent.Load())
}

// IsStuttering reports whether peer has stalled repeatedly in the last seconds.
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

func (d *Detector) listPeers() []*peerState { return *d.peers.Load() }

func (d *Detector) getPeer(index int) *peerState { return d.listPeers()[index] }
