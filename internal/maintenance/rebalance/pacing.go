package rebalance

import (
	"context"
	"math"

	"skerry/internal/maintenance/pace"
	"skerry/internal/object/reference"
)

const (
	// maxBatchSize records are imported at once from flash at a duty cycle of 1.
	maxBatchSize = 32
	// baseConcurrency is the mean number of running imports at a duty cycle of 0.5. At the default floor it gives 1.
	baseConcurrency = 9
)

// passLimits bounds the work that a pass has in progress.
type passLimits struct {
	windowBytes int
	// pageSize records share one write of the cursor.
	pageSize                                int
	chunkConcurrency, relocationConcurrency int
	// streamBytes bounds the extents that are being copied. With 0, each record has one at a time.
	streamBytes int64
}

// selectLimits gives hard disks much work at once, from which they save seeks. Their schedulers protect
// the clients. On flash the CPU or the link is the limit, and each burst of work delays requests.
func (p *importPass) selectLimits() passLimits {
	if p.IsSetRotating() {
		// The window holds about 4 million keys, which is a whole move from a set of 64 million.
		return passLimits{windowBytes: 512 << 20, pageSize: 4096, chunkConcurrency: 8, relocationConcurrency: 64, streamBytes: 384 << 20}
	}
	return passLimits{pageSize: chunkSize, chunkConcurrency: 1, relocationConcurrency: 4}
}

// getDutyCycle follows the destination's servers if this one gets no requests, as is usual while it retires.
func (p *importPass) getDutyCycle() float64 {
	dutyCycle := p.Pacer.DutyCycle(p.move.Source)
	if p.Pacer.HasClients() {
		return dutyCycle
	}
	return min(dutyCycle, p.destinationReport.Load().GetDutyCycle())
}

// throttleWork pauses so that the cost of step is the given share of the time.
func (p *importPass) throttleWork(ctx context.Context, step pace.Step, getShare func() float64) {
	p.refreshDestinationReport(ctx, p.move.Destination)
	step.ThrottleToShare(getShare)
	if !p.IsSetRotating() {
		p.Pacer.WaitForCalibration(ctx, p.getDutyCycle())
	}
}

// admitImports applies the record rate of a rebuild.
func (p *importPass) admitImports(ctx context.Context, count int) {
	p.refreshDestinationReport(ctx, p.move.Destination)
	p.Pacer.WaitForRecords(ctx, p.Set.Index, p.getDutyCycle(), count)
}

// computeConcurrency returns the mean number of running imports. Like a rebuild's
// rate, it is proportional to the ratio of working time to pauses.
func computeConcurrency(dutyCycle float64) float64 {
	return min(baseConcurrency*dutyCycle/(1-dutyCycle), maxBatchSize*dutyCycle)
}

// selectBatchSize spreads the imports evenly. Each costs as much as a PUT, so a burst of them delays clients.
func (p *importPass) selectBatchSize() int {
	if p.IsSetRotating() {
		return chunkSize // They share a commit, which costs a seek on every disk of the destination.
	}
	return max(1, int(math.Round(computeConcurrency(p.getDutyCycle()))))
}

// throttleImports pauses only as far as batchSize exceeds the concurrency. If the duty cycle limited
// both the size of a batch and its share of the time, the rate would fall with its square.
func (p *importPass) throttleImports(ctx context.Context, batchSize int, step pace.Step) {
	if p.IsSetRotating() {
		return
	}
	p.throttleWork(ctx, step, func() float64 {
		dutyCycle := p.getDutyCycle()
		return min(1, max(dutyCycle, computeConcurrency(dutyCycle)/float64(batchSize)))
	})
}

// newCopyThrottle paces the relocation of one record, at the byte rate of a rebuild. A copy
// of one extent at a time also keeps its share of the time, which adapts it to a slow server.
func (p *importPass) newCopyThrottle(ctx context.Context, limits passLimits) reference.AdmitCopy {
	admitBytes := func(ctx context.Context, size int64) {
		p.refreshDestinationReport(ctx, p.move.Destination)
		p.Pacer.WaitForBytes(ctx, p.Set.Index, p.getDutyCycle(), size)
		p.progress.addCopies(p.move.Number, 0, size)
	}
	if limits.streamBytes > 0 {
		return admitBytes
	}
	step := p.BeginStep(ctx)
	return func(ctx context.Context, size int64) {
		p.throttleWork(ctx, step, p.getDutyCycle)
		admitBytes(ctx, size)
		step = p.BeginStep(ctx)
	}
}
