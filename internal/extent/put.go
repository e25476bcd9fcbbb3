package extent

import (
	"context"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

const (
	// maxPutSize is the largest body whose messages cost more than its bytes.
	maxPutSize = 512 << 10
	// putTimeout is when a put yields to the stripe writer, which can re-encode around stalled disks.
	putTimeout = time.Second
)

// putExchange stores a whole small extent in one round, whose replies also confirm it: each shows a
// durable shard and its disk's incarnation, and no fence can precede the creation of a shard.
type putExchange struct {
	extent        Extent
	shard         disk.NewShard
	requiredCount int
	stored        [quorum.MaxDiskCount][]byte // by position; empty for a placeholder
}

func (x *putExchange) AppendRequest(b []byte, position, _ int) (head, tail []byte) {
	header := writeHeader{NewShard: x.shard, commit: true}
	return header.appendTo(b, len(x.stored[position])), x.stored[position]
}

func (x *putExchange) ReadReply(int, *wire.Decoder) {}

func (x *putExchange) IsComplete(accepted quorum.Mask) bool {
	return (accepted & x.extent.getMembers(quorum.MaxDiskCount)).Count() >= x.requiredCount
}

// tryPutConfirmed stores and confirms the extent if data is a whole small body. After false, the
// extent may be written again under the same ID.
func (w *stripeWriter) tryPutConfirmed(ctx context.Context, data stripeData, source *bodySource) bool {
	isWholeBody := source.atEnd && source.readSize == int64(data.size)
	if w.confirmEarly == nil || w.isPart || !isWholeBody || data.size > maxPutSize {
		return false
	}
	s := w.service
	e := w.extent
	e.Size = int64(data.size)
	exchange := &putExchange{extent: e, shard: disk.NewShard{ID: e.ID, Owner: w.owner}, requiredCount: countRequiredShards(s.geometry, e)}
	for shardIndex, shard := range s.getCodec(e).EncodeInPlace(data.bytes, data.size, e.DataShards) {
		stored := copyToStoredForm(e.ID, shardIndex, 0, shard)
		defer buffer.Put(stored)
		exchange.stored[e.findPosition(shardIndex, s.geometry.DiskCount)] = stored
	}
	err := w.confirmEarly(ctx, func(context.Context) error {
		// As in Confirm, a write quorum reveals every superseded incarnation.
		plan := quorum.Plan{
			Class: transport.Small, Method: rpc.PutShard, Timeout: putTimeout,
			Initial: s.geometry.DiskCount, Minimum: s.geometry.WriteQuorum(),
		}
		return new(quorum.Round).Run(s.sets.Get(w.set), plan, exchange).Err
	})
	if err != nil {
		return false
	}
	w.extent = e
	w.isConfirmed = true
	return true
}

// tryServePlaceholder answers a put of a placeholder on the transport's read loop. Most disks of a
// narrow extent get one, and a goroutine would cost more than the entry.
func (s *Service) tryServePlaceholder(request *transport.Request) bool {
	body := wire.NewDecoder(request.Payload.Bytes)
	set, viewDigest, err := quorum.ReadPrefix(body, s.sets)
	header := readWriteHeader(body)
	if err != nil || len(body.Bytes()) > 0 || body.Err() != nil {
		return false
	}
	store, err := s.findStore(set.Index)
	epochs := set.View.LocalEpochs()
	if err != nil || store.PutPlaceholder(header.ID, header.Owner) != nil {
		return false
	}
	request.Reply(set.AppendReplyPrefix(nil, viewDigest, epochs, errcode.OK))
	return true
}

func servePut(request diskRequest) []byte {
	epochs := request.set.View.LocalEpochs()
	shard := disk.WholeShard{NewShard: readWriteHeader(request.body).NewShard, Data: request.body.Bytes()}
	err := request.body.Err()
	if err == nil {
		err = request.store.PutExtents(disk.Bulk, shard)
	}
	return request.set.AppendReplyPrefix(nil, request.viewDigest, epochs, classifyError(err))
}
