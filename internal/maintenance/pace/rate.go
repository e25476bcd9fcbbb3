package pace

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// recordRate is the limit in records per second at a duty cycle of 0.5.
	recordRate = 30_000
	// byteRate is the limit in rebuilt extent bytes per second at a duty cycle of 0.5.
	// At the default floor it gives 62 MB/s, or 7 TB in 31 h.
	byteRate = 560_000_000
	// RecordCost is the number of extent bytes that are rebuilt in the time of one record.
	RecordCost = byteRate / recordRate

	// minRecordBatchSize amortizes the round trips of a batch.
	minRecordBatchSize = 64
	// ByteBatchUnit divides every result of AdmitBytes that is below its maxCount.
	ByteBatchUnit = 256 << 10
	// A batch costs a seek on each source, so on hard disks it transfers for at least as long.
	rotatingRecordBatchSize = 512
	// Clients wait behind each batch. rotatingByteBatchSize holds a group of three shards of 8 MiB parts
	// and one more shard, and MaxBatchBytes two groups. On flash a batch saves no seek, and its burst
	// of decoding delays requests.
	rotatingByteBatchSize = 13 * ByteBatchUnit
	MaxBatchBytes         = 18 * ByteBatchUnit
	flashBatchBytes       = 1 << 20

	// maxBurst bounds the budget that accumulates while no worker takes any. It makes up for the pauses
	// in which a rebuild polls its peers or waits for a stalled source, so that the rate holds on average.
	maxBurst = time.Second
)

// rateLimit limits one kind of work to baseRate * dutyCycle / (1 - dutyCycle).
//
// The disks of a server share it, because they share its network link, but each has the duty
// cycle of its own set. A token is therefore a microsecond of work at the worker's own rate.
type rateLimit struct {
	baseRate                        float64
	minBatchSize, rotatingBatchSize int
	microseconds                    *rate.Limiter
}

func newRateLimit(baseRate float64, minBatchSize, rotatingBatchSize int) rateLimit {
	return rateLimit{
		baseRate: baseRate, minBatchSize: minBatchSize, rotatingBatchSize: rotatingBatchSize,
		microseconds: rate.NewLimiter(rate.Every(time.Microsecond), int(maxBurst.Microseconds())),
	}
}

// AdmitRecords waits until a rebuild of set may start its next batch or ctx ends, and returns
// the batch size, from 1 to maxCount. Fast sources get small batches at short intervals.
// A worker that slow sources delay gets larger batches, which they read sequentially.
func (p *Pacer) AdmitRecords(ctx context.Context, set, maxCount int) int {
	return p.admitBatch(ctx, set, p.records, maxCount)
}

// AdmitBytes is AdmitRecords for the bytes of extent shards.
func (p *Pacer) AdmitBytes(ctx context.Context, set, maxCount int) int {
	return p.admitBatch(ctx, set, p.bytes, maxCount)
}

// SelectBatchBytes returns the shard bytes that a rebuild of set should read from a source at once.
// Busy hard disks can deliver the higher floor for several lost disks only in larger reads.
func (p *Pacer) SelectBatchBytes(set int) int64 {
	load := p.getSetLoad(set)
	switch {
	case p.DutyCycle(set) == 1, load.IsRotating && load.LostDiskCount > 1:
		return MaxBatchBytes
	case load.IsRotating:
		return rotatingByteBatchSize
	default:
		return flashBatchBytes
	}
}

func (p *Pacer) admitBatch(ctx context.Context, set int, limit rateLimit, maxCount int) (count int) {
	count = maxCount
	if dutyCycle := p.DutyCycle(set); dutyCycle < 1 {
		unit := limit.minBatchSize
		if p.getSetLoad(set).IsRotating {
			unit = limit.rotatingBatchSize
		}
		countPerMicrosecond := limit.computeCountPerMicrosecond(dutyCycle)
		availableCount := int(limit.microseconds.Tokens() * countPerMicrosecond)
		count = min(max(availableCount/unit, 1)*unit, maxCount)
		limit.waitForBudget(ctx, int(float64(count)/countPerMicrosecond))
	}
	// Work at the rate of a duty cycle counts as at least that share of the time.
	p.recordWork(time.Duration(float64(count) / limit.baseRate * float64(time.Second)))
	return count
}

func (l rateLimit) computeCountPerMicrosecond(dutyCycle float64) float64 {
	return l.baseRate * dutyCycle / (1 - dutyCycle) / 1e6
}

func (l rateLimit) waitForBudget(ctx context.Context, microseconds int) {
	for ; microseconds > 0; microseconds -= l.microseconds.Burst() {
		if l.microseconds.WaitN(ctx, min(microseconds, l.microseconds.Burst())) != nil {
			return // ctx has ended, or will before the budget suffices.
		}
	}
}
