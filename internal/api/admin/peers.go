package admin

import (
	"context"
	"slices"
	"time"

	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
)

// PeerLink is one server's view of its connection to another.
type PeerLink struct {
	Server     string          `json:"server"`
	Peer       string          `json:"peer"`
	Connected  bool            `json:"connected"`
	Responsive bool            `json:"responsive"`
	Cause      string          `json:"cause,omitempty"`
	Protocol   format.Protocol `json:"protocol_version,omitempty"`
	// RoundTrip includes the time that a ping waits in both send queues.
	RoundTrip     time.Duration `json:"round_trip_ns"`
	QueuedBytes   uint64        `json:"queued_bytes"`
	PendingCalls  int           `json:"pending_calls"`
	SentBytes     uint64        `json:"sent_bytes"`
	ReceivedBytes uint64        `json:"received_bytes"`
	ConnectCount  uint64        `json:"connect_count"`
	// QueueDelay is the smoothed wait of lock and small-object messages in the send queue.
	QueueDelay time.Duration `json:"queue_delay_ns"`
}

// PeerReport lists the connections of every reachable server.
type PeerReport struct {
	Links    []PeerLink      `json:"links"`
	Failures []ServerFailure `json:"failures"`
}

// ListPeers gathers the state of all peer connections.
func (s *CommandServer) ListPeers(ctx context.Context) PeerReport {
	links, failures := callAllServers[[]PeerLink](ctx, s, rpc.ListPeers, noArguments{})
	return PeerReport{Links: slices.Concat(links...), Failures: s.listFailures(failures)}
}

func (s *CommandServer) listLocalPeers(context.Context, noArguments) ([]PeerLink, error) {
	var links []PeerLink
	members := s.options.Layout.Current().ListMembers()
	for _, stats := range s.options.Transport.PeerStats() {
		if stats.Peer == s.options.Transport.Self() || !slices.Contains(members, stats.Peer) {
			continue
		}
		link := PeerLink{
			Server: s.getLocalName(), Peer: s.getServerName(stats.Peer),
			Connected: stats.Connected, Responsive: stats.Responsive, Cause: stats.LastError, Protocol: stats.Protocol,
			RoundTrip: stats.RoundTrip, PendingCalls: stats.PendingCallCount, ConnectCount: stats.ConnectCount,
			QueueDelay: max(stats.QueueDelay[transport.Control], stats.QueueDelay[transport.Small]),
		}
		for class := range transport.ClassCount {
			link.QueuedBytes += uint64(stats.QueuedBytes[class])
			link.SentBytes += stats.SentBytes[class]
			link.ReceivedBytes += stats.ReceivedBytes[class]
		}
		links = append(links, link)
	}
	return links, nil
}
