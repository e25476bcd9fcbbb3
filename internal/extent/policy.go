package extent

import (
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
)

// readPolicy decides when the shard reads of one traffic class are late.
type readPolicy struct {
	class         transport.Class
	minHedgeDelay time.Duration
	latency       quorum.LatencyEstimator
}

// computeHedgeDelay returns the age at which a shard read is hedged, if the set's budget allows.
func (p *readPolicy) computeHedgeDelay() time.Duration {
	return p.latency.ComputeHedgeDelay(p.minHedgeDelay)
}
