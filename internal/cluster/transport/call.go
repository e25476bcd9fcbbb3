package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"
)

// Go sends a request and calls done exactly once with the reply or an error,
// possibly before it returns. It copies parts and never blocks: without a
// connection or credit, the error is ErrNotSent. A timeout of 0 means none.
func (t *Transport) Go(peer int, class Class, method Method, timeout time.Duration, done func(Payload, error), parts ...[]byte) CallHandle {
	return t.startCall(peer, class, method, timeout, flushSoon, done, parts)
}

// GoLazy is like Go, but the request waits up to 20 ms to share a write with other traffic.
func (t *Transport) GoLazy(peer int, class Class, method Method, timeout time.Duration, done func(Payload, error), parts ...[]byte) CallHandle {
	return t.startCall(peer, class, method, timeout, flushLazily, done, parts)
}

func (t *Transport) startCall(
	peer int, class Class, method Method, timeout time.Duration, urgency flushUrgency, done func(Payload, error), parts [][]byte,
) CallHandle {
	h := header{kind: kindRequest, class: class, method: method, size: sumLengths(parts)}
	call := pendingCall{done: done, class: class, size: h.size, deadline: noDeadline}
	if timeout != 0 {
		h.argument = encodeTimeout(timeout)
		call.deadline = t.clock.now() + min(timeout, maxTimeout)
	}
	s, err := t.findSession(peer, h)
	if err == nil {
		h.id, err = s.calls.add(call)
	}
	if err != nil {
		done(Payload{}, err)
		return CallHandle{}
	}
	s.sendCopy(h, urgency, parts)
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
// context.DeadlineExceeded.
func (t *Transport) Call(ctx context.Context, peer int, class Class, method Method, parts ...[]byte) ([]byte, error) {
	h := header{kind: kindRequest, class: class, method: method, size: sumLengths(parts)}
	s, err := t.findSession(peer, h)
	if err != nil {
		return nil, err
	}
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
func (t *Transport) Notify(peer int, class Class, method Method, parts ...[]byte) {
	t.sendNotification(peer, class, method, flushSoon, parts)
}

// NotifyLazy is like Notify, but the message waits up to 20 ms to share a write
// with other traffic.
func (t *Transport) NotifyLazy(peer int, class Class, method Method, parts ...[]byte) {
	t.sendNotification(peer, class, method, flushLazily, parts)
}

func (t *Transport) sendNotification(peer int, class Class, method Method, urgency flushUrgency, parts [][]byte) {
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
