package pace

import (
	"math"
	"time"
)

const (
	// bucketsPerOctave gives a resolution of 4.4%, well below latencyTolerance.
	bucketsPerOctave = 16
	// bucketCount covers minLatency to about 16 s.
	bucketCount = 18 * bucketsPerOctave
	minLatency  = 64 * time.Microsecond
)

// histogram holds weighted latency samples in logarithmic buckets.
type histogram struct {
	weights [bucketCount]float64
	total   float64
}

func findBucket(latency time.Duration) int {
	if latency <= minLatency {
		return 0
	}
	return min(bucketCount-1, int(bucketsPerOctave*math.Log2(float64(latency)/float64(minLatency))))
}

// computeQuantile returns the upper bound of the bucket that holds the
// quantile, or 0 for an empty histogram.
func (h *histogram) computeQuantile(quantile float64) time.Duration {
	remaining := h.total * (1 - quantile)
	for index := bucketCount - 1; index >= 0; index-- {
		if remaining -= h.weights[index]; remaining < 0 {
			return time.Duration(float64(minLatency) * math.Exp2(float64(index+1)/bucketsPerOctave))
		}
	}
	return 0
}

// sumAbove returns the weight of the buckets above the one that holds latency.
func (h *histogram) sumAbove(latency time.Duration) float64 {
	sum := 0.0
	for _, weight := range h.weights[findBucket(latency)+1:] {
		sum += weight
	}
	return sum
}

// merge scales the existing weights by retention and adds those of other.
func (h *histogram) merge(other *histogram, retention float64) {
	for index := range h.weights {
		h.weights[index] = h.weights[index]*retention + other.weights[index]
	}
	h.total = h.total*retention + other.total
}
