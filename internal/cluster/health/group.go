package health

import (
	"slices"
	"time"
)

// group is the servers that share erasure sets. Work can move only among them, so each is compared
// only with the others. If a whole group is farther away or busier than the rest, avoiding its servers gains nothing.
type group struct {
	members []*peerState
}

// advanceProbes runs at each tick.
func (g *group) advanceProbes() {
	medianRoundTrip := computeMedianRoundTrip(g.members)
	for _, peer := range g.members {
		if connection := peer.connection.Load(); connection != nil {
			connection.advanceTick(medianRoundTrip)
		}
	}
}

// computeMedianRoundTrip returns the lower median over the connected ones of peers.
func computeMedianRoundTrip(peers []*peerState) time.Duration {
	roundTrips := make([]time.Duration, 0, len(peers))
	for _, peer := range peers {
		if peer.isConnected() {
			roundTrips = append(roundTrips, time.Duration(peer.roundTrip.Load()))
		}
	}
	return computeLowerMedian(roundTrips)
}

// computeLowerMedian sorts durations. It returns 0 if there are none.
func computeLowerMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}
