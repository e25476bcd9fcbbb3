package record

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"skerry/internal/base/stall"
	"skerry/internal/storage/disk"
)

const (
	// ReorderingLimit is the documented bound: a write never replaces one that began
	// more than this long after its own last byte was sent.
	ReorderingLimit = 5 * time.Second
	// maxWriteAge leaves room for a stall that is too short to be detected.
	maxWriteAge = ReorderingLimit - stall.MinDuration
	// predecessorReadDelay spares fast writes the read, and leaves it time to finish within maxWriteAge.
	predecessorReadDelay = 1500 * time.Millisecond
)

// ErrTooLate reports a write that was not applied, because its client may have given up and written newer data.
var ErrTooLate = fmt.Errorf("%w: the request is older than %v, and its key may have been written since", ErrUnavailable, maxWriteAge)

// writeWindow limits how late a client's write may apply.
//
// While the request is younger than maxWriteAge, it may replace any version. Afterwards it may
// replace only its predecessor: the version that was current at some time before that age. This
// lets a long copy finish, and still keeps a delayed request from undoing its client's later writes.
type writeWindow struct {
	key         Key
	arrival     *stall.Arrival
	predecessor atomic.Pointer[disk.Version]
}

type writeWindowKey struct{}

// BeginClientWrite subjects every Write of key under the returned context to ReorderingLimit. Call it as
// soon as a request starts, and call end when it finishes. If ctx has no stall.Arrival, the request arrives now.
func (s *Service) BeginClientWrite(ctx context.Context, key Key) (_ context.Context, end func()) {
	if findWriteWindow(ctx, key) != nil {
		return ctx, func() {}
	}
	window := &writeWindow{key: key, arrival: stall.FindArrival(ctx)}
	if window.arrival == nil {
		window.arrival = s.clock.BeginArrival(s.clock.Now())
		window.arrival.Complete(0)
	}
	timer := time.AfterFunc(predecessorReadDelay-window.arrival.Age(), func() { s.readPredecessor(ctx, window) })
	return context.WithValue(ctx, writeWindowKey{}, window), func() { timer.Stop() }
}

// CheckRequestAge returns ErrTooLate if the request of ctx is too old to start a change.
func CheckRequestAge(ctx context.Context) error {
	if arrival := stall.FindArrival(ctx); arrival != nil && arrival.Age() > maxWriteAge {
		return ErrTooLate
	}
	return nil
}

func findWriteWindow(ctx context.Context, key Key) *writeWindow {
	window, _ := ctx.Value(writeWindowKey{}).(*writeWindow)
	if window == nil || window.key != key {
		return nil
	}
	return window
}

func (s *Service) readPredecessor(ctx context.Context, window *writeWindow) {
	route := s.newRoute(window.key)
	answer, _ := route.call(ctx, &request{kind: readOperation, key: window.key})
	if answer.isVersionKnown() && window.arrival.Age() <= maxWriteAge {
		window.predecessor.Store(&answer.value.Version)
	}
}

// restrict limits the write request r, whose ticket arrived ticketAge ago. window is nil for an internal write.
func (window *writeWindow) restrict(r *request, ticketAge time.Duration) error {
	r.ticketLifetime = ticketLifetime
	if window == nil {
		return nil
	}
	// The holder enforces the limit, because this server can stall right after this check. It issued
	// the ticket at least ticketAge ago, so the ticket expires there before the request is too old.
	if remaining := maxWriteAge - window.arrival.Age(); remaining > 0 {
		r.ticketLifetime = min(ticketLifetime, ticketAge+remaining)
		return nil
	}
	r.predecessor = window.predecessor.Load()
	if r.predecessor == nil {
		return ErrTooLate
	}
	return nil
}
