package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"skerry/internal/api/admin"
)

// FormatPeers shows each server as its peers see it.
func FormatPeers(peers admin.PeerReport) string {
	linksByPeer := map[string][]admin.PeerLink{}
	for _, link := range peers.Links {
		linksByPeer[link.Peer] = append(linksByPeer[link.Peer], link)
	}
	compareNames := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	var d document
	d.addRow("SERVER", "CONNECTED", "RESPONSIVE", "MEDIAN ROUND TRIP", "MAX ROUND TRIP", "MAX QUEUE DELAY", "QUEUED", "PENDING CALLS")
	for _, name := range slices.SortedFunc(maps.Keys(linksByPeer), compareNames) {
		d.addPeerSummary(name, linksByPeer[name])
	}
	return d.String()
}

func (d *document) addPeerSummary(name string, links []admin.PeerLink) {
	var roundTrips []time.Duration
	var total admin.PeerLink
	responsiveCount := 0
	for _, link := range links {
		if link.Connected {
			roundTrips = append(roundTrips, link.RoundTrip)
		}
		if link.Responsive {
			responsiveCount++
		}
		total.QueueDelay = max(total.QueueDelay, link.QueueDelay)
		total.QueuedBytes += link.QueuedBytes
		total.PendingCalls += link.PendingCalls
	}
	var median, maximum time.Duration
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		median, maximum = roundTrips[len(roundTrips)/2], slices.Max(roundTrips)
	}
	d.addRow(name, formatRatio(len(roundTrips), len(links)), formatRatio(responsiveCount, len(links)),
		formatDuration(median), formatDuration(maximum), formatDuration(total.QueueDelay),
		formatBytes(total.QueuedBytes), formatCount(total.PendingCalls))
}

// FormatPeerLinks shows one row per direction of each connection.
func FormatPeerLinks(peers admin.PeerReport) string {
	var d document
	d.addRow("FROM", "TO", "ROUND TRIP", "QUEUE DELAY", "QUEUED", "PENDING CALLS", "SENT", "RECEIVED", "CONNECTS", "STATE")
	for _, link := range peers.Links {
		state := "responsive"
		if !link.Connected {
			state = cmp.Or(link.Cause, "disconnected")
		} else if !link.Responsive {
			state = "slow or silent"
		}
		d.addRow(link.Server, link.Peer, formatDuration(link.RoundTrip), formatDuration(link.QueueDelay), formatBytes(link.QueuedBytes),
			formatCount(link.PendingCalls), formatBytes(link.SentBytes), formatBytes(link.ReceivedBytes),
			formatCount(link.ConnectCount), state)
	}
	d.addFailures(peers.Failures)
	return d.String()
}
