package heal

import (
	"time"

	"skerry/internal/kv/catchup"
	"skerry/internal/maintenance/pace"
)

const (
	// maxFraction is shown until the disk is healed, whatever the estimates say.
	maxFraction = 0.99
	// finalPollDuration is the mean time until the next poll, by which the peers learn that the disk has caught up.
	finalPollDuration = 500 * time.Millisecond
	// maxETA fits a time.Duration.
	maxETA = 10 * 365 * 24 * time.Hour
)

// work is an amount of healing.
type work struct {
	objectCount, byteCount uint64
	// cost is the one unit of all phases: the extent bytes that the pacer admits in the same time.
	cost uint64
}

// computeCost takes the number of records and extent shards, of compared keys, and of extent bytes.
func computeCost(itemCount, comparedCount, extentBytes uint64) uint64 {
	return (itemCount+comparedCount/catchup.DigestsPerCopy)*pace.RecordCost + extentBytes
}

// subtract is never negative, although a replica's counters restart with each of its incarnations.
func (w work) subtract(other work) work {
	return work{
		objectCount: w.objectCount - min(w.objectCount, other.objectCount),
		byteCount:   w.byteCount - min(w.byteCount, other.byteCount),
		cost:        w.cost - min(w.cost, other.cost),
	}
}

// progressTracker is the only definition of progress and ETA. Both cover the time from the instant at
// which a disk stops being idle until it is idle again. They follow from the current estimate of the
// remaining work alone, so a wrong estimate has no effect once it is corrected.
type progressTracker struct {
	// doneCost is that of the current healing.
	doneCost uint64
	// total is the work since the disk was attached.
	total                          work
	costRate, objectRate, byteRate pace.Meter
}

func (t *progressTracker) observeTotal(now time.Time, total work) {
	added := total.subtract(t.total)
	t.total = total
	if added.cost == 0 {
		return
	}
	t.doneCost += added.cost
	t.costRate.AddWork(now, float64(added.cost), pace.LongWindow)
	t.objectRate.AddWork(now, float64(added.objectCount), pace.ShortWindow)
	t.byteRate.AddWork(now, float64(added.byteCount), pace.ShortWindow)
}

func (t *progressTracker) endHealing() {
	t.doneCost = 0
	t.costRate = pace.Meter{}
}

func (t *progressTracker) computeFraction(remaining work) float64 {
	return min(maxFraction, float64(t.doneCost)/float64(max(1, t.doneCost+remaining.cost)))
}

// estimateRemainingTime returns 0 if the rate is unknown.
func (t *progressTracker) estimateRemainingTime(now time.Time, remaining work) time.Duration {
	rate := t.costRate.GetRate(now)
	if rate == 0 {
		return 0
	}
	seconds := min(float64(remaining.cost)/rate, maxETA.Seconds())
	return finalPollDuration + time.Duration(seconds*float64(time.Second))
}
