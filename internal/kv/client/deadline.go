package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"skerry/internal/base/stall"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const (
	// ticketLifetime is how long a write can apply after its client was last seen connected.
	ticketLifetime = 3 * time.Second
	// maxWriteAge leaves room for a stall that is too short to be detected.
	maxWriteAge = record.ReorderingLimit - stall.MinDuration
	// predecessorReadDelay spares fast writes the read, and leaves it time to finish within maxWriteAge.
	predecessorReadDelay = 1500 * time.Millisecond
)

// writeWindow limits how late a client's write may apply.
//
// While the request is younger than maxWriteAge, it may replace any version. Afterwards it may
// replace only its predecessor: the version that was current at some time before that age. This
// lets a long copy finish, and still keeps a delayed request from undoing its client's later writes.
type writeWindow struct {
	key         record.Key
	arrival     *stall.Arrival
	predecessor atomic.Pointer[datedPredecessor]
}

type datedPredecessor struct {
	protocol.Predecessor
	readAt time.Duration // by Client.clock
}

type writeWindowKey struct{}

// BeginClientWrite subjects every Write of key under the returned context to record.ReorderingLimit. Call it as
// soon as a request starts, and call end when it finishes. If ctx has no stall.Arrival, the request arrives now.
func (c *Client) BeginClientWrite(ctx context.Context, key record.Key) (_ context.Context, end func()) {
	if findWriteWindow(ctx, key) != nil {
		return ctx, func() {}
	}
	window := &writeWindow{key: key, arrival: stall.FindArrival(ctx)}
	if window.arrival == nil {
		window.arrival = c.clock.BeginArrival(c.clock.Now())
		window.arrival.Complete(0)
	}
	timer := time.AfterFunc(predecessorReadDelay-window.arrival.Age(), func() { c.readPredecessor(ctx, window) })
	return context.WithValue(ctx, writeWindowKey{}, window), func() { timer.Stop() }
}

// CheckRequestAge returns record.ErrTooLate if the request of ctx is too old to start a change.
func CheckRequestAge(ctx context.Context) error {
	if arrival := stall.FindArrival(ctx); arrival != nil && arrival.Age() > maxWriteAge {
		return record.ErrTooLate
	}
	return nil
}

func findWriteWindow(ctx context.Context, key record.Key) *writeWindow {
	window, _ := ctx.Value(writeWindowKey{}).(*writeWindow)
	if window == nil || window.key.Name != key.Name { // The key's set changes when its slot moves.
		return nil
	}
	return window
}

// isWriteLate reports whether the request of ctx is too old to replace any version of key.
func isWriteLate(ctx context.Context, key record.Key) bool {
	window := findWriteWindow(ctx, key)
	return window != nil && window.arrival.Age() >= maxWriteAge
}

func (c *Client) readPredecessor(ctx context.Context, window *writeWindow) {
	route := c.newRoute(window.key)
	reply := route.call(ctx, &forward.Request{Kind: forward.ReadPredecessor, Key: window.key})
	hasVersion := reply.Err == nil || errors.Is(reply.Err, record.ErrNotFound)
	if hasVersion {
		predecessor := protocol.Predecessor{Version: reply.Value.Version, Token: reply.Token}
		window.predecessor.Store(&datedPredecessor{Predecessor: predecessor, readAt: c.clock.Now()})
	}
}

// limitWriteTime sets when request expires, or what it may replace. The holder
// enforces both, because this server can stall right after this check.
func (c *Client) limitWriteTime(ctx context.Context, request *forward.Request) error {
	now := c.clock.Now()
	request.ExpiresAt = now + ticketLifetime
	window := findWriteWindow(ctx, request.Key)
	if window == nil {
		return nil
	}
	age := window.arrival.Age()
	if age < maxWriteAge {
		request.ExpiresAt = now + min(ticketLifetime, maxWriteAge-age)
		return nil
	}
	// The read is judged only now: until the body has been read, it is unknown how long ago it arrived.
	predecessor := window.predecessor.Load()
	if predecessor == nil || age-(now-predecessor.readAt) > maxWriteAge {
		return record.ErrTooLate
	}
	request.Predecessor = &predecessor.Predecessor
	return nil
}
