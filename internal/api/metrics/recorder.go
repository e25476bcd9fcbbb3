// Package metrics exports a server's state to Prometheus. Only the Recorder
// runs on the request path; all other values are read during a scrape.
package metrics

import (
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"skerry/internal/api/s3api"
)

// Recorder holds the metrics that are updated once per event.
type Recorder struct {
	registry                           *prometheus.Registry
	requests, receivedBytes, sentBytes *prometheus.CounterVec
	duration, firstByte                *prometheus.HistogramVec
	refreshDelay                       prometheus.Observer
	lifecycleDeletions                 prometheus.Counter
	// series maps requestLabels to *requestSeries, which avoids five label lookups per request.
	series sync.Map
}

// requestLabels is bounded: s3api takes operation from its route table and status from its error table.
type requestLabels struct {
	operation string
	status    int
	isBulk    bool
}

type requestSeries struct {
	requests, receivedBytes, sentBytes prometheus.Counter
	duration, firstByte                prometheus.Observer
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistogram := func(name, help string, labels ...string) *prometheus.HistogramVec {
		buckets := []float64{.0005, .001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 2.5, 10, 30, 120}
		return factory.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets}, labels)
	}
	return &Recorder{
		registry: registry,
		requests: newCounter("skerry_s3_requests_total",
			"Finished requests by HTTP status; 499 means that the client disconnected.", "operation", "code"),
		receivedBytes: newCounter("skerry_s3_received_bytes_total", "Bytes of request bodies.", "operation"),
		sentBytes:     newCounter("skerry_s3_sent_bytes_total", "Bytes of response bodies.", "operation"),
		duration: newHistogram("skerry_s3_request_duration_seconds",
			"Time until the response is complete.", "operation", "bulk"),
		firstByte: newHistogram("skerry_s3_first_byte_seconds", "Time until the response starts.", "operation"),
		lifecycleDeletions: newCounter("skerry_lifecycle_deletions_total",
			"Objects, versions and uploads deleted by lifecycle rules.").WithLabelValues(),
		refreshDelay: newHistogram("skerry_lock_refresh_delay_seconds",
			"Round trip of a lease refresh.").WithLabelValues(),
	}
}

// ObserveRequest records a finished S3 request.
func (r *Recorder) ObserveRequest(observation s3api.Observation) {
	series := r.findSeries(requestLabels{observation.Operation, observation.Status, observation.Bulk})
	series.requests.Inc()
	series.receivedBytes.Add(float64(observation.BytesReceived))
	series.sentBytes.Add(float64(observation.BytesSent))
	series.duration.Observe(observation.Duration.Seconds())
	series.firstByte.Observe(observation.FirstByte.Seconds())
}

// ObserveRefresh records the round trip of a lease refresh.
func (r *Recorder) ObserveRefresh(roundTrip time.Duration) {
	r.refreshDelay.Observe(roundTrip.Seconds())
}

// ObserveLifecycleDeletions counts objects, versions or uploads that a lifecycle rule has deleted.
func (r *Recorder) ObserveLifecycleDeletions(count int) { r.lifecycleDeletions.Add(float64(count)) }

func (r *Recorder) findSeries(labels requestLabels) *requestSeries {
	if series, found := r.series.Load(labels); found {
		return series.(*requestSeries)
	}
	series := &requestSeries{
		requests:      r.requests.WithLabelValues(labels.operation, strconv.Itoa(labels.status)),
		receivedBytes: r.receivedBytes.WithLabelValues(labels.operation),
		sentBytes:     r.sentBytes.WithLabelValues(labels.operation),
		duration:      r.duration.WithLabelValues(labels.operation, strconv.FormatBool(labels.isBulk)),
		firstByte:     r.firstByte.WithLabelValues(labels.operation),
	}
	r.series.Store(labels, series)
	return series
}
