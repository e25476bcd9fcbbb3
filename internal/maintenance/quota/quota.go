// Package quota refuses writes into buckets that are full.
//
// Every gateway measures the usage periodically. Between two measurements it may admit a small share of
// a bucket's free space by itself, so a write far below the quota costs no message. Any other write
// reserves its size at the bucket's coordinator, a server that all gateways choose alike. Its successor
// learns the usage, and the writes in progress, by measuring. A server that cannot measure takes
// over its peers' ledgers instead, or those that it has stored on its disks.
package quota

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/localdisk"
)

// maxWaiterCount keeps the writes into a full bucket from taking all request slots of the gateway.
const maxWaiterCount = 512

var (
	// ErrExceeded reports a write that would take its bucket over its quota.
	ErrExceeded = errors.New("bucket quota exceeded")
	// errUndecided reports a write that may fit, if the bucket's latest writes were overwrites or have failed.
	errUndecided = fmt.Errorf("%w: the bucket is written faster than its usage can be measured", record.ErrOverloaded)
)

// Options are the dependencies of an Enforcer.
type Options struct {
	// ListQuotas returns the read-only limits by bucket, which may be cached for age unless mustBeCurrent.
	ListQuotas func(ctx context.Context, mustBeCurrent bool) (limits map[string]int64, age time.Duration, err error)
	// WatchQuotas registers a function to call when the cached limits change.
	WatchQuotas func(notifyChange func())
	// MeasureUsage may return the disks' cached counters unless mustBeCurrent.
	MeasureUsage func(ctx context.Context, buckets []string, mustBeCurrent bool) (map[string]codec.Usage, error)
	// CleanUpUploads starts to delete the parts of bucket that belong to no open upload.
	CleanUpUploads func(ctx context.Context, bucket string)
	ListDisks      func() []localdisk.Status
	Logger         *slog.Logger
}

// Enforcer applies the quotas on one server. It is safe for concurrent use.
type Enforcer struct {
	options   Options // valid once current has a ledger
	transport *transport.Transport
	sets      *quorum.Sets
	current   atomic.Pointer[measurement]
	// publishMutex serializes the replacements of current, and guards ledgers.
	publishMutex sync.Mutex
	ledgers      map[string]*ledger // those of current, and those that a running measurement will add
	wakeup       worker.Wakeup
	cancel       context.CancelFunc
	running      sync.WaitGroup
	// startedCount numbers the measurements, and awaitedNumber is the latest one that a caller waits for.
	startedCount, awaitedNumber atomic.Uint64
	// relistedNumber is the latest measurement that must not use cached limits.
	relistedNumber atomic.Uint64
	waiterCount    atomic.Int64
}

// NewEnforcer registers its methods on t. It knows no quota until Start.
func NewEnforcer(t *transport.Transport, sets *quorum.Sets) *Enforcer {
	e := &Enforcer{transport: t, sets: sets, wakeup: worker.NewWakeup(), ledgers: map[string]*ledger{}}
	e.current.Store(&measurement{replaced: make(chan struct{})})
	t.Handle(rpc.ReserveQuota, e.handleReservation)
	t.Handle(rpc.ListActiveBytes, e.handleActiveBytes)
	t.Handle(rpc.ListQuotaLedgers, e.handleLedgers)
	return e
}

// Start begins the periodic measurements. While they fail, the last one stays in force.
func (e *Enforcer) Start(options Options) {
	e.options = options
	options.WatchQuotas(e.wakeup.Send)
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel = cancel
	task := worker.Task{
		Name: "quota measurement", Step: e.measureBuckets, Wakeup: e.wakeup, Logger: e.options.Logger,
		Backoff: clock.Backoff{Min: 100 * time.Millisecond, Max: baseInterval},
	}
	e.running.Go(func() { task.Run(ctx) })
	e.running.Go(func() {
		for clock.Sleep(ctx, inheritanceInterval) {
			e.inheritLedgers(ctx)
			e.storeLedgers()
		}
		e.storeLedgers()
	})
}

// Close stops a started Enforcer and waits for it.
func (e *Enforcer) Close() {
	e.cancel()
	e.running.Wait()
}

