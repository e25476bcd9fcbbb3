// Package pace limits background work by its effect on client latency.
//
// Workers call Throttle after each batch and are paused so that they work for
// a share of the time, the duty cycle. A rebuild instead runs continuously, at a
// rate that follows the duty cycle. The duty cycle rises while client p99
// stays close to a baseline and falls when it does not, but never below a floor.
package pace

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
)

const (
	// controlInterval is the shortest time between two duty cycle adjustments.
	controlInterval = 100 * time.Millisecond
	// idleTimeout is the time without a client request after which the duty
	// cycle is at its maximum.
	idleTimeout = time.Second
	// maxPause bounds the pause after a batch whose duration was mostly a timeout.
	maxPause = 10 * time.Second

	tailQuantile = 0.99
	// latencyTolerance is about 1.16 after rounding to histogram buckets, which
	// leaves a margin for control error below the target of 1.25.
	latencyTolerance = 1.12
	// minTargetLatency keeps the controller from reacting to scheduling noise.
	minTargetLatency = time.Millisecond

	// For calibrationDuration in every calibrationPeriod the duty cycle is held
	// at its floor, so that the baseline follows the load during a long rebuild.
	calibrationPeriod   = 20 * time.Second
	calibrationDuration = time.Second
	// baselineMemory and activityMemory are time constants of exponential decay.
	baselineMemory = 5 * time.Second
	activityMemory = 2 * time.Second
	// samplesPerUpdate keeps the baseline current while no worker calls Throttle.
	samplesPerUpdate = 256

	// maxIncrease and maxDecrease bound one adjustment of log(duty cycle).
	maxIncrease = 0.05
	maxDecrease = 0.25
)

// Limits bounds the duty cycle. Equal values turn latency feedback off.
type Limits struct {
	// MinDutyCycle is the share of time that workers get under any load.
	MinDutyCycle float64 `json:"min_duty_cycle"`
	// MaxDutyCycle is the share of time that workers get without client load.
	MaxDutyCycle float64 `json:"max_duty_cycle"`
}

// DefaultLimits returns the limits of a new Pacer.
func DefaultLimits() Limits {
	return Limits{MinDutyCycle: 0.1, MaxDutyCycle: 1}
}

// Validate rejects limits that would stop healing or are out of order.
func (l Limits) Validate() error {
	if l.MinDutyCycle >= 0.01 && l.MinDutyCycle <= l.MaxDutyCycle && l.MaxDutyCycle <= 1 {
		return nil
	}
	return fmt.Errorf("duty cycle limits min=%v, max=%v: expected 0.01 <= min <= max <= 1",
		l.MinDutyCycle, l.MaxDutyCycle)
}

// Status is a snapshot of the controller.
type Status struct {
	Limits
	DutyCycle float64 `json:"duty_cycle"`
	// BaselineLatency is the client p99 with background work at or below the floor.
	BaselineLatency time.Duration `json:"baseline_latency_ns"`
}

// Pacer controls the background workers of one server. It is safe for
// concurrent use and runs no goroutine.
type Pacer struct {
	samples     [bucketCount]atomic.Uint32
	sampleCount atomic.Uint64

	mutex           sync.Mutex // guards the fields below
	limits          Limits
	dutyCycle       float64
	baseline        histogram
	records, bytes  tokenBucket
	activity        float64 // smoothed worker time per unit of time
	lastUpdate      time.Time
	lastSample      time.Time
	lastBaseline    time.Time
	lastCalibration time.Time
}

// New returns a Pacer with DefaultLimits.
func New() *Pacer {
	limits := DefaultLimits()
	return &Pacer{
		limits: limits, dutyCycle: limits.MinDutyCycle, lastUpdate: time.Now(),
		records: tokenBucket{baseRate: recordRate}, bytes: tokenBucket{baseRate: byteRate},
	}
}

// SetLimits changes the limits; paused workers follow within controlInterval.
func (p *Pacer) SetLimits(limits Limits) error {
	if err := limits.Validate(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limits = limits
	p.dutyCycle = limits.MinDutyCycle
	return nil
}

// Status returns the current limits and duty cycle.
func (p *Pacer) Status() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.update(now)
	return Status{
		Limits:          p.limits,
		DutyCycle:       p.selectDutyCycle(now),
		BaselineLatency: p.baseline.computeQuantile(tailQuantile),
	}
}

