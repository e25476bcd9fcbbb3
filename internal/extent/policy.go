package extent

import (
	"sync"
	"time"

	"skerry/internal/cluster/transport"
)

const (
	// hedgeRatio bounds the shard reads spent on hedging, relative to all shard
	// reads. maxHedgeTokens lets a burst cover the time until a paused server is detected.
	hedgeRatio     = 0.05
	maxHedgeTokens = 256
)

// readPolicy decides when the shard reads of one traffic class are late.
type readPolicy struct {
	class         transport.Class
	minHedgeDelay time.Duration

	mutex              sync.Mutex
	latency, deviation time.Duration // exponential moving averages
	hedgeTokens        float64       // in shard reads
}

func newReadPolicy(class transport.Class) *readPolicy {
	p := &readPolicy{class: class, hedgeTokens: maxHedgeTokens}
	switch class {
	case transport.Small:
		p.minHedgeDelay = 10 * time.Millisecond
	case transport.Bulk:
		p.minHedgeDelay = 100 * time.Millisecond
	default:
		p.minHedgeDelay = 2 * time.Second
	}
	return p
}

func (p *readPolicy) observeLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deviation += ((latency - p.latency).Abs() - p.deviation) / 16
	p.latency += (latency - p.latency) / 16
	p.hedgeTokens = min(p.hedgeTokens+hedgeRatio, maxHedgeTokens)
}

// computeHedgeDelay returns the age at which a shard read is hedged, if the budget allows.
func (p *readPolicy) computeHedgeDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.minHedgeDelay, 2*p.latency+4*p.deviation)
}

// spendHedgeTokens reports whether the budget allows readCount extra shard reads.
func (p *readPolicy) spendHedgeTokens(readCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hedgeTokens < float64(readCount) {
		return false
	}
	p.hedgeTokens -= float64(readCount)
	return true
}
