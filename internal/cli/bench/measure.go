package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
)

// measurement is the timed part of a run: the warm-up and Options.Duration.
type measurement struct {
	*runner
	warmUpStart, end time.Time
	startedCount     atomic.Int64
	// stop ends the measurement early. Operations in flight still complete.
	stop context.CancelFunc
}

func (r *runner) measureWorkload(ctx context.Context) (*Report, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	m := &measurement{runner: r, warmUpStart: time.Now(), stop: stop}
	if !r.options.StartTime.IsZero() {
		delay := r.options.StartTime.Sub(m.warmUpStart)
		if delay < 0 {
			return nil, fmt.Errorf("start-at=%d passed %v before the generator was ready", r.options.StartTime.Unix(), -delay)
		}
		m.warmUpStart = m.warmUpStart.Add(delay) // Unlike StartTime, this has a monotonic reading.
		if !clock.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
	}
	start := m.warmUpStart.Add(r.options.WarmUp)
	m.end = start.Add(r.options.Duration)
	r.recorder = newRecorder(r.options, start)
	for _, manifest := range r.manifests.manifests {
		manifest.outages.reset(start)
	}
	fmt.Fprintf(r.progress, "running %s: seed=%d warm-up=%v duration=%v\n", r.workload.name, r.options.Seed, r.options.WarmUp, r.options.Duration)

	cpuCtx, stopCPU := context.WithDeadline(context.Background(), m.end)
	cpuUsage := make(chan CPUReport, 1)
	go func() { cpuUsage <- measureCPU(cpuCtx, start, r.options.ServerPIDs) }()
	if r.options.Rate > 0 {
		m.runOpenLoop(ctx)
	} else {
		m.runClosedLoop(ctx)
	}
	stopCPU()

	r.recorder.flushSamples()
	report := r.recorder.report
	if ctx.Err() != nil {
		report.truncateWindows(max(0, time.Since(start).Seconds()))
	}
	report.RunID = r.runID
	report.CPU = <-cpuUsage
	report.HottestManifest = r.findHottestManifest()
	report.ReplacedVersions = r.manifests.replacedVersions
	for _, manifest := range r.manifests.manifests {
		if o := &manifest.outages; o.longest.Seconds() > report.LongestOutage.Seconds {
			report.LongestOutage = Outage{Key: manifest.key, Seconds: o.longest.Seconds(), StartSeconds: o.longestStart.Sub(start).Seconds()}
		}
	}
	return report, nil
}

func (m *measurement) runClosedLoop(ctx context.Context) {
	var clients sync.WaitGroup
	for range m.options.ClientCount {
		c := m.createClient()
		clients.Go(func() {
			for now := time.Now(); now.Before(m.end) && ctx.Err() == nil; now = time.Now() {
				m.performOperation(c, now)
			}
		})
	}
	clients.Wait()
}

// runOpenLoop starts operations as a Poisson process, regardless of answers. At
// Options.MaxInFlight it falls behind, and the delay counts as latency.
func (m *measurement) runOpenLoop(ctx context.Context) {
	var workers worker.Pool
	defer workers.Close()
	inFlight := make(chan struct{}, m.options.MaxInFlight)
	random := m.createClient().random
	meanInterval := float64(time.Second) * float64(m.options.ProcessCount) / m.options.Rate
	for scheduled := m.warmUpStart; ctx.Err() == nil; {
		scheduled = scheduled.Add(time.Duration(random.ExpFloat64() * meanInterval))
		if !scheduled.Before(m.end) {
			break
		}
		if delay := time.Until(scheduled); delay > 0 && !clock.Sleep(ctx, delay) {
			break
		}
		inFlight <- struct{}{}
		c := m.createClient()
		workers.Go(func() {
			m.performOperation(c, scheduled)
			<-inFlight
		})
	}
}

func (m *measurement) performOperation(c *client, scheduled time.Time) {
	if limit := m.options.MaxOperations; limit > 0 && m.startedCount.Add(1) > limit {
		m.stop()
		return
	}
	selected := &m.workload.operations[m.mix.sampleIndex(c.random)]
	c.outcome = outcome{}
	sendDelay, err := time.Since(scheduled), errNotSent
	if sendDelay < time.Duration(m.options.AttemptCount)*m.options.Timeout {
		err = selected.perform(m.runner, c)
	}
	if errors.Is(err, errExhausted) {
		m.stop()
		return
	}
	m.recorder.recordSample(&sample{
		outcome: c.outcome, operation: selected.name, err: err,
		scheduled: scheduled, sendDelay: sendDelay, latency: time.Since(scheduled),
	})
}