// ObserveClientLatency records one client request. Callers leave out requests
// whose duration is dominated by transfer time. It never blocks.
func (p *Pacer) ObserveClientLatency(latency time.Duration) {
	p.samples[findBucket(latency)].Add(1)
	if p.sampleCount.Add(1)%samplesPerUpdate == 0 && p.mutex.TryLock() {
		p.update(time.Now())
		p.mutex.Unlock()
	}
}

// Throttle pauses a worker whose last batch took worked, or until ctx ends.
func (p *Pacer) Throttle(ctx context.Context, worked time.Duration) {
	start := time.Now()
	dutyCycle := p.recordWork(worked)
	for {
		pause := min(maxPause, time.Duration(float64(worked)*(1-dutyCycle)/dutyCycle))
		remaining := pause - time.Since(start)
		if remaining <= 0 || !clock.Sleep(ctx, min(remaining, controlInterval)) {
			return
		}
		dutyCycle = p.recordWork(0)
	}
}

// recordWork accounts for worked and returns the duty cycle in effect.
func (p *Pacer) recordWork(worked time.Duration) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.update(now)
	p.activity += float64(worked) / float64(activityMemory)
	return p.selectDutyCycle(now)
}

func (p *Pacer) isCalibrating(now time.Time) bool {
	return now.Sub(p.lastCalibration) < calibrationDuration
}

func (p *Pacer) selectDutyCycle(now time.Time) float64 {
	switch {
	case now.Sub(p.lastSample) >= idleTimeout:
		return p.limits.MaxDutyCycle
	case p.isCalibrating(now):
		return p.limits.MinDutyCycle
	default:
		return p.dutyCycle
	}
}

// update closes the current measurement window if it is old enough.
func (p *Pacer) update(now time.Time) {
	elapsed := now.Sub(p.lastUpdate)
	if elapsed < controlInterval {
		return
	}
	wasInactive := p.activity < p.limits.MinDutyCycle/2
	wasCalibrating := p.isCalibrating(p.lastUpdate)
	// The first window of a calibration still shows the effect of earlier work.
	wasAtFloor := p.selectDutyCycle(p.lastUpdate) == p.limits.MinDutyCycle && p.lastUpdate.After(p.lastCalibration)
	p.lastUpdate = now
	p.activity *= computeRetention(elapsed, activityMemory)

	var window histogram
	for index := range p.samples {
		window.weights[index] = float64(p.samples[index].Swap(0))
		window.total += window.weights[index]
	}
	if window.total == 0 {
		return
	}
	p.lastSample = now
	if wasInactive {
		// Latency says nothing about a duty cycle that no worker has used.
		p.dutyCycle = min(1.25*p.limits.MinDutyCycle, p.limits.MaxDutyCycle)
		p.lastCalibration = now.Add(-calibrationDuration)
	} else if !wasCalibrating {
		p.adjustDutyCycle(&window)
	}
	if wasInactive || wasAtFloor {
		p.baseline.merge(&window, computeRetention(now.Sub(p.lastBaseline), baselineMemory))
		p.lastBaseline = now
	}
	if now.Sub(p.lastCalibration) >= calibrationPeriod {
		p.lastCalibration = now
	}
}

// adjustDutyCycle is an integral controller whose equilibrium has
// 1-tailQuantile of the samples above the target latency.
func (p *Pacer) adjustDutyCycle(window *histogram) {
	target := max(minTargetLatency, time.Duration(latencyTolerance*float64(p.baseline.computeQuantile(tailQuantile))))
	excessRatio := window.sumAbove(target) / (window.total * (1 - tailQuantile))
	step := max(-maxDecrease, maxIncrease*(1-excessRatio))
	p.dutyCycle = min(max(p.dutyCycle*math.Exp(step), p.limits.MinDutyCycle), p.limits.MaxDutyCycle)
}

func computeRetention(elapsed, memory time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(memory))
}

// DutyCycle returns the share of the time that background work may use.
func (p *Pacer) DutyCycle() float64 { return p.Status().DutyCycle }
