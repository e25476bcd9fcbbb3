// Package histogram counts latencies in logarithmic buckets, with a relative error of at most 1/64.
package histogram

import (
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

const (
	significantBits  = 7
	bucketsPerOctave = 1 << (significantBits - 1)
	// recorderBucketCount covers latencies up to 33 s. The last bucket also holds longer ones.
	recorderBucketCount = 20 * bucketsPerOctave
)

func findBucket(latency time.Duration) int {
	microseconds := uint64(max(0, latency.Microseconds()))
	shift := max(0, bits.Len64(microseconds)-significantBits)
	return shift*bucketsPerOctave + int(microseconds>>shift)
}

func computeUpperBound(bucket int) (microseconds uint64) {
	shift := max(0, bucket/bucketsPerOctave-1)
	return uint64(bucket-shift*bucketsPerOctave+1)<<shift - 1
}

// Histogram maps the inclusive upper bound of each non-empty bucket, in microseconds, to its
// sample count, which is fractional only after Scale. The zero value is empty and ready to use.
type Histogram map[uint64]float64

// Add counts one sample.
func (h *Histogram) Add(latency time.Duration) { h.addCount(computeUpperBound(findBucket(latency)), 1) }

func (h *Histogram) addCount(bound uint64, count float64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bound] += count
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	for bound, count := range other {
		h.addCount(bound, count)
	}
}

// Scale multiplies every count by factor, for exponential decay.
func (h Histogram) Scale(factor float64) {
	for bound := range h {
		h[bound] *= factor
	}
}

// listBounds fixes the order of floating-point additions, so that simulations are reproducible.
func (h Histogram) listBounds() []uint64 { return slices.Sorted(maps.Keys(h)) }

func (h Histogram) sumCounts(bounds []uint64) (count float64) {
	for _, bound := range bounds {
		count += h[bound]
	}
	return count
}

// Count returns the number of samples.
func (h Histogram) Count() float64 { return h.sumCounts(h.listBounds()) }

// CountAbove returns the number of samples in the buckets above that of latency.
func (h Histogram) CountAbove(latency time.Duration) float64 {
	bounds := h.listBounds()
	first, _ := slices.BinarySearch(bounds, computeUpperBound(findBucket(latency))+1)
	return h.sumCounts(bounds[first:])
}

// Quantile returns the upper bound of the bucket that holds the quantile by the nearest-rank
// method, or 0 if h is empty.
func (h Histogram) Quantile(quantile float64) (latency time.Duration) {
	bounds := h.listBounds()
	rank := quantile * h.sumCounts(bounds)
	cumulativeCount := 0.0
	for _, bound := range bounds {
		latency = time.Duration(bound) * time.Microsecond
		cumulativeCount += h[bound]
		if cumulativeCount >= rank {
			break
		}
	}
	return latency
}

// Recorder collects samples from concurrent goroutines without a lock or an allocation.
// The zero value is ready to use.
type Recorder struct {
	counts [recorderBucketCount]atomic.Uint32
}

// Add counts one sample.
func (r *Recorder) Add(latency time.Duration) {
	r.counts[min(findBucket(latency), recorderBucketCount-1)].Add(1)
}

// Drain removes and returns the samples.
func (r *Recorder) Drain() (samples Histogram) {
	for bucket := range r.counts {
		if r.counts[bucket].Load() > 0 {
			samples.addCount(computeUpperBound(bucket), float64(r.counts[bucket].Swap(0)))
		}
	}
	return samples
}
