package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/cluster/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

const (
	replyTimeout = 15 * time.Second
	// holderCheckInterval is how often a waiting gateway asks whether its holder still responds.
	holderCheckInterval = 50 * time.Millisecond
)

var errSilent = errors.New("holder has sent nothing for a check interval")

type callResult[T *Reply | []byte] struct {
	reply T
	err   error
}

// call is a request that has been sent to a holder.
type call[T *Reply | []byte] struct {
	transport   *transport.Transport
	set         *quorum.Set
	server      int
	handle      transport.CallHandle
	canFailOver bool // the holder is another server, and some server of the set responds
	// results has room for the holder's result and a hedge's, so neither sender blocks.
	results chan callResult[T]
}

func startCall[T *Reply | []byte](
	ctx context.Context, set *quorum.Set, holder int, request *Request, decode func(transport.Payload) T,
) call[T] {
	started := newCall[T](set, holder)
	var expiry clock.PeerTime
	if request.Kind == Write {
		expiry = set.Transport.Clock().ConvertToPeerTime(started.server, request.ExpiresAt)
	}
	head, data := request.encode(set.AppendPrefix(buffer.Get(HeadBufferSize)[:0]), expiry)
	started.send(fair.GetOwner(ctx), rpc.Forward, decode, head, data)
	buffer.Put(head)
	return started
}

func newCall[T *Reply | []byte](set *quorum.Set, holder int) call[T] {
	t, server := set.Transport, set.Servers[holder]
	results := make(chan callResult[T], 2)
	// The holder may have become unresponsive since it was selected. The call must not wait for its disconnection then.
	hasResponsiveServer := t.Health().IsResponsive(server) || set.ResponsivePositions() != 0
	return call[T]{transport: t, set: set, server: server, canFailOver: server != t.Self() && hasResponsiveServer, results: results}
}

func (c *call[T]) send(owner fair.Owner, method rpc.Method, decode func(transport.Payload) T, head, data []byte) {
	options, results := transport.CallOptions{Class: transport.Small, Method: method, Timeout: replyTimeout, Owner: owner}, c.results
	c.handle = c.transport.StartCall(c.server, options, func(payload transport.Payload, err error) {
		if err != nil {
			results <- callResult[T]{err: err}
		} else {
			results <- callResult[T]{reply: decode(payload)}
		}
	}, head, data)
}

// wait fails when the holder loses its keys. With reportsSilence it may return errSilent, and can then be repeated.
func (c *call[T]) wait(ctx context.Context, reportsSilence bool) (T, error) {
	ticker := time.NewTicker(holderCheckInterval)
	defer ticker.Stop()
	var unresponsive <-chan struct{} // Timely calls do not contend for this shared channel.
	for {
		byteCount := c.transport.CountReceivedBytes(c.server)
		select {
		case received := <-c.results:
			return received.reply, received.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		case <-unresponsive:
		}
		if c.set.ResponsivePositions().Count() < c.set.WriteQuorum() {
			fair.ReleasePermit(ctx) // The holder's round may wait for its whole timeout.
		}
		if c.canFailOver {
			unresponsive = c.transport.Health().WatchUnresponsive(c.server)
		}
		switch {
		case len(c.results) > 0:
		case c.canFailOver && !c.transport.Health().KeepsKeys(c.server):
			return nil, fmt.Errorf("holder server=%d is unresponsive", c.server)
		case reportsSilence && c.transport.CountReceivedBytes(c.server) == byteCount:
			return nil, errSilent
		}
	}
}
