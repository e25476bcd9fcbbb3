package transport

import (
	"slices"
	"sync/atomic"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
)

const (
	// chunkSize is the capacity of the buffers that collect single-frame messages.
	chunkSize = 32 << 10
	// queueCreditRatio is the limit on a class's queued bytes as a multiple of its
	// request credit. The surplus is for replies, notifications and expired requests.
	queueCreditRatio = 4
)

// outboundMessage is a message that needs more than one frame.
type outboundMessage struct {
	header    header
	parts     [][]byte // unsent payload
	remaining int      // total length of parts
	owned     []byte   // recycled after the last frame; nil if parts are borrowed
	// encrypted is set once the sender no longer reads parts.
	encrypted atomic.Bool
}

func newBorrowedMessage(h header, parts [][]byte) *outboundMessage {
	return &outboundMessage{header: h, parts: append([][]byte(nil), parts...), remaining: h.size}
}

func newOwnedMessage(h header, body []byte) *outboundMessage {
	return &outboundMessage{header: h, parts: [][]byte{body}, remaining: h.size, owned: body}
}

// batch lists the plaintext of one socket write without copying it.
type batch struct {
	segments  [][]byte
	size      int
	headers   []byte // backs the segments added by addHeader
	chunks    [][]byte
	completed []*outboundMessage
}

func (b *batch) addSegment(segment []byte) {
	b.segments = append(b.segments, segment)
	b.size += len(segment)
}

func (b *batch) addHeader(h header) {
	b.headers = appendHeader(b.headers, h)
	b.addSegment(b.headers[len(b.headers)-h.getEncodedSize():])
}

// reset empties the batch and releases the memory that it referenced.
func (b *batch) reset() {
	for _, chunk := range b.chunks {
		buffer.Put(chunk)
	}
	for _, message := range b.completed {
		buffer.Put(message.owned)
		message.encrypted.Store(true)
	}
	clear(b.segments)
	clear(b.chunks)
	clear(b.completed)
	*b = batch{segments: b.segments[:0], headers: b.headers[:0], chunks: b.chunks[:0], completed: b.completed[:0]}
}

// classQueue holds the unsent messages of one class in two FIFO queues that
// alternate, so that a large message does not delay single-frame ones.
type classQueue struct {
	chunks       [][]byte // encoded single-frame messages
	messages     []*outboundMessage
	fragmentNext bool
	// size counts queued bytes. Unlike the other fields it may be read without sender.mutex.
	size atomic.Int64
	// virtualTime is the weighted number of bytes sent, for fair queuing.
	virtualTime uint64
}

func (q *classQueue) getSize() int { return int(q.size.Load()) }

func (q *classQueue) isFull(class Class) bool {
	return q.getSize() >= queueCreditRatio*getRequestCredit(class)
}

func (q *classQueue) pushFrame(h header, parts [][]byte) {
	h.length = h.size
	frameSize := h.getEncodedSize() + h.length
	last := len(q.chunks) - 1
	if last < 0 || cap(q.chunks[last])-len(q.chunks[last]) < frameSize {
		q.chunks = append(q.chunks, buffer.Get(max(frameSize, chunkSize))[:0])
		last++
	}
	q.chunks[last] = appendParts(appendHeader(q.chunks[last], h), parts)
	q.size.Add(int64(frameSize))
}

func (q *classQueue) pushMessage(message *outboundMessage) {
	q.messages = append(q.messages, message)
	q.size.Add(int64(message.remaining))
}

func (q *classQueue) removeMessage(message *outboundMessage) {
	if index := slices.Index(q.messages, message); index >= 0 {
		q.messages = slices.Delete(q.messages, index, index+1)
		q.size.Add(-int64(message.remaining))
	}
}

// popInto moves one chunk, or one fragment of at most fragmentLimit bytes, to b.
// The queue must not be empty.
func (q *classQueue) popInto(b *batch, fragmentLimit int) {
	if len(q.chunks) == 0 || (q.fragmentNext && len(q.messages) > 0) {
		q.popFragment(b, fragmentLimit)
		q.fragmentNext = false
		return
	}
	chunk := q.chunks[0]
	q.chunks = slices.Delete(q.chunks, 0, 1)
	q.size.Add(-int64(len(chunk)))
	q.fragmentNext = true
	b.addSegment(chunk)
	b.chunks = append(b.chunks, chunk)
}

func (q *classQueue) popFragment(b *batch, fragmentLimit int) {
	message := q.messages[0]
	length := min(message.remaining, fragmentLimit)
	message.header.length = length
	b.addHeader(message.header)
	message.header.kind = kindContinuation
	message.header.owner = fair.System
	message.remaining -= length
	q.size.Add(-int64(length))

	for length > len(message.parts[0]) {
		b.addSegment(message.parts[0])
		length -= len(message.parts[0])
		message.parts = message.parts[1:]
	}
	b.addSegment(message.parts[0][:length])
	message.parts[0] = message.parts[0][length:]

	if message.remaining == 0 {
		q.removeMessage(message)
		b.completed = append(b.completed, message)
	}
}