// AdmitWrite counts size bytes against the quota of bucket, or returns ErrExceeded or record.ErrOverloaded.
// A write that may take long must call confirmWrite before its commit, which returns the same errors.
// The caller must call endWrite once the write has succeeded or failed.
func (e *Enforcer) AdmitWrite(ctx context.Context, bucket string, size int64) (confirmWrite func(context.Context) error, endWrite func(), err error) {
	confirmWrite = skipConfirmation
	limited := e.current.Load().ledgers[bucket]
	if limited == nil {
		confirmWrite, endWrite = e.admitBeforeQuota(bucket, size)
		return confirmWrite, endWrite, nil
	}
	if !limited.admitLocally(size, e.transport.CountServers()) {
		interruptionCount, hasSubstitute := e.transport.Health().CountInterruptions(), e.hasSubstituteCoordinator(bucket)
		if err := e.requestReservation(ctx, bucket, size); err != nil {
			if errors.Is(err, ErrExceeded) {
				limited.recordRefusal(size)
			}
			return nil, nil, err
		}
		reservedAt := time.Now()
		confirmWrite = func(ctx context.Context) error {
			// Two coordinators overlook each other's grants of one interval anyway.
			isUnmeasured := hasSubstitute && time.Since(reservedAt) >= baseInterval
			if !isUnmeasured && e.transport.Health().CountInterruptions() == interruptionCount {
				return nil
			}
			// A measurement may have missed this gateway, and the coordinator may then have granted the space again.
			return e.requestReservation(ctx, bucket, 0)
		}
	}
	limited.activeBytes.Add(size)
	return confirmWrite, func() { limited.activeBytes.Add(-size) }, nil
}

// admitBeforeQuota is AdmitWrite for a bucket without a quota. If it has one by the confirmation, the write is admitted then.
func (e *Enforcer) admitBeforeQuota(bucket string, size int64) (confirmWrite func(context.Context) error, endWrite func()) {
	var endLateWrite func()
	confirmWrite = func(ctx context.Context) (err error) {
		if endLateWrite == nil && e.current.Load().ledgers[bucket] != nil {
			_, endLateWrite, err = e.AdmitWrite(ctx, bucket, size)
		}
		return err
	}
	return confirmWrite, func() {
		if endLateWrite != nil {
			endLateWrite()
		}
	}
}

func skipConfirmation(context.Context) error { return nil }

func (e *Enforcer) requestReservation(ctx context.Context, bucket string, size int64) error {
	defer e.waiterCount.Add(-1)
	if e.waiterCount.Add(1) > maxWaiterCount {
		return errUndecided
	}
	result, err := e.callCoordinator(ctx, bucket, size)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return fmt.Errorf("%w: the coordinator of the bucket's quota did not answer: %s", record.ErrOverloaded, err.Error())
	case result.outcome == reserved:
		return nil
	case result.outcome == blockedByReservations:
		return errUndecided
	default:
		return fmt.Errorf("%w: %d bytes are stored or being uploaded, the write has %d, and the quota is %d", ErrExceeded, result.usedBytes, size, result.maxBytes)
	}
}

// reserveBytes is the coordinator's decision. Its ledger overlooks the deletions, overwrites and
// failures since the last measurement, so a write that does not fit waits for further ones.
// A size of 0 confirms writes in progress, and so always waits for a measurement.
func (e *Enforcer) reserveBytes(ctx context.Context, bucket string, size int64) decision {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	firstLaterNumber := e.startedCount.Load() + 1
	interruptionCount := e.transport.Health().CountInterruptions()
	limited := e.current.Load().ledgers[bucket]
	// The quota may be new, or another server may have been the coordinator meanwhile.
	if limited == nil || size == 0 || !limited.hasCoordinatedSince(interruptionCount) {
		e.Refresh(ctx)
		limited = e.current.Load().ledgers[bucket]
	}
	switch {
	case limited == nil && e.current.Load().number < firstLaterNumber:
		return decision{outcome: blockedByReservations}
	case limited == nil:
		return decision{outcome: reserved}
	}
	write := limited.addReservation(size, interruptionCount)
	defer limited.removeReservation(write)
	for {
		current := e.current.Load()
		if current.ledgers[bucket] != limited {
			return decision{outcome: reserved} // The quota was removed.
		}
		result := limited.decideReservation(write)
		if result.outcome != reserved && ctx.Err() != nil && size <= result.maxBytes && time.Now().After(current.overdueTime) {
			result.outcome = blockedByReservations // Space may have been freed since the last measurement.
		}
		if result.outcome == reserved || ctx.Err() != nil {
			return result
		}
		if limited.takeCleanupTurn() {
			// A lifecycle rule, or a gateway that stopped, leaves parts to the next expiry pass.
			e.options.CleanUpUploads(ctx, bucket)
			firstLaterNumber = e.startedCount.Load() + 1
		}
		if result.outcome == blockedByStoredBytes && current.number >= firstLaterNumber {
			return result
		}
		e.requestExactMeasurement(e.startedCount.Load() + 1)
		e.waitForMeasurement(ctx, current.number+1)
	}
}
