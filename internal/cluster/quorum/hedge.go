package quorum

import (
	"sync/atomic"
	"time"
)

const (
	// requestsPerHedge limits hedges to 5% of the requests to disks. A hedge is sent when disks
	// are slow, and without a limit it adds the load that makes them slower.
	requestsPerHedge = 20
	// maxHedgeBurst is the number of hedge requests that covers the time until the transport
	// detects a paused server.
	maxHedgeBurst = 256
	maxHedgeDebt  = maxHedgeBurst * requestsPerHedge
)

// HedgeBudget is a token bucket for the extra requests that one server sends to a set because
// other requests are late. Replacing a disk that failed or is known to be stalled is no hedge, and
// needs no budget. The zero value is a full budget. It is safe for concurrent use.
type HedgeBudget struct {
	// debt is the number of ordinary requests after which the budget is full again.
	debt atomic.Int64
}

// CreditRequests adds the budget that requestCount ordinary requests to disks earn.
func (b *HedgeBudget) CreditRequests(requestCount int) {
	for {
		debt := b.debt.Load()
		if debt == 0 || b.debt.CompareAndSwap(debt, max(0, debt-int64(requestCount))) {
			return
		}
	}
}

// TrySpend reports whether the budget allows requestCount hedge requests, and if so deducts them.
func (b *HedgeBudget) TrySpend(requestCount int) bool {
	for {
		debt := b.debt.Load()
		newDebt := debt + int64(requestCount)*requestsPerHedge
		if newDebt > maxHedgeDebt {
			return false
		}
		if b.debt.CompareAndSwap(debt, newDebt) {
			return true
		}
	}
}

// AdmitHedge reports whether requestCount requests may replace one that is late, or even stalled.
// An overloaded set reserves its budget for stalled ones, which elsewhere need none.
func (s *Set) AdmitHedge(requestCount int, isStalled bool) bool {
	if s.IsOverloaded() {
		return isStalled && s.Hedges.TrySpend(requestCount)
	}
	return isStalled || s.Hedges.TrySpend(requestCount)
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
