package bench

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits bounds the relative error of a percentile to 1/64.
const significantBits = 7

// Histogram is a sparse latency histogram, which merges without loss.
type Histogram struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
	// Buckets maps an inclusive upper bound in microseconds to a count.
	Buckets map[uint64]int64 `json:"buckets,omitempty"`
}

func (h *Histogram) addLatency(latency time.Duration) {
	microseconds := uint64(max(0, latency.Microseconds()))
	h.addCount(microseconds|(1<<max(0, bits.Len64(microseconds)-significantBits)-1), 1)
}

func (h *Histogram) addCount(bound uint64, count int64) {
	if h.Buckets == nil {
		h.Buckets = map[uint64]int64{}
	}
	h.Buckets[bound] += count
}

func (h *Histogram) merge(other *Histogram) {
	for bound, count := range other.Buckets {
		h.addCount(bound, count)
	}
}

// computePercentiles uses the nearest-rank method.
func (h *Histogram) computePercentiles() {
	bounds := slices.Sorted(maps.Keys(h.Buckets))
	if len(bounds) == 0 {
		return
	}
	cumulative := newDistribution(len(bounds), func(index int) float64 { return float64(h.Buckets[bounds[index]]) })
	findQuantile := func(quantile float64) float64 {
		index, _ := slices.BinarySearch(cumulative, math.Ceil(quantile*cumulative[len(bounds)-1]))
		return float64(bounds[min(index, len(bounds)-1)]) / 1000
	}
	h.P50, h.P99, h.P999, h.Max = findQuantile(0.5), findQuantile(0.99), findQuantile(0.999), findQuantile(1)
}
