package transport

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/cluster/health"
	"skerry/internal/format"
	"skerry/internal/format/errcode"
)

// session holds the calls in both directions for the lifetime of one connection.
// A server's session with itself has no sender, conn or health, and dispatches synchronously.
type session struct {
	transport *Transport
	peer      *peerState
	calls     *callTable
	requests  requestTable
	sender    *sender
	conn      *securedConn
	protocol  format.Protocol
	health    *health.Connection
	// knownVersions is nil until an announcement supersedes conn.versions.
	knownVersions atomic.Pointer[format.Versions]

	ctx   context.Context
	close context.CancelCauseFunc
	// detached is closed when the read loop has ended.
	detached chan struct{}
}

func newSession(t *Transport, peer *peerState) *session {
	s := &session{transport: t, peer: peer, protocol: format.NewestProtocol, detached: make(chan struct{})}
	s.requests.requests = map[uint64]*Request{}
	s.calls = newCallTable(t.clock, s.sendCancel)
	s.ctx, s.close = context.WithCancelCause(t.ctx)
	return s
}

func (s *session) isLocal() bool { return s.sender == nil }

func (s *session) isQueueFull(class Class) bool {
	return !s.isLocal() && s.sender.queues[class].isFull(class)
}

// sendCopy sends a message without retaining parts.
func (s *session) sendCopy(h header, urgency flushUrgency, parts [][]byte) {
	if s.isLocal() || h.size > maxFramePayload {
		s.sendOwned(h, joinParts(parts))
	} else {
		s.sender.enqueueFrame(h, urgency, parts)
	}
}

// sendOwned sends a message and recycles body.
func (s *session) sendOwned(h header, body []byte) {
	switch {
	case s.isLocal():
		s.dispatchOwned(h, body)
	case h.size > maxFramePayload:
		s.sender.enqueueMessage(newOwnedMessage(h, body))
	default:
		s.sender.enqueueFrame(h, flushSoon, [][]byte{body})
		buffer.Put(body)
	}
}

// sendCancel uses the class of the request so that it cannot overtake the request.
func (s *session) sendCancel(id uint64, class Class) {
	s.sendCopy(header{kind: kindCancel, class: class, id: id}, flushSoon, nil)
}

// readMessages is the read loop. It returns the error that ended the connection.
func (s *session) readMessages(decoder *frameDecoder) error {
	for {
		message, err := decoder.readMessage()
		if err != nil {
			return err
		}
		if message.ownsBuffer() {
			s.dispatchOwned(message.header, message.body)
		} else {
			s.dispatchMessage(message.header, Payload{Bytes: message.body})
		}
	}
}

// dispatchOwned dispatches a message and recycles body unless the receiver keeps it.
func (s *session) dispatchOwned(h header, body []byte) {
	payload := Payload{Bytes: body}
	if len(body) >= minPooledCopy {
		payload.kept = new(bool)
	}
	s.dispatchMessage(h, payload)
	if payload.kept == nil || !*payload.kept {
		buffer.Put(body)
	}
}

func (s *session) dispatchMessage(h header, payload Payload) {
	switch h.kind {
	case kindRequest, kindNotification:
		s.handleRequest(h, payload)
	case kindReply:
		if call, found := s.calls.remove(h.id); found {
			call.done(payload, nil)
		}
	case kindError:
		if call, found := s.calls.remove(h.id); found {
			call.done(Payload{}, s.decodeError(payload.Bytes))
		}
	case kindCancel:
		s.requests.cancelByID(h.id)
	case kindPing:
		s.sender.enqueueFrame(header{kind: kindPong, id: h.id}, flushSoon, nil)
	case kindPong:
		s.sender.handlePong(time.Duration(h.id))
	case kindCreditRequest:
		s.sender.enqueueFrame(header{kind: kindCredit, argument: h.argument, id: h.id}, flushNow, nil)
	case kindCredit:
		s.sender.handleCredit(int(h.argument), time.Duration(h.id))
	case kindClock:
		s.handleClockFrame(h, payload.Bytes)
	default:
		panic(fmt.Sprintf("transport: decoder returned a message of kind=%d", h.kind))
	}
}

func (s *session) handleRequest(h header, payload Payload) {
	request := &Request{From: s.peer.index, Class: h.class, Owner: h.owner, Payload: payload, session: s, id: h.id, deadline: noDeadline}
	if h.argument != 0 {
		request.deadline = s.transport.clock.now() + time.Duration(h.argument)*time.Millisecond
	}
	handler := s.transport.handlers[h.method]
	if handler == nil {
		request.Fail(fmt.Errorf("%w=%d", errcode.UnknownMethod, h.method))
		return
	}
	handler(request)
	s.requests.addIfUnanswered(request)
}
