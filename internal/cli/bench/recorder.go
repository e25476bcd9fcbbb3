package bench

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	maxErrorCauses = 50
	// Samples are applied in batches, which saves cache misses in the histograms.
	sampleBatchSize = 512
	noSet           = -1
)

// sample is a completed operation.
type sample struct {
	outcome
	operation string
	err       error
	scheduled time.Time
	// sendDelay and latency are measured from scheduled.
	sendDelay, latency time.Duration
}

func (s *sample) describeResult() string {
	switch {
	case s.isCaught:
		return "caught"
	case s.err != nil:
		return "failed"
	}
	return "completed"
}

// recorder accumulates samples in a report.
type recorder struct {
	options *Options
	start   time.Time

	pendingMutex sync.Mutex
	pending      []*sample

	mutex  sync.Mutex
	report *Report
}

func newRecorder(options *Options, start time.Time) *recorder {
	report := &Report{
		FormatVersion: reportFormatVersion, Workload: options.Workload, Seed: options.Seed,
		StartTime: start.UTC(), OfferedRate: options.Rate / float64(options.ProcessCount),
		ProcessCount: options.ProcessCount, ProcessIndexes: []int{options.ProcessIndex},
		Total:  Window{Name: "total", EndSeconds: options.Duration.Seconds()},
		Errors: map[string]int64{},
	}
	if options.Rate == 0 {
		report.ClientCount = options.ClientCount
	}
	for _, interval := range options.Windows {
		report.Windows = append(report.Windows, Window{Name: interval.Name, StartSeconds: interval.StartSeconds, EndSeconds: interval.EndSeconds})
	}
	return &recorder{options: options, start: start, report: report}
}

func (r *recorder) recordSample(s *sample) {
	r.pendingMutex.Lock()
	r.pending = append(r.pending, s)
	isFull := len(r.pending) == sampleBatchSize
	r.pendingMutex.Unlock()
	if isFull {
		r.flushSamples()
	}
}

func (r *recorder) flushSamples() {
	r.pendingMutex.Lock()
	batch := r.pending
	r.pending = make([]*sample, 0, sampleBatchSize)
	r.pendingMutex.Unlock()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range batch {
		r.applySample(s)
	}
}

// applySample counts errors and wrong answers during the warm-up too.
func (r *recorder) applySample(s *sample) {
	set := noSet
	if r.options.LocateSet != nil && s.key != "" {
		set = r.options.LocateSet(r.options.Bucket, s.key)
	}
	startSeconds := s.scheduled.Sub(r.start).Seconds()
	endSeconds := startSeconds + s.latency.Seconds()
	for _, err := range s.retriedErrors {
		r.recordError(err, endSeconds)
	}
	latency := s.latency
	if s.err != nil {
		r.recordError(s.err, endSeconds)
		latency = max(latency, r.options.Timeout) // Fast failures must not improve percentiles.
	}
	if r.options.Trace != nil {
		fmt.Fprintf(r.options.Trace, "%d\t%d\t%s\t%s\t%s\n", s.scheduled.UnixMicro(), s.latency.Microseconds(), s.operation, s.describeResult(), s.key)
	}
	if startSeconds >= 0 && r.options.Rate > 0 {
		r.report.SendDelay.addLatency(s.sendDelay)
	}
	r.updateStatistics(s, set, startSeconds, func(statistics *Statistics) {
		statistics.Count++
		statistics.addLatency(latency)
		if s.err != nil {
			statistics.Failed++
		}
		if len(s.retriedErrors) > 0 {
			statistics.Retried++
		}
		if s.isConflict {
			statistics.Conflicts++
		}
	})
	if s.err == nil {
		r.updateStatistics(s, set, endSeconds, func(statistics *Statistics) {
			statistics.Completed++
			statistics.Bytes += s.byteCount
		})
	}
}

// updateStatistics calls update on all statistics that cover s at the offset seconds.
func (r *recorder) updateStatistics(s *sample, set int, seconds float64, update func(*Statistics)) {
	if !r.report.Total.contains(seconds) {
		return
	}
	updateWindow := func(w *Window, set int) {
		if s.isCaught {
			update(&w.Caught)
			return
		}
		update(ensureEntry(&w.Operations, s.operation))
		if set != noSet {
			update(ensureEntry(&ensureEntry(&w.Sets, set).Operations, s.operation))
		}
	}
	updateWindow(&r.report.Total, set)
	updateWindow(r.report.ensureSecond(int(seconds)), noSet)
	for index := range r.report.Windows {
		if w := &r.report.Windows[index]; w.contains(seconds) {
			updateWindow(w, set)
		}
	}
}

func (r *recorder) recordAudit(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.AuditedKeys++
	if err != nil {
		r.report.AuditFailures++
		r.recordError(fmt.Errorf("audit: %w", err), time.Since(r.start).Seconds())
	}
}

func (r *recorder) recordError(err error, seconds float64) {
	if errors.Is(err, ErrWrongAnswer) {
		r.report.addWrongAnswers(1, fmt.Sprintf("at %.3f s: %v", seconds, err))
		return
	}
	cause := describeCause(err)
	if r.report.Errors[cause] == 0 && len(r.report.Errors) >= maxErrorCauses {
		cause = "other"
	}
	r.report.Errors[cause]++
}
