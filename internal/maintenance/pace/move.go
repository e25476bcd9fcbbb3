package pace

import (
	"context"
	"math"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/histogram"
)

const (
	// moveEndDelay spans the gap between two moves, and the garbage collection that follows the last.
	moveEndDelay = 30 * time.Second
	// baselineSampleCount requests give one measurement of the p99.
	baselineSampleCount = 500
	// calibrationDelay lets the movers' last batches end before a pause counts.
	calibrationDelay = 200 * time.Millisecond
	// maxLoadedShare is the part of the maximum duty cycle that the pauses leave while clients are active.
	maxLoadedShare = 1 - float64(calibrationDuration)/float64(calibrationPeriod)
)

// moveController holds the duty cycle of slot moves that a server's requests permit.
//
// A move is less urgent than a rebuild, and all sets move at once. Its baseline therefore contains no
// work of any mover, and each server runs the controller, whether or not it runs a move.
type moveController struct {
	hasMoves  bool
	dutyCycle float64 // 0 selects the floor
	lastMove  time.Time

	// baselines are the latest two measurements. The lower one counts, so that one burst of slow requests does
	// not raise the target. In a decaying histogram, such a burst would determine the p99 for minutes.
	baselines    [2]time.Duration
	nextBaseline histogram.Histogram
}

// computeCalibrationWait returns the rest of the current pause of all movers, or 0. The wall clock
// makes their pauses coincide. With separate ones, each would take the others' work for the baseline.
func computeCalibrationWait(now time.Time) time.Duration {
	return max(0, calibrationDuration-now.Sub(now.Truncate(calibrationPeriod)))
}

// addWindow takes the requests that ended between start and end.
func (c *moveController) addWindow(window histogram.Histogram, start, end time.Time, limits Limits) {
	if c.hasMoves {
		c.lastMove = end
	}
	remainingPause := computeCalibrationWait(start)
	switch {
	case end.Sub(c.lastMove) > moveEndDelay:
		c.dutyCycle = 0
		c.addToBaseline(window)
	case remainingPause >= end.Sub(start) && remainingPause <= calibrationDuration-calibrationDelay:
		c.addToBaseline(window)
	case c.hasMoves && remainingPause == 0:
		c.dutyCycle = min(limits.clamp(c.dutyCycle)*c.computeAdjustment(window), maxLoadedShare*limits.MaxDutyCycle)
	}
}

func (c *moveController) addToBaseline(window histogram.Histogram) {
	c.nextBaseline.Merge(window)
	if c.nextBaseline.Count() >= baselineSampleCount {
		c.baselines = [2]time.Duration{c.baselines[1], c.nextBaseline.Quantile(tailQuantile)}
		c.nextBaseline = nil
	}
}

// computeAdjustment has its equilibrium where 1-tailQuantile of the requests exceed the target. A window
// with few requests takes a smaller step up. Otherwise maxDecrease would cut the weight of each slow request.
func (c *moveController) computeAdjustment(window histogram.Histogram) (factor float64) {
	expectedCount := window.Count() * (1 - tailQuantile)
	excessCount := window.CountAbove(computeTargetLatency(min(c.baselines[0], c.baselines[1]))) - expectedCount
	return math.Exp(max(-maxDecrease, -maxIncrease*excessCount/max(expectedCount, maxIncrease/maxDecrease)))
}

// SetHasMoves states whether slots are moving anywhere in the cluster.
func (p *Pacer) SetHasMoves(hasMoves bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests.update(time.Now(), p.limits)
	p.requests.moves.hasMoves = hasMoves
}

// GetMoveDutyCycle returns the share of the time that a move from or to set may use, as far as this server can tell.
func (p *Pacer) GetMoveDutyCycle(set int) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.requests.update(now, p.limits)
	dutyCycle := p.requests.moves.dutyCycle
	if p.requests.isIdle(now) {
		dutyCycle = p.limits.MaxDutyCycle
	}
	return p.sets[set].limit(dutyCycle, p.limits)
}

// WaitForCalibration pauses a move at dutyCycle while the servers measure their baselines. The maximum means that they have no clients, or no feedback.
func (p *Pacer) WaitForCalibration(ctx context.Context, dutyCycle float64) {
	if dutyCycle < p.Status().MaxDutyCycle {
		clock.Sleep(ctx, computeCalibrationWait(time.Now()))
	}
}

// WaitForMoveBytes returns once a move at dutyCycle may copy size bytes of extents, or ctx has ended.
func (p *Pacer) WaitForMoveBytes(ctx context.Context, dutyCycle float64, size int64) {
	if dutyCycle < 1 {
		p.bytes.waitForBudget(ctx, int(float64(size)/p.bytes.computeCountPerMicrosecond(dutyCycle)))
	}
	p.recordWork(time.Duration(float64(size) / byteRate * float64(time.Second)))
}
