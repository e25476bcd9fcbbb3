package heal

import (
	"math"
	"time"

	"skerry/internal/kv/catchup"
	"skerry/internal/maintenance/pace"
	"skerry/internal/maintenance/repair"
)

const (
	// maxFraction is shown until the disk is healed, whatever the estimates say.
	maxFraction = 0.99
	// finalPollDuration is the time that the peers need to learn that the disk has caught up.
	finalPollDuration = time.Second
	// stallTimeout is the time without any work after which the ETA is unknown.
	stallTimeout = 30 * time.Second
	// The ETA rests on about the last half of the healing, within these bounds. The displayed
	// rates use the lower one.
	minRateWindow = 5 * time.Second
	maxRateWindow = 30 * time.Minute
)

// work is an amount of healing.
type work struct {
	copiedRecords, comparedKeys, inlineBytes, traversalCost float64
	extents                                                 repair.Amount
}

// computeCost converts all phases to one unit, at the ratios at which the pacer admits them.
func (w work) computeCost() float64 {
	recordCount := w.copiedRecords + w.comparedKeys/catchup.ComparisonsPerCopy + float64(w.extents.ShardCount)
	return recordCount*pace.RecordCost + float64(w.extents.ByteCount) + w.traversalCost
}

func (w work) countObjects() float64 { return w.copiedRecords + float64(w.extents.ObjectCount) }

func (w work) countBytes() float64 { return w.inlineBytes + float64(w.extents.ByteCount) }

// subtract is never negative, although a replica's counters restart with each of its incarnations.
func (w work) subtract(other work) work {
	return work{
		copiedRecords: max(0, w.copiedRecords-other.copiedRecords),
		comparedKeys:  max(0, w.comparedKeys-other.comparedKeys),
		inlineBytes:   max(0, w.inlineBytes-other.inlineBytes),
		traversalCost: max(0, w.traversalCost-other.traversalCost),
		extents:       w.extents.Subtract(other.extents),
	}
}

// movingRate is an amount per second, with exponentially decaying weights.
type movingRate struct{ amount, seconds float64 }

func (r *movingRate) add(amount float64, elapsed, window time.Duration) {
	decay := math.Exp(-elapsed.Seconds() / window.Seconds())
	r.amount = r.amount*decay + amount
	r.seconds = r.seconds*decay + elapsed.Seconds()
}

func (r *movingRate) getPerSecond() float64 {
	if r.seconds == 0 || r.amount < 0.01 {
		return 0
	}
	return r.amount / r.seconds
}

// progressSample is the state of a disk's healing at one instant.
type progressSample struct {
	time time.Time
	// done counts since the disk was attached. remaining is valid if isKnown is set.
	done, remaining work
	isKnown, isIdle bool
}

// progressTracker is the only definition of progress and ETA. Both cover the time from the
// instant at which a disk stops being idle until it is idle again.
//
// Progress cannot be done/total, because the total is an estimate that may rise. Instead, each piece
// of work covers its share of what was still left. With a constant estimate that is the same number,
// and a rising estimate slows the progress but never reverses it.
type progressTracker struct {
	latest   progressSample
	fraction float64
	// reportedFraction follows fraction once that is durable, so that a crash cannot lower it.
	reportedFraction float64
	// idleCount counts the idle samples. It is constant during one healing.
	idleCount uint64
	// firstWorkTime is zero until the current healing has done some work.
	firstWorkTime, lastWorkTime    time.Time
	costRate, objectRate, byteRate movingRate
}

func newProgressTracker(now time.Time, fraction float64) progressTracker {
	return progressTracker{latest: progressSample{time: now}, fraction: fraction, reportedFraction: fraction}
}

func (t *progressTracker) addSample(sample progressSample) {
	previousTime := t.latest.time
	elapsed := sample.time.Sub(previousTime)
	done := sample.done.subtract(t.latest.done)
	t.latest = sample
	t.objectRate.add(done.countObjects(), elapsed, minRateWindow)
	t.byteRate.add(done.countBytes(), elapsed, minRateWindow)
	if sample.isIdle {
		t.fraction = 0
		t.reportedFraction = 0
		t.idleCount++
		t.firstWorkTime = time.Time{}
		t.costRate = movingRate{}
		return
	}
	cost := done.computeCost()
	if cost > 0 {
		t.lastWorkTime = sample.time
		if t.firstWorkTime.IsZero() {
			t.firstWorkTime = previousTime
		}
		if sample.isKnown {
			t.fraction = min(maxFraction, t.fraction+(1-t.fraction)*cost/(cost+sample.remaining.computeCost()))
		}
	}
	if !t.firstWorkTime.IsZero() {
		t.costRate.add(cost, elapsed, min(max(sample.time.Sub(t.firstWorkTime)/2, minRateWindow), maxRateWindow))
	}
}

// markDurable reports the fraction of saved, an earlier copy of t, unless its healing has ended.
func (t *progressTracker) markDurable(saved progressTracker) {
	if saved.idleCount == t.idleCount {
		t.reportedFraction = saved.fraction
	}
}

// getProgress returns nil if the disk is idle or its remaining work is unknown.
func (t *progressTracker) getProgress() *float64 {
	if t.latest.isIdle || !t.latest.isKnown {
		return nil
	}
	return new(t.reportedFraction)
}

// estimateRemainingTime returns 0 if the progress or the rate is unknown.
func (t *progressTracker) estimateRemainingTime() time.Duration {
	rate := t.costRate.getPerSecond()
	if t.getProgress() == nil || rate == 0 || t.latest.time.Sub(t.lastWorkTime) > stallTimeout {
		return 0
	}
	const maxSeconds = 10 * 365 * 24 * 3600 // fits a time.Duration
	seconds := min(t.latest.remaining.computeCost()/rate, maxSeconds)
	return finalPollDuration + time.Duration(seconds*float64(time.Second))
}
