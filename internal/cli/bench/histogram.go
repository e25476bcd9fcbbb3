package bench

import (
	"time"

	"skerry/internal/base/histogram"
)

// Histogram is a latency histogram, which merges without loss, and its percentiles.
type Histogram struct {
	P50     float64             `json:"p50_ms"`
	P99     float64             `json:"p99_ms"`
	P999    float64             `json:"p999_ms"`
	Max     float64             `json:"max_ms"`
	Buckets histogram.Histogram `json:"buckets,omitempty"`
}

func (h *Histogram) addLatency(latency time.Duration) { h.Buckets.Add(latency) }

func (h *Histogram) merge(other *Histogram) { h.Buckets.Merge(other.Buckets) }

func (h *Histogram) computePercentiles() {
	if len(h.Buckets) == 0 {
		return
	}
	computeMilliseconds := func(quantile float64) float64 { return float64(h.Buckets.Quantile(quantile).Microseconds()) / 1000 }
	h.P50 = computeMilliseconds(0.5)
	h.P99 = computeMilliseconds(0.99)
	h.P999 = computeMilliseconds(0.999)
	h.Max = computeMilliseconds(1)
}
