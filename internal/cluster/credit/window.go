package credit

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
)

// inquiryBaseCount is the volume, in multiples of the base, after which a sender asks for the HoldTime although it needs no grant.
const inquiryBaseCount = 4

// WindowOptions configures NewWindow.
type WindowOptions struct {
	Transport *transport.Transport
	Method    rpc.Method
	Set       *quorum.Set
	// Each write goes to Disks, and needs QuorumSize of them. The others cannot delay it.
	Disks      diskset.Mask
	QuorumSize int
	// BaseBytes may be in flight without a grant.
	BaseBytes int64
	// FallbackBytes is the grant of a disk that gives no answer, because it is away or its server precedes format.Protocol6.
	// Such a disk refuses what exceeds its queue.
	FallbackBytes int64
	// MaxWait, unless it is 0, makes Acquire refuse work as fair.Semaphore does.
	MaxWait time.Duration
}

// grant is the latest answer of one disk.
type grant struct {
	Supply
	receivedAt time.Time
}

// Window limits the bytes that this server has in flight to some disks, and shares them equally among owners.
// It has no goroutine, and sends few messages while the demand is below the base. It is safe for concurrent use.
type Window struct {
	options WindowOptions
	bytes   *fair.Semaphore

	mutex       sync.Mutex // precedes that of bytes
	demands     demands
	demandBytes int64
	// requestedBytes was demandBytes at requestedAt, the time of the latest request.
	requestedBytes int64
	requestedAt    time.Time
	// unreportedBytes have been asked for since requestedAt.
	unreportedBytes int64
	holdTime        time.Duration
	grants          [diskset.MaxDiskCount]grant
	limitExpiry     time.Time // zero while the limit is BaseBytes
	progressTime    time.Time
}

// NewWindow returns a Window that has nothing in flight.
func NewWindow(options WindowOptions) *Window {
	return &Window{options: options, demands: demands{}, bytes: fair.NewSemaphore(fair.SemaphoreOptions{
		Limit: options.BaseBytes, IsLimitSoft: true, MaxCredit: options.BaseBytes, MaxWait: options.MaxWait,
	})}
}

// Permit is credit in use. The zero value is none.
type Permit struct {
	window    *Window
	held      *fair.Permit
	owner     fair.Owner
	byteCount int64
}

// Acquire waits until the owner of ctx may send byteCount more bytes. Without MaxWait, it fails only if ctx ends.
// While a Permit is held, its release must depend on nothing but the disks of its Window.
func (w *Window) Acquire(ctx context.Context, byteCount int64) (Permit, error) {
	if w.options.MaxWait > 0 {
		return w.acquire(ctx, byteCount, w.bytes.Acquire)
	}
	return w.AcquireAdmitted(ctx, byteCount)
}

// AcquireAdmitted is Acquire for a step of work that was admitted as a whole. It fails only if ctx ends.
func (w *Window) AcquireAdmitted(ctx context.Context, byteCount int64) (Permit, error) {
	return w.acquire(ctx, byteCount, w.bytes.AcquireAdmitted)
}

// TryAcquire is Acquire, but returns fair.ErrOverloaded instead of waiting.
func (w *Window) TryAcquire(ctx context.Context, byteCount int64) (Permit, error) {
	return w.acquire(ctx, byteCount, w.bytes.TryAcquire)
}

func (w *Window) acquire(ctx context.Context, byteCount int64, take func(context.Context, int64) (*fair.Permit, error)) (Permit, error) {
	owner := fair.GetOwner(ctx)
	w.sendRequests(w.addDemand(owner, byteCount))
	held, err := take(ctx, byteCount)
	if err != nil {
		w.sendRequests(w.addDemand(owner, -byteCount))
		return Permit{}, err
	}
	return Permit{window: w, held: held, owner: owner, byteCount: byteCount}, nil
}

// Release returns the credit after the disks' HoldTime, unless p has none. It does not wait.
func (p *Permit) Release() {
	released := *p
	*p = Permit{}
	if released.window == nil {
		return
	}
	if holdTime := released.window.GetHoldTime(); holdTime > 0 {
		time.AfterFunc(holdTime, released.returnCredit)
	} else {
		released.returnCredit()
	}
}

func (p Permit) returnCredit() {
	p.window.sendRequests(p.window.addDemand(p.owner, -p.byteCount))
	p.held.Release()
}

