package quorum

import (
	"sync/atomic"
	"time"
)

// The costs of requests, in the unit of a HedgeBudget.
const (
	// MessageCost is that of a request that is answered from memory, such as an index read.
	MessageCost = 1
	// SeekCost is that of a read of one shard or body.
	SeekCost = 8
)

const (
	// creditsPerHedge limits hedges to 10% of the cost of ordinary requests. A hedge is sent
	// when disks are slow, and without a limit it adds the load that makes them slower.
	creditsPerHedge = 10
	// maxHedgeBurst covers the time until a paused server or a slow disk is reported.
	maxHedgeBurst = 256 * SeekCost
	maxHedgeDebt  = maxHedgeBurst * creditsPerHedge
)

// HedgeBudget is a token bucket for all extra requests that one server sends to a set because a disk or a
// holder is late or busy. Replacing a disk that has failed, or is unresponsive or reported as slow, is
// no hedge and needs no budget. The zero value is a full budget. It is safe for concurrent use.
type HedgeBudget struct {
	// debt is the cost of the ordinary requests after which the budget is full again.
	debt atomic.Int64
}

// Credit adds the budget that ordinary requests with cost earn.
func (b *HedgeBudget) Credit(cost int) {
	for {
		debt := b.debt.Load()
		if debt == 0 || b.debt.CompareAndSwap(debt, max(0, debt-int64(cost))) {
			return
		}
	}
}

// TrySpend reports whether the budget allows hedges with cost, and if so deducts them.
func (b *HedgeBudget) TrySpend(cost int) bool {
	for {
		debt := b.debt.Load()
		newDebt := debt + int64(cost)*creditsPerHedge
		if newDebt > maxHedgeDebt {
			return false
		}
		if b.debt.CompareAndSwap(debt, newDebt) {
			return true
		}
	}
}

// AdmitHedge reports whether requests with cost may replace one that is late, or even overdue.
// An overloaded set reserves its budget for overdue ones, which elsewhere need none.
func (s *Set) AdmitHedge(cost int, isOverdue bool) bool {
	if s.IsOverloaded() {
		return isOverdue && s.Hedges.TrySpend(cost)
	}
	return isOverdue || s.Hedges.TrySpend(cost)
}

// LatencyEstimator derives a hedge delay from the latencies of one kind of request. The zero value
// is ready. Concurrent samples may overwrite each other, which only slows the adaptation.
type LatencyEstimator struct {
	// Both are exponentially weighted moving averages, in nanoseconds.
	mean, deviation atomic.Int64
}

// AddSample records the latency of a successful request.
func (e *LatencyEstimator) AddSample(latency time.Duration) {
	const windowSize = 16
	mean := time.Duration(e.mean.Load())
	if mean == 0 {
		// Averages that rose from zero would hedge the first dozens of requests to a slow device.
		mean = latency
	}
	deviation := time.Duration(e.deviation.Load())
	difference := latency - mean
	e.deviation.Store(int64(deviation + (difference.Abs()-deviation)/windowSize))
	e.mean.Store(int64(mean + difference/windowSize))
}

// ComputeHedgeDelay returns the age at which a request is late, which is at least minDelay.
func (e *LatencyEstimator) ComputeHedgeDelay(minDelay time.Duration) time.Duration {
	return max(minDelay, time.Duration(2*e.mean.Load()+4*e.deviation.Load()))
}
