// Package traffic keeps a short history of request counts and latencies, so
// that the console can plot them without a time-series database.
package traffic

import (
	"maps"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"skerry/internal/base/histogram"
)

const (
	// IntervalSeconds is the length of one Sample. Intervals are aligned to Unix
	// time, so the samples of different servers can be added.
	IntervalSeconds = 5
	// RetentionSeconds is the age of the oldest Sample.
	RetentionSeconds = 600

	// Latencies are rounded to stepsPerOctave values, because the console fetches every sample
	// of every server. That limits the error of a quantile to 11%.
	stepsPerOctave = 4
)

// Counts classifies requests. A server error counts only as an error.
type Counts struct {
	Reads    uint64 `json:"reads"`
	Writes   uint64 `json:"writes"`
	Listings uint64 `json:"listings"`
	Errors   uint64 `json:"errors"`
}

// Sample describes the requests that ended in one interval.
type Sample struct {
	// Start is in Unix seconds.
	Start int64 `json:"start"`
	Counts
	Latencies histogram.Histogram `json:"latencies"`
}

// History holds the samples of one server. The zero value is ready for concurrent use.
type History struct {
	mutex sync.Mutex
	// samples is a ring buffer with one additional entry for the current interval.
	samples [RetentionSeconds/IntervalSeconds + 1]Sample
}

func getIntervalStart() int64 { return time.Now().Unix() / IntervalSeconds * IntervalSeconds }

// RecordRequest counts one request. It ignores the duration of a bulk transfer,
// which depends on the size and on the client.
func (h *History) RecordRequest(operation string, status int, duration time.Duration, isBulk bool) {
	start := getIntervalStart()
	rounded := roundLatency(duration)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sample := &h.samples[start/IntervalSeconds%int64(len(h.samples))]
	if sample.Latencies == nil || sample.Start != start {
		*sample = Sample{Start: start, Latencies: histogram.Histogram{}}
	}
	switch {
	case status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
		sample.Errors++
	case strings.HasPrefix(operation, "List"):
		sample.Listings++
	case strings.HasPrefix(operation, "Get"), strings.HasPrefix(operation, "Head"), operation == "Unknown":
		sample.Reads++
	default:
		sample.Writes++
	}
	if !isBulk {
		sample.Latencies.Add(rounded)
	}
}

// ListSamples returns copies of the non-empty samples with Start >= since, in no particular order.
func (h *History) ListSamples(since int64) (samples []Sample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sample := range h.samples[:] {
		if sample.Latencies != nil && sample.Start >= since {
			sample.Latencies = maps.Clone(sample.Latencies)
			samples = append(samples, sample)
		}
	}
	return samples
}

// ListSamplesForClock is ListSamples for a server whose clock shows otherNow. It converts
// since and the samples by the difference of the clocks, in whole intervals.
func (h *History) ListSamplesForClock(since, otherNow int64) []Sample {
	skew := int64(math.Round(float64(time.Now().Unix()-otherNow)/IntervalSeconds)) * IntervalSeconds
	samples := h.ListSamples(since + skew)
	for index := range samples {
		samples[index].Start -= skew
	}
	return samples
}

// Point is the total of all servers for one interval. A quantile is 0 if the
// interval has no latency.
type Point struct {
	Start int64 `json:"start"`
	Counts
	P50 time.Duration `json:"p50_ns"`
	P99 time.Duration `json:"p99_ns"`
}

// Report has one Point for each completed interval, oldest first.
type Report struct {
	IntervalSeconds  int     `json:"interval_seconds"`
	RetentionSeconds int     `json:"retention_seconds"`
	Points           []Point `json:"points"`
	// MissingServerCount counts the servers whose requests the points lack.
	MissingServerCount int `json:"missing_server_count"`
}

// MergeSamples adds up samples by interval, for the retained intervals with a start >= since.
func MergeSamples(samples []Sample, since int64) Report {
	samplesByStart := map[int64][]Sample{}
	for _, sample := range samples {
		samplesByStart[sample.Start] = append(samplesByStart[sample.Start], sample)
	}
	report := Report{IntervalSeconds: IntervalSeconds, RetentionSeconds: RetentionSeconds, Points: []Point{}}
	end := getIntervalStart()
	for start := end - RetentionSeconds; start < end; start += IntervalSeconds {
		if start >= since {
			report.Points = append(report.Points, computePoint(start, samplesByStart[start]))
		}
	}
	return report
}

func computePoint(start int64, samples []Sample) Point {
	point := Point{Start: start}
	var latencies histogram.Histogram
	for _, sample := range samples {
		point.Reads += sample.Reads
		point.Writes += sample.Writes
		point.Listings += sample.Listings
		point.Errors += sample.Errors
		latencies.Merge(sample.Latencies)
	}
	point.P50 = latencies.Quantile(0.5)
	point.P99 = latencies.Quantile(0.99)
	return point
}

func roundLatency(latency time.Duration) time.Duration {
	step := math.Round(stepsPerOctave * math.Log2(float64(max(latency, time.Microsecond))))
	return time.Duration(math.Exp2(step / stepsPerOctave))
}
