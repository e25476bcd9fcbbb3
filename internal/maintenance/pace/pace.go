// Package pace limits background work by its effect on client latency.
//
// All limits follow from a duty cycle. A worker that calls Throttle after each batch works for that
// share of the time. A rebuild instead runs continuously, at a rate that rises with it.
//
// The duty cycle of a set is the lower of two. One follows the latency of this server's requests,
// which shows a shortage of CPU or network. The other follows the latency of the set's disks, which
// a server's requests hardly show, since they spread over all sets. Neither falls below the floor.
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
	sampleCount    atomic.Uint64
	records, bytes rateLimit

	mutex    sync.Mutex // guards the fields below
	limits   Limits
	requests requestController
	sets     map[int]setController
}

// New returns a Pacer with DefaultLimits.
func New() *Pacer {
	limits := DefaultLimits()
	return &Pacer{
		records:  newRateLimit(recordRate, minRecordBatchSize, rotatingRecordBatchSize),
		bytes:    newRateLimit(byteRate, ByteBatchUnit, rotatingByteBatchSize),
		limits:   limits,
		requests: requestController{dutyCycle: limits.MinDutyCycle, lastUpdate: time.Now()},
		sets:     map[int]setController{},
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

// Status returns the current limits and the server's duty cycle.
func (p *Pacer) Status() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.requests.update(now, p.limits)
	return Status{
		Limits:          p.limits,
		DutyCycle:       p.requests.selectDutyCycle(now, p.limits),
		BaselineLatency: p.requests.baseline.Quantile(tailQuantile),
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

// ObserveSet records the state of a set's disks. Callers report it every SetLoadInterval.
func (p *Pacer) ObserveSet(set int, load SetLoad) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sets[set] = p.sets[set].adjust(load, p.limits)
}

// DutyCycle returns the share of the time that background work on set may use.
func (p *Pacer) DutyCycle(set int) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.requests.update(now, p.limits)
	return p.sets[set].limit(p.requests.selectDutyCycle(now, p.limits), p.limits)
}

// Throttle pauses a worker of set whose last batch took worked, or until ctx ends.
func (p *Pacer) Throttle(ctx context.Context, set int, worked time.Duration) {
	p.ThrottleToShare(ctx, worked, func() float64 { return p.DutyCycle(set) })
}

// ThrottleToShare is Throttle for a worker that has its own duty cycle.
func (p *Pacer) ThrottleToShare(ctx context.Context, worked time.Duration, getDutyCycle func() float64) {
	startTime := time.Now()
	p.recordWork(worked)
	for {
		dutyCycle := getDutyCycle()
		pause := min(maxPause, time.Duration(float64(worked)*(1-dutyCycle)/dutyCycle))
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

func (p *Pacer) getSetLoad(set int) SetLoad {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sets[set].load
}
