package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/format/rpc"
)

// Go sends a request and calls done exactly once with the reply or an error,
// possibly before it returns. It copies parts and never blocks: without a
// connection or credit, the error is ErrNotSent. A timeout of 0 means none.
func (t *Transport) Go(peer int, class Class, method rpc.Method, timeout time.Duration, done func(Payload, error), parts ...[]byte) CallHandle {
	return t.StartCall(peer, CallOptions{Class: class, Method: method, Timeout: timeout}, done, parts...)
}

// CallOptions describes the request of StartCall.
type CallOptions struct {
	Class   Class
	Method  rpc.Method
	Timeout time.Duration
	// Owner becomes Request.Owner.
	Owner fair.Owner
}

// StartCall is Go with further options.
func (t *Transport) StartCall(peer int, options CallOptions, done func(Payload, error), parts ...[]byte) CallHandle {
	h := header{kind: kindRequest, class: options.Class, method: options.Method, size: sumLengths(parts)}
	call := pendingCall{done: done, class: options.Class, size: h.size, deadline: noDeadline}
	if options.Timeout != 0 {
		h.argument = encodeTimeout(options.Timeout)
		call.deadline = t.clock.now() + min(options.Timeout, maxTimeout)
	}
	s, err := t.findSession(peer, h)
	if err == nil {
		h.id, err = s.calls.add(call)
	}
	if err != nil {
		done(Payload{}, err)
		return CallHandle{}
	}
	h.owner = options.Owner
	s.sendCopy(h, flushSoon, parts)
	return CallHandle{session: s, id: h.id}
}

// CallHandle identifies a call of Go. The zero value is a call that has ended.
type CallHandle struct {
	session *session
	id      uint64
}

// Cancel ends the call with context.Canceled and cancels its Request.Context, unless it has ended.
func (c CallHandle) Cancel() {
	if c.session == nil {
		return
	}
	if call, found := c.session.calls.remove(c.id); found {
		c.session.sendCancel(c.id, call.class)
		call.done(Payload{}, context.Canceled)
	}
}

// Call sends a request, waiting for credit if necessary, and returns the reply,
// which the caller owns. Large parts are not copied; they are reusable once Call
// returns. An expired ctx yields an error that matches both ErrTimeout and
// context.DeadlineExceeded. The request has the owner and the deadline of ctx.
func (t *Transport) Call(ctx context.Context, peer int, class Class, method rpc.Method, parts ...[]byte) ([]byte, error) {
	h := header{kind: kindRequest, class: class, method: method, size: sumLengths(parts)}
	s, err := t.findSession(peer, h)
	if err != nil {
		return nil, err
	}
	h.owner = fair.GetOwner(ctx)
	waiter := t.waiters.Get().(*callWaiter)
	defer t.waiters.Put(waiter)
	h.id, err = s.calls.waitAndAdd(ctx, pendingCall{done: waiter.done, class: class, size: h.size, deadline: noDeadline})
	if err != nil {
		return nil, err
	}
	if deadline, found := ctx.Deadline(); found {
		h.argument = encodeTimeout(time.Until(deadline))
	}
	var message *outboundMessage
	if s.isLocal() || h.size <= maxFramePayload {
		s.sendCopy(h, flushSoon, parts)
	} else {
		message = newBorrowedMessage(h, parts)
		s.sender.enqueueMessage(message)
		defer s.sender.withdrawMessage(message)
	}

	var result callResult
	select {
	case result = <-waiter.results:
	case <-ctx.Done():
		if _, found := s.calls.remove(h.id); found {
			if message != nil {
				// No fragment may follow the cancellation.
				s.sender.withdrawMessage(message)
			}
			s.sendCancel(h.id, class)
			return nil, convertContextError(ctx)
		}
		result = <-waiter.results
	}
	return result.reply, result.err
}

// Notify sends a one-way message. It copies parts, never blocks, and drops the
// message if peer is disconnected or its queue is full.
func (t *Transport) Notify(peer int, class Class, method rpc.Method, parts ...[]byte) {
	t.sendNotification(peer, class, method, flushSoon, parts)
}

// NotifyLazy is like Notify, but the message waits up to 20 ms to share a write
// with other traffic.
func (t *Transport) NotifyLazy(peer int, class Class, method rpc.Method, parts ...[]byte) {
	t.sendNotification(peer, class, method, flushLazily, parts)
}

func (t *Transport) sendNotification(peer int, class Class, method rpc.Method, urgency flushUrgency, parts [][]byte) {
	h := header{kind: kindNotification, class: class, method: method, size: sumLengths(parts)}
	if s, err := t.findSession(peer, h); err == nil {
		s.sendCopy(h, urgency, parts)
	}
}

// findSession returns the session with peer if it can queue the message h.
func (t *Transport) findSession(peer int, h header) (*session, error) {
	if h.size > MaxMessageSize {
		return nil, fmt.Errorf("%w: size=%d exceeds %d bytes", ErrNotSent, h.size, MaxMessageSize)
	}
	s := t.getPeer(peer).session.Load()
	if s == nil || s.ctx.Err() != nil {
		return nil, errNotConnected
	}
	if s.isQueueFull(h.class) {
		return nil, errQueueFull
	}
	return s, nil
}

const maxTimeout = math.MaxUint32 * time.Millisecond

// encodeTimeout rounds timeout up to a positive number of milliseconds.
func encodeTimeout(timeout time.Duration) uint32 {
	return uint32((min(max(timeout, 1), maxTimeout) + time.Millisecond - 1) / time.Millisecond)
}

func convertContextError(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrTimeout, ctx.Err())
	}
	return ctx.Err()
}

type callResult struct {
	reply []byte
	err   error
}

// callWaiter adapts the completion callback to a blocking call.
type callWaiter struct {
	results chan callResult
	done    func(Payload, error)
}

func newCallWaiter() *callWaiter {
	results := make(chan callResult, 1)
	return &callWaiter{results, func(reply Payload, err error) { results <- callResult{reply.Keep(), err} }}
}
