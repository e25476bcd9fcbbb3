package admin

import (
	"maps"
	"slices"

	"skerry/internal/maintenance/health"
)

// CheckStop is health.ClusterStatus.CheckStop from the view of every remaining server,
// none of which can use the disks of a peer to which it has no connection.
func (r PeerReport) CheckStop(status *health.ClusterStatus, servers []string) health.StopVerdict {
	verdict := status.CheckStop(servers)
	disconnectedPeers := map[string][]string{}
	hasReported, isRunning := map[string]bool{}, map[string]bool{}
	for _, link := range r.Links {
		hasReported[link.Server] = true
		isRunning[link.Peer] = isRunning[link.Peer] || link.Connected
	}
	for _, link := range r.Links {
		if !link.Connected && !slices.Contains(servers, link.Server) {
			disconnectedPeers[link.Server] = append(disconnectedPeers[link.Server], link.Peer)
		}
		// The view of a running server that the answering one cannot reach follows from the other ends of its links.
		if !link.Connected && isRunning[link.Peer] && !hasReported[link.Peer] && !slices.Contains(servers, link.Peer) {
			disconnectedPeers[link.Peer] = append(disconnectedPeers[link.Peer], link.Server)
		}
	}
	for _, gateway := range slices.Sorted(maps.Keys(disconnectedPeers)) {
		other := status.CheckStopForGateway(servers, disconnectedPeers[gateway])
		if verdict.Safe && !other.Safe {
			other.Gateway = gateway
			return other
		}
		verdict.FailureTolerance = min(verdict.FailureTolerance, other.FailureTolerance)
	}
	return verdict
}
