package fair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// SemaphoreOptions configures NewSemaphore.
type SemaphoreOptions struct {
	// Limit is the total weight that may be held. A single larger weight is admitted alone.
	Limit int64
	// IsLimitSoft admits an owner that holds less than an equal share of Limit even if the others hold all of it.
	// Work that keeps its weight for long then cannot delay that owner. It is not for a limit on memory.
	IsLimitSoft bool
	// Reserve is further weight for owners that hold nothing, or at most half of it.
	// Work that keeps all of Limit for long then cannot exclude them.
	Reserve int64
	// MaxWait and MaxCredit are as in Queue. The cost of work is its weight.
	MaxWait   time.Duration
	MaxCredit int64
}

// Semaphore is a weighted semaphore whose waiters are in a Queue. It is safe for concurrent use.
type Semaphore struct {
	isLimitSoft bool
	reserve     int64

	mutex       sync.Mutex
	limit       int64
	heldWeight  int64
	holderCount int64                // owners that hold any weight
	queue       Queue[chan struct{}] // a channel is closed when its waiter is admitted
}

// NewSemaphore returns a Semaphore of which nothing is held.
func NewSemaphore(options SemaphoreOptions) *Semaphore {
	return &Semaphore{
		isLimitSoft: options.IsLimitSoft,
		reserve:     options.Reserve,
		limit:       options.Limit,
		queue:       Queue[chan struct{}]{MaxWait: options.MaxWait, MaxCredit: options.MaxCredit},
	}
}

// Acquire waits for a positive weight on behalf of the owner of ctx. It fails with ErrOverloaded or the error of ctx.
func (s *Semaphore) Acquire(ctx context.Context, weight int64) (*Permit, error) {
	return s.acquire(ctx, weight, true)
}

// AcquireAdmitted is Acquire for a step of work that was admitted as a whole. It fails only if ctx ends.
func (s *Semaphore) AcquireAdmitted(ctx context.Context, weight int64) (*Permit, error) {
	return s.acquire(ctx, weight, false)
}

// TryAcquire is Acquire, but returns ErrOverloaded instead of waiting.
func (s *Semaphore) TryAcquire(ctx context.Context, weight int64) (*Permit, error) {
	permit := &Permit{semaphore: s, owner: GetOwner(ctx), weight: weight}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.tryTakeLocked(permit, time.Now()) {
		return nil, ErrOverloaded
	}
	return permit, nil
}

func (s *Semaphore) tryTakeLocked(permit *Permit, now time.Time) bool {
	state := s.queue.getOwnerState(permit.owner, now)
	isFree := s.queue.Len() == 0 && s.fitsLimitLocked(permit.weight)
	isTaken := isFree || state.entries.Len() == 0 && s.fitsShareLocked(state, permit.weight)
	if isTaken {
		s.queue.RecordStart(permit.owner, permit.weight, now)
		s.addWeightLocked(state, permit.weight)
	}
	return isTaken
}

func (s *Semaphore) acquire(ctx context.Context, weight int64, mayRefuse bool) (*Permit, error) {
	select {
	case <-ctx.Done(): // ctx.Err can cost a system call.
		return nil, ctx.Err()
	default:
	}
	permit := &Permit{semaphore: s, owner: GetOwner(ctx), weight: weight}
	entry, err := s.takeOrEnqueue(permit, mayRefuse)
	if entry != nil {
		err = s.waitInQueue(ctx, entry, mayRefuse)
	}
	if err != nil {
		return nil, err
	}
	return permit, nil
}

// takeOrEnqueue returns neither an entry nor an error if the weight was free.
func (s *Semaphore) takeOrEnqueue(permit *Permit, mayRefuse bool) (*Entry[chan struct{}], error) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tryTakeLocked(permit, now) {
		return nil, nil
	}
	if mayRefuse {
		if err := s.queue.CheckBacklog(permit.owner, now); err != nil {
			return nil, err
		}
	}
	entry := s.queue.Push(permit.owner, permit.weight, make(chan struct{}), now)
	s.admitWaitersLocked() // The entry may precede one that is too large for the free weight.
	return entry, nil
}

func (s *Semaphore) waitInQueue(ctx context.Context, entry *Entry[chan struct{}], mayRefuse bool) error {
	var timeout <-chan time.Time
	if mayRefuse {
		timeout = time.After(s.queue.MaxWait)
	}
	select {
	case <-entry.Value:
		return nil
	case <-ctx.Done():
		return s.leaveQueue(entry, ctx.Err())
	case <-timeout:
		return s.leaveQueue(entry, nil)
	}
}

// leaveQueue returns nil if the waiter has been admitted meanwhile. contextErr is nil after MaxWait.
func (s *Semaphore) leaveQueue(entry *Entry[chan struct{}], contextErr error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.admitWaitersLocked()
	switch {
	case contextErr == nil && s.queue.Expire(entry, time.Now()):
		return ErrOverloaded
	case s.queue.Remove(entry):
		return contextErr
	default:
		return nil
	}
}

func (s *Semaphore) fitsLimitLocked(weight int64) bool {
	return s.heldWeight == 0 || s.heldWeight+weight <= s.limit
}

