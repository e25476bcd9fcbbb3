package pace

import (
	"math"
	"time"

	"skerry/internal/base/histogram"
)

const (
	// idleTimeout is the time without a client request after which the duty
	// cycle is at its maximum.
	idleTimeout = time.Second

	tailQuantile = 0.99
	// latencyTolerance leaves a margin for control error below the target of 1.25.
	latencyTolerance = 1.14
	// minTargetLatency keeps the controller from reacting to scheduling noise.
	minTargetLatency = time.Millisecond

	// For calibrationDuration in every calibrationPeriod the duty cycle is held
	// at its floor, so that the baseline follows the load during a long rebuild.
	calibrationPeriod   = 20 * time.Second
	calibrationDuration = time.Second

	// These are time constants of exponential decay.
	baselineTimeConstant = 5 * time.Second
	activityTimeConstant = 2 * time.Second

	// maxIncrease and maxDecrease bound one adjustment of log(duty cycle).
	maxIncrease = 0.05
	maxDecrease = 0.25
)

// requestController raises a duty cycle while the p99 of a server's requests stays close to a
// baseline, and lowers it otherwise. Only samples is safe for concurrent use.
type requestController struct {
	samples   histogram.Recorder
	dutyCycle float64
	baseline  histogram.Histogram
	activity  float64 // smoothed worker time per unit of time
	moves     moveController

	lastUpdate, lastSample, lastBaseline, lastCalibration time.Time
}

func (c *requestController) isCalibrating(now time.Time) bool {
	return now.Sub(c.lastCalibration) < calibrationDuration
}

func (c *requestController) isIdle(now time.Time) bool { return now.Sub(c.lastSample) >= idleTimeout }

func (c *requestController) selectDutyCycle(now time.Time, limits Limits) float64 {
	switch {
	case c.isIdle(now):
		return limits.MaxDutyCycle
	case c.isCalibrating(now):
		return limits.MinDutyCycle
	default:
		return c.dutyCycle
	}
}

// update closes the current measurement window if it is old enough.
func (c *requestController) update(now time.Time, limits Limits) {
	elapsed := now.Sub(c.lastUpdate)
	if elapsed < controlInterval {
		return
	}
	wasInactive := c.activity < limits.MinDutyCycle/2
	wasCalibrating := c.isCalibrating(c.lastUpdate)
	// The first window of a calibration still shows the effect of earlier work.
	wasAtFloor := c.selectDutyCycle(c.lastUpdate, limits) == limits.MinDutyCycle && c.lastUpdate.After(c.lastCalibration)
	c.lastUpdate = now
	c.activity *= computeDecay(elapsed, activityTimeConstant)

	window := c.samples.Drain()
	if len(window) == 0 {
		return
	}
	c.lastSample = now
	c.moves.addWindow(window, now.Add(-elapsed), now, limits)
	if wasInactive {
		// Latency says nothing about a duty cycle that no worker has used.
		c.dutyCycle = limits.clamp(1.25 * limits.MinDutyCycle)
		c.lastCalibration = now.Add(-calibrationDuration)
	} else if !wasCalibrating {
		c.dutyCycle = limits.clamp(c.dutyCycle * c.computeAdjustment(window))
	}
	if wasInactive || wasAtFloor {
		c.baseline.Scale(computeDecay(now.Sub(c.lastBaseline), baselineTimeConstant))
		c.baseline.Merge(window)
		c.lastBaseline = now
	}
	if now.Sub(c.lastCalibration) >= calibrationPeriod {
		c.lastCalibration = now
	}
}

// computeAdjustment is an integral controller whose equilibrium has
// 1-tailQuantile of the samples above the target latency.
func (c *requestController) computeAdjustment(window histogram.Histogram) (factor float64) {
	excessRatio := window.CountAbove(computeTargetLatency(c.baseline.Quantile(tailQuantile))) / (window.Count() * (1 - tailQuantile))
	return math.Exp(max(-maxDecrease, maxIncrease*(1-excessRatio)))
}

func computeTargetLatency(baseline time.Duration) time.Duration {
	return max(minTargetLatency, time.Duration(latencyTolerance*float64(baseline)))
}

func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}
