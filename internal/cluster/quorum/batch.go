package quorum

import (
	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
)

// Batch sends the initial requests of rounds in different sets as one message per server. Such a
// message is a sequence of length-prefixed requests, and its reply the sequence of their replies.
//
// A message is as slow as the slowest of its disks. Each round therefore replaces
// late disks with ordinary requests. The zero value is ready for one use.
type Batch struct {
	messages []*batchMessage
	byServer map[int]*batchMessage
}

type batchMessage struct {
	server  int
	encoded []byte
	calls   []batchedCall
}

type batchedCall struct {
	round    *Round
	position int
}

// Start is Round.Start, except that the initial requests wait for Send.
func (b *Batch) Start(r *Round, set *Set, plan Plan, exchange Exchange, finish func(Result)) {
	r.initialize(set, plan, exchange, finish)
	first := r.begin(b.findSharedPositions(set, &plan))
	if first.isFinal {
		r.performStep(first)
		return
	}
	scratch := buffer.Get(requestBufferSize)
	defer buffer.Put(scratch)
	prefix := set.AppendPrefix(scratch[:0])
	rank := 0
	for position := range first.targets.Positions() {
		head, tail := exchange.AppendRequest(prefix, position, rank)
		rank++
		message := b.getMessage(set.Servers[position])
		message.encoded = wire.AppendInt(message.encoded, len(head)+len(tail))
		message.encoded = append(append(message.encoded, head...), tail...)
		message.calls = append(message.calls, batchedCall{round: r, position: position})
	}
}

// findSharedPositions returns up to plan.Initial usable disks whose servers already get a message.
func (b *Batch) findSharedPositions(set *Set, plan *Plan) (shared diskset.Mask) {
	for position := range (set.ReadablePositions() &^ plan.Excluded).Positions() {
		server := set.Servers[position]
		if b.byServer[server] != nil && set.Transport.Health().IsResponsive(server) && shared.Count() < plan.Initial {
			shared |= diskset.MaskOf(position)
		}
	}
	return shared
}

func (b *Batch) getMessage(server int) *batchMessage {
	if message := b.byServer[server]; message != nil {
		return message
	}
	if b.byServer == nil {
		b.byServer = map[int]*batchMessage{}
	}
	const typicalDiskCount = 12
	message := &batchMessage{server: server, encoded: buffer.Get(requestBufferSize)[:0], calls: make([]batchedCall, 0, typicalDiskCount)}
	b.byServer[server] = message
	b.messages = append(b.messages, message)
	return message
}

// Send sends the messages. method and memoryMethod are the batched forms of Plan.Method and Plan.MemoryMethod.
func (b *Batch) Send(t *transport.Transport, class transport.Class, method, memoryMethod rpc.Method) {
	for _, message := range b.messages {
		first := message.calls[0]
		options := transport.CallOptions{Class: class, Method: method, Timeout: defaultReplyTimeout, Owner: first.round.plan.Owner}
		if first.round.set.hasMemoryMethods(first.position) {
			options.Method = memoryMethod
		}
		t.StartCall(message.server, options, message.handleReply, message.encoded)
		buffer.Put(message.encoded)
	}
}

func (m *batchMessage) handleReply(payload transport.Payload, err error) {
	d := wire.NewDecoder(payload.Bytes)
	for _, call := range m.calls {
		reply := d.Bytes()
		if err == nil {
			err = d.Err()
		}
		call.round.handleReply(call.position, transport.Payload{Bytes: reply}, err)
	}
}
