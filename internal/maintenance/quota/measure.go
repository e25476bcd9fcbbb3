package quota

import (
	"context"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/clock"
)

const (
	// The cost of a measurement grows with the number of quotas, and so does its interval.
	baseInterval     = 5 * time.Second
	intervalPerQuota = 20 * time.Millisecond
	// restFactor limits the time that waiting writes can make the disks count to a fifth.
	restFactor = 4
	// propagationDelay lets a granted reservation reach its gateway, and an acknowledged write or
	// deletion the disks outside its quorum, of which one may be measured.
	propagationDelay = 50 * time.Millisecond
	// refreshTimeout bounds the wait for a measurement.
	refreshTimeout = 1500 * time.Millisecond
)

// measurement is the list of quotas at one time.
type measurement struct {
	number   uint64
	ledgers  map[string]*ledger // by bucket; the map is read-only, and its ledgers pass to the next measurement
	replaced chan struct{}
	// overdueTime is when its successor should have been published. It is zero before the first measurement.
	overdueTime time.Time
	// listTime is the Unix time in milliseconds at which this server, or the one that it inherited from, first listed these quotas. 0 is unknown.
	listTime int64
	// limits has the listed quotas by bucket, unless number is 0.
	limits map[string]int64
}

func (e *Enforcer) measureBuckets(ctx context.Context) (delay time.Duration, err error) {
	previous := e.current.Load()
	next := &measurement{number: e.startedCount.Add(1), ledgers: map[string]*ledger{}, replaced: make(chan struct{})}
	limits, age, err := e.options.ListQuotas(ctx, previous.number == 0 || e.relistedNumber.Load() > previous.number)
	if err != nil {
		return 0, err
	}
	next.listTime = time.Now().Add(-age).UnixMilli()
	// A new time makes idle disks store the ledgers again. After an overdue measurement, a change and its reversal may have been missed.
	if next.limits = limits; time.Now().Before(previous.overdueTime) && maps.Equal(limits, previous.limits) {
		next.listTime = previous.listTime
	}
	mustBeExact := e.awaitedNumber.Load() > previous.number
	included := map[string]admissions{}
	for bucket := range limits {
		next.ledgers[bucket] = e.obtainLedger(bucket)
		included[bucket] = next.ledgers[bucket].beginMeasurement()
		mustBeExact = mustBeExact || next.ledgers[bucket].isCoordinating()
	}
	usages, diskTime, err := e.readUsages(ctx, limits, mustBeExact)
	if err != nil {
		return 0, err
	}
	for bucket, measured := range usages {
		next.ledgers[bucket].applyMeasurement(measured, included[bucket])
	}
	interval := baseInterval + time.Duration(len(limits))*intervalPerQuota
	next.overdueTime = time.Now().Add(interval + refreshTimeout)
	e.publishMeasurement(next)

	minInterval := min(restFactor*diskTime, interval)
	clock.Sleep(ctx, minInterval)
	return interval - minInterval, nil
}

// obtainLedger returns the only ledger of bucket, and creates it if necessary.
func (e *Enforcer) obtainLedger(bucket string) *ledger {
	e.publishMutex.Lock()
	defer e.publishMutex.Unlock()
	return e.obtainLedgerLocked(bucket)
}

func (e *Enforcer) obtainLedgerLocked(bucket string) *ledger {
	if e.ledgers[bucket] == nil {
		e.ledgers[bucket] = &ledger{}
	}
	return e.ledgers[bucket]
}

func (e *Enforcer) publishMeasurement(next *measurement) {
	e.publishMutex.Lock()
	defer e.publishMutex.Unlock()
	e.ledgers = maps.Clone(next.ledgers)
	close(e.current.Swap(next).replaced)
}

// readUsages measures the buckets of limits. An exact result includes every write that was admitted
// before the call: the gateways are asked first, so a write that they no longer report is on the disks.
func (e *Enforcer) readUsages(ctx context.Context, limits map[string]int64, mustBeExact bool) (usages map[string]usage, diskTime time.Duration, err error) {
	if len(limits) == 0 {
		return nil, 0, nil
	}
	var delay time.Duration
	if mustBeExact {
		delay = propagationDelay
	}
	clock.Sleep(ctx, delay)
	// A gateway's own share must leave out the space of the writes in progress too.
	uploadingBytes := e.sumActiveBytes(ctx)
	clock.Sleep(ctx, delay)
	started := time.Now()
	stored, err := e.options.MeasureUsage(ctx, slices.Sorted(maps.Keys(limits)), mustBeExact)
	usages = map[string]usage{}
	for bucket, maxBytes := range limits {
		usages[bucket] = usage{
			maxBytes: maxBytes, storedBytes: stored[bucket].ObjectBytes + stored[bucket].UploadBytes,
			hasParts: stored[bucket].UploadBytes > 0, uploadingBytes: uploadingBytes[bucket],
		}
	}
	return usages, time.Since(started), err
}

// Refresh waits up to refreshTimeout for an exact measurement of the current quotas that starts after the call.
func (e *Enforcer) Refresh(ctx context.Context) {
	var number uint64
	for number <= e.startedCount.Load() { // It repeats if that measurement may have started before the store.
		number = e.startedCount.Load() + 1
		e.relistedNumber.Store(number)
	}
	e.requestExactMeasurement(number)
	e.waitForMeasurement(ctx, number)
}

func (e *Enforcer) requestExactMeasurement(number uint64) {
	e.awaitedNumber.Store(number)
	e.wakeup.Send()
}

// WaitUntilLoaded asks the peers for their ledgers, and waits up to refreshTimeout for the first measurement.
func (e *Enforcer) WaitUntilLoaded(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	e.inheritLedgers(ctx)
	e.waitForMeasurement(ctx, 1)
}

func (e *Enforcer) waitForMeasurement(ctx context.Context, minNumber uint64) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	for current := e.current.Load(); current.number < minNumber; current = e.current.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return
		}
	}
}
