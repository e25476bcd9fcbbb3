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
	for _, link := range r.Links {
		if !link.Connected && !slices.Contains(servers, link.Server) {
			disconnectedPeers[link.Server] = append(disconnectedPeers[link.Server], link.Peer)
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
