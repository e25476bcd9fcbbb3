package pace

import (
	"math"
	"slices"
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
	// calibrationDelay lets the last batches end before a calibration counts.
	calibrationDelay = 200 * time.Millisecond
	// baselineSampleCount requests give one measurement of the p99.
	baselineSampleCount = 500

	// activityTimeConstant is that of an exponential decay.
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
	activity  float64 // smoothed worker time per unit of time

	// baselines are the latest three measurements. Their median counts, so that one burst of slow requests does
	// not raise the target. In a decaying histogram, such a burst would determine the p99 for minutes.
	baselines    [3]time.Duration
	nextBaseline histogram.Histogram

	lastUpdate, lastSample time.Time
}

// computeCalibrationWait returns the rest of the current calibration, or 0. The wall clock makes those of
// all servers coincide. With separate ones, each would take the effect of the others' work for the baseline.
func computeCalibrationWait(now time.Time) time.Duration {
	return max(0, calibrationDuration-now.Sub(now.Truncate(calibrationPeriod)))
}

func isCalibrating(now time.Time) bool { return computeCalibrationWait(now) > 0 }

func (c *requestController) isIdle(now time.Time) bool { return now.Sub(c.lastSample) >= idleTimeout }

func (c *requestController) getBaseline() time.Duration {
	return slices.Sorted(slices.Values(c.baselines[:]))[1]
}

func (c *requestController) selectDutyCycle(now time.Time, limits Limits) float64 {
	switch {
	case c.isIdle(now):
		return limits.MaxDutyCycle
	case isCalibrating(now):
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
	wasCalibrating := isCalibrating(c.lastUpdate)
	isCalibrated := wasCalibrating && isCalibrating(c.lastUpdate.Add(-calibrationDelay))
	c.lastUpdate = now
	c.activity *= math.Exp(-float64(elapsed) / float64(activityTimeConstant))

	window := c.samples.Drain()
	if len(window) == 0 {
		return
	}
	c.lastSample = now
	if wasInactive {
		// Latency says nothing about a duty cycle that no worker has used.
		c.dutyCycle = limits.MinDutyCycle
	} else if !wasCalibrating {
		c.dutyCycle = limits.clamp(c.dutyCycle * c.computeAdjustment(window))
	}
	if wasInactive || isCalibrated {
		c.addToBaseline(window)
	}
}

func (c *requestController) addToBaseline(window histogram.Histogram) {
	c.nextBaseline.Merge(window)
	if c.nextBaseline.Count() >= baselineSampleCount {
		c.baselines = [3]time.Duration{c.baselines[1], c.baselines[2], c.nextBaseline.Quantile(tailQuantile)}
		c.nextBaseline = nil
	}
}

// computeAdjustment is an integral controller whose equilibrium has 1-tailQuantile of the requests above the
// target. A window with few requests takes a smaller step up. Otherwise maxDecrease would cut the weight of each slow request.
func (c *requestController) computeAdjustment(window histogram.Histogram) (factor float64) {
	targetLatency := max(minTargetLatency, time.Duration(latencyTolerance*float64(c.getBaseline())))
	expectedCount := window.Count() * (1 - tailQuantile)
	excessCount := window.CountAbove(targetLatency) - expectedCount
	return math.Exp(max(-maxDecrease, -maxIncrease*excessCount/max(expectedCount, maxIncrease/maxDecrease)))
}
