// Package pace limits background work by its effect on client latency.
//
// All limits follow from a duty cycle. A worker that throttles each Step uses that share
// of the time. A rebuild or a move instead runs continuously, at a rate that rises with it.
//
// The duty cycle follows the latency of this server's requests, which shows a shortage of CPU or
// network, and never falls below the floor. The time of a hard disk is divided by its scheduler.
package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
)

const (
	// controlInterval is the shortest time between two duty cycle adjustments.
	controlInterval = 100 * time.Millisecond
	// maxPause bounds the pause after a batch whose duration was mostly a timeout.
	maxPause = 10 * time.Second
	// samplesPerUpdate keeps the baseline current while no worker calls the Pacer.
	samplesPerUpdate = 256
)

// Status is a snapshot of the feedback from a server's requests.
type Status struct {
	Limits
	DutyCycle float64 `json:"duty_cycle"`
	// BaselineLatency is the client p99 with background work at or below the floor.
	BaselineLatency time.Duration `json:"baseline_latency_ns"`
}

// Pacer controls the background workers of one server. It is safe for
// concurrent use and runs no goroutine.
type Pacer struct {
	sampleCount atomic.Uint64

	mutex    sync.Mutex // guards the fields below
	limits   Limits
	requests requestController
	sets     map[int]*setPacing
}

// New returns a Pacer with DefaultLimits.
func New() *Pacer {
	limits := DefaultLimits()
	return &Pacer{
		limits:   limits,
		requests: requestController{dutyCycle: limits.MinDutyCycle, lastUpdate: time.Now()},
		sets:     map[int]*setPacing{},
	}
}

// SetLimits changes the limits, also for workers that Throttle has paused.
func (p *Pacer) SetLimits(limits Limits) error {
	if err := limits.Validate(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limits = limits
	p.requests.dutyCycle = limits.MinDutyCycle
	return nil
}

// GetLimits returns the current limits.
func (p *Pacer) GetLimits() Limits {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.limits
}

// Status returns the current limits and the server's duty cycle.
func (p *Pacer) Status() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.requests.update(now, p.limits)
	return Status{
		Limits:          p.limits,
		DutyCycle:       p.requests.selectDutyCycle(now, p.limits),
		BaselineLatency: p.requests.getBaseline(),
	}
}

// ObserveClientLatency records one client request. Callers leave out requests
// whose duration is dominated by transfer time. It never blocks.
func (p *Pacer) ObserveClientLatency(latency time.Duration) {
	p.requests.samples.Add(latency)
	if p.sampleCount.Add(1)%samplesPerUpdate == 0 && p.mutex.TryLock() {
		p.requests.update(time.Now(), p.limits)
		p.mutex.Unlock()
	}
}

// HasClients reports whether this server has answered a request recently.
func (p *Pacer) HasClients() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.requests.update(now, p.limits)
	return !p.requests.isIdle(now)
}

// WaitForCalibration pauses a move while the servers measure their baselines. All sets move at once, so even
// their work at the floor would raise those. A dutyCycle at the maximum means that there are no clients, or no feedback.
func (p *Pacer) WaitForCalibration(ctx context.Context, dutyCycle float64) {
	if dutyCycle < p.Status().MaxDutyCycle {
		clock.Sleep(ctx, computeCalibrationWait(time.Now()))
	}
}

// Throttle pauses a worker of set whose last batch took worked, all of which counts, or until ctx ends.
func (p *Pacer) Throttle(ctx context.Context, set int, worked time.Duration) {
	p.pauseWorker(ctx, worked, func() time.Duration { return worked }, func() float64 { return p.DutyCycle(set) })
}

// pauseWorker sleeps until the cost is the duty cycle's share of the pause and the elapsed time before it.
func (p *Pacer) pauseWorker(ctx context.Context, elapsed time.Duration, getCost func() time.Duration, getDutyCycle func() float64) {
	startTime := time.Now()
	p.recordWork(elapsed)
	for {
		pause := min(maxPause, time.Duration(float64(getCost())/getDutyCycle())-elapsed)
		remaining := pause - time.Since(startTime)
		if remaining <= 0 || !clock.Sleep(ctx, min(remaining, controlInterval)) {
			return
		}
	}
}

func (p *Pacer) recordWork(worked time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests.update(time.Now(), p.limits)
	p.requests.activity += float64(worked) / float64(activityTimeConstant)
}
