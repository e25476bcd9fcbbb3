package fetch

import (
	"cmp"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
)

// readPolicy decides when the shard reads of one traffic class are late.
type readPolicy struct {
	class         transport.Class
	minHedgeDelay time.Duration
	// minRotatingHedgeDelay is about the time that decoding takes on hard disks, where it waits in the
	// queues of DataShards disks. An earlier hedge would cost their seeks and still lose.
	minRotatingHedgeDelay time.Duration
	latency               quorum.LatencyEstimator
}

// initialHedgeDelay applies until a read has completed. It exceeds a seek of an idle hard disk.
const initialHedgeDelay = 20 * time.Millisecond

// computeHedgeDelay returns the age at which a shard read is hedged, if the set's budget allows.
func (p *readPolicy) computeHedgeDelay(isRotating bool) time.Duration {
	return max(cmp.Or(p.latency.ComputeHedgeDelay(0), initialHedgeDelay), p.getMinHedgeDelay(isRotating))
}

func (p *readPolicy) getMinHedgeDelay(isRotating bool) time.Duration {
	if isRotating {
		return max(p.minHedgeDelay, p.minRotatingHedgeDelay)
	}
	return p.minHedgeDelay
}
