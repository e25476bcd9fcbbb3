package forward

import (
	"context"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

// Bundle is a call of rpc.ForwardBundle, which carries several writes to one holder.
type Bundle struct {
	call       call[[]byte]
	writeCount int
}

// StartBundle forwards writes once, to the server of the disk at position holder. The caller must call Wait.
func StartBundle(ctx context.Context, set *quorum.Set, holder int, writes []*Request) *Bundle {
	b := &Bundle{call: newCall[[]byte](set, holder), writeCount: len(writes)}
	prefix := set.AppendPrefix(buffer.Get(HeadBufferSize)[:0])
	defer buffer.Put(prefix)
	var encoded []byte
	for _, write := range writes {
		head, data := write.encode(prefix, set.Transport.Clock().ConvertToPeerTime(b.call.server, write.ExpiresAt))
		if encoded == nil {
			encoded = buffer.Get(len(writes) * (len(head) + len(data)) * 9 / 8)[:0]
		}
		encoded = append(append(wire.AppendInt(encoded, len(head)+len(data)), head...), data...)
	}
	b.call.send(fair.GetOwner(ctx), rpc.ForwardBundle, transport.Payload.Keep, encoded, nil)
	buffer.Put(encoded)
	return b
}

// Wait returns the reply to each write, as Send would.
func (b *Bundle) Wait(ctx context.Context) []Reply {
	defer b.call.handle.Cancel()
	encoded, err := b.call.wait(ctx, false)
	if err != nil {
		return slices.Repeat([]Reply{convertFailure(ctx, err)}, b.writeCount)
	}
	defer buffer.Put(encoded)
	replies, d := make([]Reply, b.writeCount), wire.NewDecoder(encoded)
	for index := range replies {
		replies[index] = decodeReply(d.Bytes()) // A missing reply is a lost one.
	}
	return replies
}
