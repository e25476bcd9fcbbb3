package pace

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// A rate is the limit for one set at a duty cycle of 0.5. The default floor gives a ninth of it.
const (
	// recordRate is in records per second.
	recordRate = 30_000
	// rotatingBulkRecordRate makes the floor of a bulk copy 10,000 records/s, or 50 million in 83 minutes. Such a record
	// costs a third of the lookups of another, and the schedulers of hard disks bound its reads.
	rotatingBulkRecordRate = 90_000
	// byteRate is in extent bytes per second. The floor is 62 MB/s, or 7 TB in 31 h.
	byteRate = 560_000_000
	// rotatingByteRate makes the floor 280 MB/s, which is more than a hard disk transfers. Unless the
	// operator lowers the floor, the disks' schedulers thus decide how fast a rebuild is; see Limits.ComputeHealingScale.
	rotatingByteRate = 2_520_000_000
	// RecordCost is the number of extent bytes that are rebuilt in the time of one record.
	RecordCost = byteRate / recordRate

	// minRecordBatchSize amortizes the round trips of a batch.
	minRecordBatchSize = 64
	// ByteBatchUnit divides every result of AdmitBytes that is below its maxCount.
	ByteBatchUnit = 256 << 10
	// A batch costs a seek on each source, so on hard disks it transfers for at least as long.
	rotatingRecordBatchSize = 512
	rotatingBulkBatchSize   = 2048
	// MaxBatchBytes holds twelve shards of 8 MiB parts. The scheduler splits it between clients' reads.
	MaxBatchBytes = 36 * ByteBatchUnit
	// On flash a batch saves no seek, and its burst of decoding delays requests.
	flashBatchBytes = 1 << 20

	// maxBurst bounds the budget that accumulates while no worker takes any. It makes up for the pauses
	// in which a rebuild polls its peers or waits for a stalled source, so that the rate holds on average.
	maxBurst = time.Second
)

// budget is a token bucket whose tokens are microseconds of work, so that it serves every rate.
type budget struct{ microseconds *rate.Limiter }

func newBudget() budget {
	return budget{microseconds: rate.NewLimiter(rate.Every(time.Microsecond), int(maxBurst.Microseconds()))}
}

func (b budget) waitForTokens(ctx context.Context, microseconds int) {
	for ; microseconds > 0; microseconds -= b.microseconds.Burst() {
		if b.microseconds.WaitN(ctx, min(microseconds, b.microseconds.Burst())) != nil {
			return // ctx has ended, or will before the budget suffices.
		}
	}
}

// rateLimit limits one kind of work on one set to baseRate * dutyCycle / (1 - dutyCycle).
type rateLimit struct {
	budget
	baseRate  float64
	batchUnit int
}

func (l rateLimit) computeCountPerMicrosecond(dutyCycle float64) float64 {
	return l.baseRate * dutyCycle / (1 - dutyCycle) / 1e6
}

func (s setPacing) getRecordLimit() rateLimit {
	if s.state.IsRotating {
		return rateLimit{budget: s.records, baseRate: recordRate, batchUnit: rotatingRecordBatchSize}
	}
	return rateLimit{budget: s.records, baseRate: recordRate, batchUnit: minRecordBatchSize}
}

func (s setPacing) getByteLimit() rateLimit {
	if s.state.IsRotating {
		return rateLimit{budget: s.bytes, baseRate: rotatingByteRate, batchUnit: MaxBatchBytes}
	}
	return rateLimit{budget: s.bytes, baseRate: byteRate, batchUnit: ByteBatchUnit}
}

// AdmitRecords waits until a rebuild of set may start its next batch or ctx ends, and returns
// the batch size, from 1 to maxCount. Fast sources get small batches at short intervals.
// A worker that slow sources delay gets larger batches, which they read sequentially.
func (p *Pacer) AdmitRecords(ctx context.Context, set, maxCount int) int {
	return p.admitBatch(ctx, p.getSet(set).getRecordLimit(), p.DutyCycle(set), maxCount)
}

// AdmitBulkRecords is AdmitRecords for the sequential copy that rebuilds the records of an empty disk.
func (p *Pacer) AdmitBulkRecords(ctx context.Context, set, maxCount int) int {
	pacing := p.getSet(set)
	limit := pacing.getRecordLimit()
	if pacing.state.IsRotating {
		limit.baseRate, limit.batchUnit = rotatingBulkRecordRate, rotatingBulkBatchSize
	}
	return p.admitBatch(ctx, limit, p.DutyCycle(set), maxCount)
}

// AdmitBytes is AdmitRecords for the bytes of extent shards.
func (p *Pacer) AdmitBytes(ctx context.Context, set, maxCount int) int {
	return p.admitBatch(ctx, p.getSet(set).getByteLimit(), p.DutyCycle(set), maxCount)
}

// WaitForRecords is AdmitRecords for a worker that has its own duty cycle and batch size.
func (p *Pacer) WaitForRecords(ctx context.Context, set int, dutyCycle float64, count int) {
	p.waitForRate(ctx, p.getSet(set).getRecordLimit(), dutyCycle, count)
}

// WaitForBytes is WaitForRecords for the bytes of extents.
func (p *Pacer) WaitForBytes(ctx context.Context, set int, dutyCycle float64, size int64) {
	p.waitForRate(ctx, p.getSet(set).getByteLimit(), dutyCycle, int(size))
}

// SelectBatchBytes returns the shard bytes that a rebuild of set should read from a source at once.
func (p *Pacer) SelectBatchBytes(set int) int64 {
	if p.getSet(set).state.IsRotating || p.DutyCycle(set) == 1 {
		return MaxBatchBytes
	}
	return flashBatchBytes
}

func (p *Pacer) admitBatch(ctx context.Context, limit rateLimit, dutyCycle float64, maxCount int) (count int) {
	count = maxCount
	if dutyCycle < 1 {
		availableCount := int(limit.microseconds.Tokens() * limit.computeCountPerMicrosecond(dutyCycle))
		count = min(max(availableCount/limit.batchUnit, 1)*limit.batchUnit, maxCount)
	}
	p.waitForRate(ctx, limit, dutyCycle, count)
	return count
}

func (p *Pacer) waitForRate(ctx context.Context, limit rateLimit, dutyCycle float64, count int) {
	if dutyCycle < 1 {
		limit.waitForTokens(ctx, int(float64(count)/limit.computeCountPerMicrosecond(dutyCycle)))
	}
	// Work at the rate of a duty cycle counts as at least that share of the time.
	p.recordWork(time.Duration(float64(count) / limit.baseRate * float64(time.Second)))
}
