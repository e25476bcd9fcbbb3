package forward

import (
	"context"
	"errors"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/protocol"
)

// HeadBufferSize fits most messages apart from their Data.
const HeadBufferSize = 2048

// Send forwards request once, to the server of the disk at position holder.
//
// A read is hedged if nothing at all arrives from that server for a check interval. That hides a
// stall before the failure detector reports it. A late reply alone usually means a busy disk.
func Send(ctx context.Context, set *quorum.Set, holder int, request *Request) Reply {
	call := startCall(ctx, set, holder, request, func(payload transport.Payload) *Reply { return new(decodeReply(payload.Bytes)) })
	defer call.handle.Cancel() // The holder drops the disk reads that nobody awaits.
	mayHedge := request.Kind == Read && request.SilentHolder == 0 && request.VersionID.IsZero() && call.canFailOver
	if mayHedge {
		set.Hedges.Credit(quorum.MessageCost)
	}
	reply, err := call.wait(ctx, mayHedge)
	if errors.Is(err, errSilent) {
		go func(request Request, results chan<- callResult[*Reply]) {
			if reply := sendHedge(ctx, set, holder, request); reply != nil {
				results <- callResult[*Reply]{reply: reply}
			}
		}(*request, call.results)
		reply, err = call.wait(ctx, false)
	}
	if err != nil {
		return convertFailure(ctx, err)
	}
	return *reply
}

// Relay forwards the request of caller to holder, and passes the reply back without decoding it.
func Relay(caller *transport.Request, set *quorum.Set, holder int, request Request) {
	request.RelayTargets = 0
	ctx := caller.Context()
	call := startCall(ctx, set, holder, &request, transport.Payload.Keep)
	defer call.handle.Cancel()
	encoded, err := call.wait(ctx, false)
	if err != nil {
		failure := convertFailure(ctx, err)
		caller.Reply(failure.Encode(nil, nil, false, nil))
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
