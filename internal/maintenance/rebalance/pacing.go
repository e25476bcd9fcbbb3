package rebalance

import (
	"context"
	"math"
	"time"

	"skerry/internal/object/reference"
)

const (
	// maxBatchSize records are imported at once at a duty cycle of 1.
	maxBatchSize = 32
	// minRotatingBatchSize records share a commit, which costs a seek on every hard disk of the destination.
	minRotatingBatchSize = 16
	// baseConcurrency is the mean number of running imports at a duty cycle of 0.5. At the default floor it gives 1.
	baseConcurrency = 9
)

// getDutyCycle follows the destination's servers if this one gets no requests, as is usual while it retires.
func (p *importPass) getDutyCycle() float64 {
	dutyCycle := p.Pacer.DutyCycle(p.move.Source)
	if p.Pacer.HasClients() {
		return dutyCycle
	}
	return min(dutyCycle, p.destinationReport.Load().GetDutyCycle())
}

// throttleWork pauses so that the duration worked is the given share of the time.
func (p *importPass) throttleWork(ctx context.Context, worked time.Duration, getShare func() float64) {
	p.refreshDestinationReport(ctx, p.move.Destination)
	p.Pacer.ThrottleToShare(ctx, worked, getShare)
	p.Pacer.WaitForCalibration(ctx, p.getDutyCycle())
}

// computeConcurrency returns the mean number of running imports. Like a rebuild's
// rate, it is proportional to the ratio of working time to pauses.
func computeConcurrency(dutyCycle float64) float64 {
	return min(baseConcurrency*dutyCycle/(1-dutyCycle), maxBatchSize*dutyCycle)
}

// selectBatchSize spreads the imports evenly. Each costs as much as a PUT, so a burst of them delays clients.
func (p *importPass) selectBatchSize() int {
	size := max(1, int(math.Round(computeConcurrency(p.getDutyCycle()))))
	if p.IsSetRotating() {
		return max(size, minRotatingBatchSize)
	}
	return size
}

// throttleImports pauses only as far as batchSize exceeds the concurrency. If the duty cycle limited
// both the size of a batch and its share of the time, the rate would fall with its square.
func (p *importPass) throttleImports(ctx context.Context, batchSize int, worked time.Duration) {
	p.throttleWork(ctx, worked, func() float64 {
		dutyCycle := p.getDutyCycle()
		return min(1, max(dutyCycle, computeConcurrency(dutyCycle)/float64(batchSize)))
	})
}

// newCopyThrottle paces the relocation of one record. Hard disks are the limit of a copy, and tolerate the
// rate of a rebuild. On flash, the limit is this server's CPU or link, so the copy also keeps its share of the time.
func (p *importPass) newCopyThrottle() reference.AdmitCopy {
	resumedAt := time.Now()
	return func(ctx context.Context, size int64) {
		var worked time.Duration
		if !p.IsSetRotating() {
			worked = time.Since(resumedAt)
		}
		p.throttleWork(ctx, worked, p.getDutyCycle)
		p.Pacer.WaitForBytes(ctx, p.Set.Index, p.getDutyCycle(), size)
		p.progress.addCopies(0, size)
		resumedAt = time.Now()
	}
}
