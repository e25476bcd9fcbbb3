package client

import (
	"context"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

const (
	// maxPutSize is the largest body whose messages cost more than its bytes.
	maxPutSize = 512 << 10
	// putTimeout is when a put yields to the stripe writer, which can re-encode around lagging disks.
	putTimeout = time.Second
)

// putExchange stores a whole small extent in one round, whose replies also confirm it: each shows a
// durable shard and its disk's incarnation, and no quarantine can precede the creation of a shard.
type putExchange struct {
	extent        extent.Extent
	shard         disk.NewShard
	requiredCount int
	stored        [diskset.MaxDiskCount][]byte // by position; empty for a placeholder
}

func (x *putExchange) AppendRequest(b []byte, position, _ int) (head, tail []byte) {
	header := message.WriteHeader{NewShard: x.shard, Commit: true}
	return header.AppendTo(b, len(x.stored[position])), x.stored[position]
}

func (x *putExchange) ReadReply(int, *wire.Decoder) {}

func (x *putExchange) IsComplete(accepted diskset.Mask) bool {
	return (accepted & x.extent.GetMembers(diskset.MaxDiskCount)).Count() >= x.requiredCount
}

// tryPutConfirmed stores and confirms the extent if data is a whole small body. After false, the
// extent may be written again under the same ID.
func (w *stripeWriter) tryPutConfirmed(ctx context.Context, data stripeData, source *bodySource) bool {
	isWholeBody := source.atEnd && source.readSize == int64(data.size)
	if w.confirmEarly == nil || w.isWide || !isWholeBody || data.size > maxPutSize {
		return false
	}
	c := w.client
	e := w.extent
	e.Size = int64(data.size)
	exchange := &putExchange{extent: e, shard: disk.NewShard{ID: e.ID, Parent: w.parent}, requiredCount: extent.CountRequiredShards(c.geometry, e)}
	for shardIndex, shard := range c.codecs.Get(e).EncodeInPlace(data.bytes, data.size, e.DataShards) {
		stored := extent.CopyToStoredForm(e.ID, shardIndex, 0, shard)
		defer buffer.Put(stored)
		exchange.stored[e.FindPosition(shardIndex, c.geometry.DiskCount)] = stored
	}
	err := w.confirmEarly(ctx, func(context.Context) error {
		// A wait here, with the credits of some disks, could deadlock. The stripe writer waits for each disk separately.
		for position := range (e.GetMembers(c.geometry.DiskCount) & w.active).Positions() {
			permit, err := c.getWindow(w.set, position).TryAcquire(ctx, e.StoredShardSize())
			if err != nil {
				return err
			}
			defer permit.Release()
		}
		// As in Confirm, a write quorum reveals every superseded incarnation.
		plan := quorum.Plan{
			Class: transport.Small, Method: rpc.PutShard, Timeout: putTimeout, Owner: fair.GetOwner(ctx),
			Initial: c.geometry.DiskCount, Minimum: c.geometry.WriteQuorum(),
		}
		return new(quorum.Round).Run(c.sets.Get(w.set), plan, exchange).Err
	})
	if err != nil {
		return false
	}
	w.extent = e
	w.isConfirmed = true
	return true
}
