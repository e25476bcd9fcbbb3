package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/format"
)

const (
	// maxShortReply is the size up to which a reply may travel as Control and is
	// queued even if the queue is full.
	maxShortReply = 1 << 10
	maxErrorSize  = 4 << 10
)

// Request is an incoming request or notification. Reply, ReplyOwned and Fail may
// be called from any goroutine at any time and never block. Only the first such
// call has an effect, and none has for a notification.
type Request struct {
	From    int
	Payload Payload
	Class   Class
	Owner   fair.Owner

	canceled bool // guarded by requestTable.mutex
	answered atomic.Bool
	session  *session
	id       uint64 // 0 for a notification
	deadline time.Duration
	ctx      context.Context    // guarded by requestTable.mutex
	cancel   context.CancelFunc // guarded by requestTable.mutex
	part     bundlePart
}

// Protocol returns the version of the connection that carries the request and its reply.
func (r *Request) Protocol() format.Protocol { return r.session.protocol }

// Reply sends a copy of the concatenated parts as the reply.
func (r *Request) Reply(parts ...[]byte) {
	if r.part.bundle != nil {
		r.replyInBundle(parts)
	} else if h, ok := r.prepareReply(sumLengths(parts)); ok {
		r.session.sendCopy(h, flushSoon, parts)
	}
}

// ReplyOwned sends b as the reply and then passes it to buffer.Put.
func (r *Request) ReplyOwned(b []byte) {
	if r.part.bundle != nil {
		r.Reply(b)
		buffer.Put(b)
	} else if h, ok := r.prepareReply(len(b)); ok {
		r.session.sendOwned(h, b)
	} else {
		buffer.Put(b)
	}
}

// Fail makes the call fail with a *RemoteError that carries the code and text of err.
func (r *Request) Fail(err error) {
	if r.part.bundle != nil {
		if !r.answered.Swap(true) {
			r.part.bundle.parent.Fail(err)
		}
	} else if r.markAnswered() {
		payload := r.session.encodeError(err)
		r.session.sendCopy(header{kind: kindError, class: r.Class, size: len(payload), id: r.id}, flushSoon, [][]byte{payload})
	}
}

// Context returns a context that ends when the caller's deadline passes, the
// caller cancels, the connection closes or the request is answered. For a
// notification it ends only with the connection. It carries the Owner.
func (r *Request) Context() context.Context {
	if r.part.bundle != nil {
		return r.part.bundle.parent.Context()
	}
	if r.id == 0 {
		return r.session.ctx
	}
	r.session.requests.mutex.Lock()
	defer r.session.requests.mutex.Unlock()
	if r.ctx == nil {
		if r.deadline == noDeadline {
			r.ctx, r.cancel = context.WithCancel(r.session.ctx)
		} else {
			r.ctx, r.cancel = context.WithTimeout(r.session.ctx, r.deadline-r.session.transport.clock.now())
		}
		if r.Owner != fair.System {
			r.ctx = fair.WithOwner(r.ctx, r.Owner)
		}
		if r.canceled {
			r.cancel()
		}
	}
	return r.ctx
}

// prepareReply returns the header of a reply of size bytes, unless it must not be sent.
func (r *Request) prepareReply(size int) (header, bool) {
	h := header{kind: kindReply, class: r.Class, size: size, id: r.id}
	if size > maxShortReply {
		h.class = max(h.class, Small)
		if size > MaxMessageSize {
			r.Fail(fmt.Errorf("reply size=%d exceeds %d bytes", size, MaxMessageSize))
		} else if r.session.isQueueFull(h.class) {
			r.Fail(fmt.Errorf("reply of size=%d dropped: queue of class=%v is full", size, h.class))
		}
	}
	return h, r.markAnswered()
}

// markAnswered ends the request and reports whether the caller awaits an answer.
func (r *Request) markAnswered() bool {
	if r.id == 0 || r.answered.Swap(true) {
		return false
	}
	table := &r.session.requests
	table.mutex.Lock()
	defer table.mutex.Unlock()
	awaited := !r.canceled
	table.cancelLocked(r)
	return awaited
}

// requestTable indexes the requests that outlive their handler, for cancellation.
type requestTable struct {
	mutex    sync.Mutex
	requests map[uint64]*Request
}

func (t *requestTable) addIfUnanswered(r *Request) {
	if r.id == 0 || r.answered.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !r.canceled {
		t.requests[r.id] = r
	}
}

func (t *requestTable) cancelByID(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r, found := t.requests[id]; found {
		t.cancelLocked(r)
	}
}

func (t *requestTable) cancelLocked(r *Request) {
	delete(t.requests, r.id)
	r.canceled = true
	if r.cancel != nil {
		r.cancel()
	}
}