// countOwnersLocked counts the owners that hold or await weight.
func (s *Semaphore) countOwnersLocked() int64 {
	ownerCount := s.holderCount
	for _, waiting := range s.queue.backlogged {
		if waiting.heldWeight == 0 {
			ownerCount++
		}
	}
	return ownerCount
}

func (s *Semaphore) fitsShareLocked(state *ownerState, weight int64) bool {
	ownerCount := s.countOwnersLocked()
	if state.heldWeight == 0 && state.entries.Len() == 0 {
		ownerCount++
	}
	return s.isLimitSoft && state.heldWeight+weight <= s.limit/ownerCount || s.fitsReserveLocked(state, weight)
}

func (s *Semaphore) fitsReserveLocked(state *ownerState, weight int64) bool {
	isEligible := state.heldWeight == 0 || state.heldWeight+weight <= s.reserve/2
	return s.reserve > 0 && isEligible && s.heldWeight+weight <= s.limit+s.reserve
}

func (s *Semaphore) addWeightLocked(state *ownerState, difference int64) {
	if state.heldWeight == 0 {
		s.holderCount++
	}
	state.heldWeight += difference
	s.heldWeight += difference
	if state.heldWeight == 0 {
		s.holderCount--
	}
}

func (s *Semaphore) admitWaitersLocked() {
	for next := s.queue.Peek(); next != nil && s.fitsLimitLocked(next.Cost); next = s.queue.Peek() {
		s.admitLocked(next)
	}
	if s.reserve == 0 {
		return
	}
	for _, state := range slices.Clone(s.queue.backlogged) {
		for state.entries.Len() > 0 && s.fitsReserveLocked(state, s.queue.getOldestEntry(state).Cost) {
			s.admitLocked(s.queue.getOldestEntry(state))
		}
	}
}

func (s *Semaphore) admitLocked(entry *Entry[chan struct{}]) {
	s.addWeightLocked(entry.state, entry.Cost)
	s.queue.startEntry(entry, time.Now())
	close(entry.Value)
}

func (s *Semaphore) release(permit *Permit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.queue.owners[permit.owner]
	s.addWeightLocked(state, -permit.weight)
	for state.entries.Len() > 0 && s.fitsShareLocked(state, s.queue.getOldestEntry(state).Cost) {
		s.admitLocked(s.queue.getOldestEntry(state))
	}
	s.admitWaitersLocked()
}

// SetLimit replaces the limit. Weight that is held above it stays held.
func (s *Semaphore) SetLimit(limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = limit
	s.admitWaitersLocked()
}

// Occupancy is the state of a Semaphore at one moment.
type Occupancy struct {
	Limit, HeldWeight, QueuedCount int64
}

// GetOccupancy returns the current state.
func (s *Semaphore) GetOccupancy() Occupancy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Occupancy{Limit: s.limit, HeldWeight: s.heldWeight, QueuedCount: int64(s.queue.Len())}
}

// IsOwnerBlocking reports whether work waits while owner holds more than an equal share. The waiter counts as a further holder.
func (s *Semaphore) IsOwnerBlocking(owner Owner) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.queue.owners[owner]
	return s.queue.Len() > 0 && state != nil && state.heldWeight > s.limit/(s.holderCount+1)
}

// IsOwnerDisplacing reports whether owner holds more than an equal share while another waits for weight within its own.
func (s *Semaphore) IsOwnerDisplacing(owner Owner) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	share := s.limit / max(s.countOwnersLocked(), 1)
	state := s.queue.owners[owner]
	return state != nil && state.heldWeight > share && slices.ContainsFunc(s.queue.backlogged, func(waiting *ownerState) bool {
		return waiting.heldWeight+s.queue.getOldestEntry(waiting).Cost <= share
	})
}

// ListUsage is Queue.ListUsage.
func (s *Semaphore) ListUsage() []Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.ListUsage(time.Now())
}

// Permit is weight that was acquired from a Semaphore.
type Permit struct {
	semaphore  *Semaphore
	owner      Owner
	isReleased atomic.Bool
	weight     int64
	attached   *Permit // may be nil
}

// Attach makes Release also release other. It must precede any concurrent use of p.
func (p *Permit) Attach(other *Permit) { p.attached = other }

// Release returns the weight, unless p is nil or has been released. It is safe for concurrent use.
func (p *Permit) Release() {
	if p != nil && !p.isReleased.Swap(true) {
		p.semaphore.release(p)
		p.attached.Release()
	}
}

type permitKey struct{}

type stepPermitKey struct{}

// WithPermit returns a context whose work holds permit until it calls ReleasePermit.
func WithPermit(ctx context.Context, permit *Permit) context.Context {
	return context.WithValue(ctx, permitKey{}, permit)
}

// WithStepPermit is WithPermit for one step of the work. ReleasePermit releases both permits.
func WithStepPermit(ctx context.Context, permit *Permit) context.Context {
	return context.WithValue(ctx, stepPermitKey{}, permit)
}

// ReleasePermit releases the permits of ctx, if it has any. Work calls it before it waits for the end of an
// outage, during which it would hold a slot that work outside the outage could use.
func ReleasePermit(ctx context.Context) {
	permit, _ := ctx.Value(permitKey{}).(*Permit)
	permit.Release()
	stepPermit, _ := ctx.Value(stepPermitKey{}).(*Permit)
	stepPermit.Release()
}