// GetHoldTime returns the latest Supply.HoldTime that a quorum of the disks accepts.
func (w *Window) GetHoldTime() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.holdTime
}

// HasWaiters reports whether a call of Acquire is waiting.
func (w *Window) HasWaiters() bool { return w.bytes.GetOccupancy().QueuedCount > 0 }

// ListUsage is fair.Semaphore.ListUsage.
func (w *Window) ListUsage() []fair.Usage { return w.bytes.ListUsage() }

// addDemand returns the demands to send, or nil if no request is due.
func (w *Window) addDemand(owner fair.Owner, difference int64) demands {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.demandBytes += difference
	if w.demands[owner] += difference; w.demands[owner] == 0 {
		delete(w.demands, owner)
	}
	w.unreportedBytes += max(difference, 0)
	if w.demandBytes <= w.options.BaseBytes && w.unreportedBytes < inquiryBaseCount*w.options.BaseBytes && w.holdTime == 0 {
		return nil
	}
	now := time.Now()
	if !w.limitExpiry.IsZero() && !now.Before(w.limitExpiry) {
		w.updateLimitLocked(now)
	}
	return w.beginRequestLocked(now)
}

// beginRequestLocked returns nil unless the latest request is old, or the demand has used half of its headroom.
func (w *Window) beginRequestLocked(now time.Time) demands {
	hasGrown := w.demandBytes > max(w.requestedBytes*demandHeadroom/2, w.options.BaseBytes)
	if now.Sub(w.requestedAt) < renewalInterval && !hasGrown {
		return nil
	}
	w.requestedAt, w.requestedBytes, w.unreportedBytes = now, w.demandBytes, 0
	return maps.Clone(w.demands)
}

// Poll renews the grants and the time of progress, if that is due. A sender calls it while its writes are late.
func (w *Window) Poll() { w.sendRequests(w.beginRequest()) }

func (w *Window) beginRequest() demands {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.beginRequestLocked(time.Now())
}

func (w *Window) sendRequests(requested demands) {
	if requested == nil {
		return
	}
	set := w.options.Set
	request := appendDemands(set.AppendPrefix(nil), requested)
	for position := range w.options.Disks.Positions() {
		w.options.Transport.Go(set.Servers[position], transport.Small, w.options.Method, grantLifetime, func(reply transport.Payload, err error) {
			body := wire.NewDecoder(reply.Bytes)
			supply := readSupply(body)
			if err != nil || body.Err() != nil {
				supply = Supply{Bytes: w.options.FallbackBytes, IdleTime: maxDuration}
			}
			w.recordGrant(position, supply)
		}, request)
	}
}

func (w *Window) recordGrant(position int, supply Supply) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.grants[position] = grant{Supply: supply, receivedAt: now}
	if progressTime := now.Add(-supply.IdleTime); progressTime.After(w.progressTime) {
		w.progressTime = progressTime
	}
	w.updateLimitLocked(now)
}

// updateLimitLocked applies the highest limit, and the shortest HoldTime, that a quorum of the disks accepts.
func (w *Window) updateLimitLocked(now time.Time) {
	var byteCounts []int64
	var holdTimes []time.Duration
	w.limitExpiry = time.Time{}
	for position := range w.options.Disks.Positions() {
		if expiry := w.grants[position].receivedAt.Add(grantLifetime); now.Before(expiry) {
			byteCounts = append(byteCounts, w.grants[position].Bytes)
			holdTimes = append(holdTimes, w.grants[position].HoldTime)
			if w.limitExpiry.IsZero() || expiry.Before(w.limitExpiry) {
				w.limitExpiry = expiry
			}
		}
	}
	limit := w.options.BaseBytes
	if len(byteCounts) >= w.options.QuorumSize {
		slices.Sort(holdTimes)
		w.holdTime = holdTimes[w.options.QuorumSize-1]
		slices.Sort(byteCounts)
		limit = max(limit, byteCounts[len(byteCounts)-w.options.QuorumSize])
	}
	w.bytes.SetLimit(limit)
}

// RecordProgress notes that a disk has acknowledged a write.
func (w *Window) RecordProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.progressTime = time.Now()
}

// HasProgressedWithin reports whether a disk is known to have completed a write of any sender in the last duration.
func (w *Window) HasProgressedWithin(duration time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.progressTime) < duration
}
