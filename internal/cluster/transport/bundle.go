package transport

import (
	"sync"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/rpc"
)

// A bundle is one request that carries several of another method, each with a length prefix. Its reply is the sequence
// of their replies, so it is as slow as the slowest. If one of them fails, the whole bundle does.
type bundle struct {
	parent *Request
	// tasks belongs to the goroutine that runs the handlers, until they have returned.
	tasks        []func()
	acceptsTasks bool

	mutex        sync.Mutex
	replyBytes   []byte
	replies      [][2]int // start and end in replyBytes, by part
	pendingCount int
}

// bundlePart locates a Request in its bundle. The zero value is a Request of its own.
type bundlePart struct {
	bundle *bundle
	index  int
}

// HandleBundles serves bundleMethod with the handler of method. startTask runs its argument on another goroutine.
func (t *Transport) HandleBundles(bundleMethod, method rpc.Method, startTask func(func())) {
	t.Handle(bundleMethod, func(request *Request) {
		b := request.dispatchParts(t.handlers[method], true)
		if len(b.tasks) == 0 {
			return
		}
		startTask(func() {
			for _, task := range b.tasks {
				task()
			}
		})
	})
}

// DispatchParts calls handler for each request in the bundle r.
func (r *Request) DispatchParts(handler func(*Request)) { r.dispatchParts(handler, false) }

func (r *Request) dispatchParts(handler func(*Request), acceptsTasks bool) *bundle {
	b := &bundle{parent: r, acceptsTasks: acceptsTasks}
	var bodies [][]byte
	d := wire.NewDecoder(r.Payload.Bytes)
	for d.Err() == nil && (d.Len() > 0 || len(bodies) == 0) {
		bodies = append(bodies, d.Bytes())
	}
	if d.Err() != nil {
		r.Fail(d.Err())
		return b
	}
	b.replies, b.pendingCount = make([][2]int, len(bodies)), len(bodies)
	for index, body := range bodies {
		handler(&Request{
			From: r.From, Payload: Payload{Bytes: body}, Class: r.Class, Owner: r.Owner, session: r.session,
			part: bundlePart{bundle: b, index: index},
		})
	}
	return b
}

// ShareTask has task run after the handlers of r's bundle, on one goroutine with their tasks. It reports false, and
// does nothing, unless HandleBundles has dispatched r. Only the handler of r may call it.
func (r *Request) ShareTask(task func()) bool {
	b := r.part.bundle
	if b == nil || !b.acceptsTasks {
		return false
	}
	b.tasks = append(b.tasks, task)
	return true
}

func (r *Request) replyInBundle(parts [][]byte) {
	if b := r.part.bundle; !r.answered.Swap(true) && b.addReply(r.part.index, parts) {
		b.sendReply()
	}
}

func (b *bundle) addReply(index int, parts [][]byte) (isLast bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start := len(b.replyBytes)
	if b.replyBytes == nil {
		b.replyBytes = buffer.Get(len(b.replies) * (sumLengths(parts) + 2))[:0]
	}
	b.replyBytes = appendParts(wire.AppendInt(b.replyBytes, sumLengths(parts)), parts)
	b.replies[index] = [2]int{start, len(b.replyBytes)}
	b.pendingCount--
	return b.pendingCount == 0
}

func (b *bundle) sendReply() {
	ordered := buffer.Get(len(b.replyBytes))[:0]
	for _, bounds := range b.replies {
		ordered = append(ordered, b.replyBytes[bounds[0]:bounds[1]]...)
	}
	buffer.Put(b.replyBytes)
	b.parent.ReplyOwned(ordered)
}
