package pace

import (
	"context"
	"time"

	"skerry/internal/base/clock"
)

const (
	// recordRate is the limit in records per second at a duty cycle of 0.5.
	recordRate = 30_000
	// minRecordBatchSize amortizes the round trips of a batch.
	minRecordBatchSize = 64
	// byteRate is the limit in rebuilt extent bytes per second at a duty cycle of 0.5.
	// At the default floor it gives 72 MB/s, or 7 TB in 27 h.
	byteRate = 650e6
	// ByteBatchUnit divides every result of AdmitBytes that is below its maxCount.
	ByteBatchUnit = 256 << 10
	// maxBurstDuration bounds the tokens that accumulate while no worker takes any.
	maxBurstDuration = 200 * time.Millisecond
)

// tokenBucket limits a rate to baseRate * dutyCycle / (1 - dutyCycle).
type tokenBucket struct {
	baseRate   float64
	tokenCount float64 // negative after a grant that exceeded it
	lastRefill time.Time
}

// takeTokens grants a multiple of minCount tokens, at most maxCount, or returns a positive delay.
func (b *tokenBucket) takeTokens(dutyCycle float64, minCount, maxCount int) (count int, delay time.Duration) {
	if dutyCycle >= 1 {
		return maxCount, 0
	}
	now, rate := time.Now(), b.baseRate*dutyCycle/(1-dutyCycle)
	b.tokenCount = min(b.tokenCount+rate*now.Sub(b.lastRefill).Seconds(), rate*maxBurstDuration.Seconds())
	b.lastRefill = now
	if delay = time.Duration(-b.tokenCount / rate * float64(time.Second)); delay > 0 {
		return 0, delay
	}
	count = min(max(int(b.tokenCount)/minCount, 1)*minCount, maxCount)
	b.tokenCount -= float64(count)
	return count, 0
}

// AdmitRecords waits until a rebuild may start its next batch or ctx ends, and returns
// the batch size, from 1 to maxCount. Fast sources get small batches at short intervals.
// A worker that slow sources delay gets larger batches, which they read sequentially.
func (p *Pacer) AdmitRecords(ctx context.Context, maxCount int) int {
	return p.waitForTokens(ctx, &p.records, minRecordBatchSize, maxCount)
}

// AdmitBytes is AdmitRecords for the bytes of an extent shard.
func (p *Pacer) AdmitBytes(ctx context.Context, maxCount int) int {
	return p.waitForTokens(ctx, &p.bytes, ByteBatchUnit, maxCount)
}

func (p *Pacer) waitForTokens(ctx context.Context, bucket *tokenBucket, minCount, maxCount int) int {
	for {
		count, delay := p.takeTokens(bucket, minCount, maxCount)
		if delay == 0 {
			return count
		}
		if !clock.Sleep(ctx, min(delay, controlInterval)) {
			return maxCount
		}
	}
}

func (p *Pacer) takeTokens(bucket *tokenBucket, minCount, maxCount int) (count int, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.update(now)
	count, delay = bucket.takeTokens(p.selectDutyCycle(now), minCount, maxCount)
	// Work at the rate of a duty cycle counts as at least that share of the time.
	p.activity += float64(count) / bucket.baseRate / activityMemory.Seconds()
	return count, delay
}
