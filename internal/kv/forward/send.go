package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/protocol"
)

const (
	replyTimeout = 15 * time.Second
	// holderCheckInterval is how often a waiting gateway asks whether its holder still responds.
	holderCheckInterval = 50 * time.Millisecond
	// HeadBufferSize fits most messages apart from their Data.
	HeadBufferSize = 2048
)

// Send forwards request once, to the server of the disk at position holder.
func Send(ctx context.Context, set *quorum.Set, holder int, request *Request) Reply {
	reply, err := exchange(ctx, set, holder, request, func(payload transport.Payload) *Reply { return new(decodeReply(payload.Bytes)) })
	if err != nil {
		return convertFailure(ctx, err)
	}
	return *reply
}

// Relay forwards the request of caller to holder, and passes the reply back without decoding it.
func Relay(caller *transport.Request, set *quorum.Set, holder int, request Request) {
	request.RelayTargets = 0
	ctx := caller.Context()
	encoded, err := exchange(ctx, set, holder, &request, transport.Payload.Keep)
	if err != nil {
		failure := convertFailure(ctx, err)
		caller.Reply(failure.Encode(nil, nil, nil))
		return
	}
	caller.ReplyOwned(encoded)
}

func convertFailure(ctx context.Context, err error) Reply {
	reply := newLostReply(err)
	if errors.Is(err, transport.ErrNotSent) {
		reply.Outcome = protocol.NotApplied
	} else if ctx.Err() != nil {
		reply.Err = ctx.Err()
	}
	return reply
}

// exchange sends request and returns the result of decode. It stops waiting when the holder becomes unresponsive.
func exchange[T *Reply | []byte](ctx context.Context, set *quorum.Set, holder int, request *Request, decode func(transport.Payload) T) (T, error) {
	type result struct {
		reply T
		err   error
	}
	t, server := set.Transport, set.Servers[holder]
	wasResponsive := server != t.Self() && t.IsResponsive(server)
	var expiry transport.PeerTime
	if request.Kind == Write {
		expiry = t.ConvertToPeerTime(server, request.ExpiresAt)
	}
	head, data := request.encode(set.AppendPrefix(buffer.Get(HeadBufferSize)[:0]), expiry)
	results := make(chan result, 1)
	t.Go(server, transport.Small, Method, replyTimeout, func(payload transport.Payload, err error) {
		if err != nil {
			results <- result{err: err}
		} else {
			results <- result{reply: decode(payload)}
		}
	}, head, data)
	buffer.Put(head)
	ticker := time.NewTicker(holderCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case received := <-results:
			return received.reply, received.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
			if wasResponsive && !t.IsResponsive(server) && len(results) == 0 {
				return nil, fmt.Errorf("holder server=%d is unresponsive", server)
			}
		}
	}
}
