package extent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// Every request starts with the set's prefix. A reply to rpc.BatchShards or rpc.PutShard starts with
// the disk's epochs. The other replies end with an errcode.Code, so that the data before
// it starts at the beginning of a pooled buffer.

var errStalled = errors.New("disk did not answer in time")

func classifyError(err error) errcode.Code { return errcode.Classify(err, errcode.DiskFailed) }

func describeDiskError(position int, err error) error {
	return fmt.Errorf("position=%d: %w", position, err)
}

func (s *Service) newRequest(set int) []byte {
	return s.sets.Get(set).AppendPrefix(make([]byte, 0, 64))
}

func (s *Service) newExtentRequest(set int, e Extent) []byte {
	codec := listCodec{hasCodings: true}
	return codec.appendExtent(s.newRequest(set), e)
}

// readRequestExtent fails d unless the extent is valid in this cluster.
func (s *Service) readRequestExtent(d *wire.Decoder, codec *listCodec) Extent {
	e := codec.readExtent(d)
	if !e.fitsGeometry(s.geometry.DiskCount) {
		d.Fail()
	}
	return e
}

// callDisk returns the reply without its status, in a buffer that may be recycled.
func (s *Service) callDisk(
	ctx context.Context, set, position int, class transport.Class, method transport.Method, parts ...[]byte,
) ([]byte, error) {
	reply, err := s.transport.Call(ctx, s.findServer(set, position), class, method, parts...)
	if err != nil {
		return nil, err
	}
	if len(reply) == 0 {
		return nil, wire.ErrMalformed
	}
	if err := errcode.Code(reply[len(reply)-1]).Err(); err != nil {
		return nil, err
	}
	return reply[:len(reply)-1], nil
}

func readExtentID(d *wire.Decoder) (id disk.ExtentID) {
	copy(id[:], d.Fixed(len(id)))
	return id
}

// writeHeader precedes the stored blocks of an rpc.WriteShard request.
type writeHeader struct {
	disk.NewShard
	// maxStoredSize bounds the whole shard. The disk reserves that much contiguous space.
	maxStoredSize int
	storedOffset  int
	// commit marks the last write. It is sent after all others are acknowledged.
	commit bool
}

func (h writeHeader) isWholeShard() bool { return h.commit && h.storedOffset == 0 }

// appendTo ends with the length prefix of the storedSize bytes that follow.
func (h writeHeader) appendTo(b []byte, storedSize int) []byte {
	b = wire.AppendBytes(append(b, h.ID[:]...), h.Owner)
	b = wire.AppendInt(b, h.PartNumber)
	b = wire.AppendInt(b, h.maxStoredSize)
	b = wire.AppendInt(b, h.storedOffset)
	b = wire.AppendBool(b, h.commit)
	return wire.AppendInt(b, storedSize)
}

func readWriteHeader(d *wire.Decoder) writeHeader {
	return writeHeader{
		NewShard:      disk.NewShard{ID: readExtentID(d), Owner: d.Bytes(), PartNumber: d.Int(math.MaxInt32)},
		maxStoredSize: d.Int(computeStoredSize(MaxSize)),
		storedOffset:  d.Int(computeStoredSize(MaxSize)),
		commit:        d.Bool(),
	}
}

// action is what an rpc.BatchShards request does to each of its shards.
type action uint8

const (
	actionStat action = iota
	actionFence
	actionUnfence
	actionRemoveFenced
	actionAbort   // drops an uncommitted shard
	actionDiscard // drops a shard in any state
	actionCount
)

// maxBatchSize bounds the index lookups of one request. Its changes share one log commit.
const maxBatchSize = 1024

func appendBatch(b []byte, a action, ids []disk.ExtentID) []byte {
	b = wire.AppendInt(wire.AppendInt(b, int(a)), len(ids))
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return b
}

func readBatch(d *wire.Decoder) (action, []disk.ExtentID) {
	a, ids := action(d.Int(int(actionCount-1))), make([]disk.ExtentID, d.Int(maxBatchSize))
	for index := range ids {
		ids[index] = readExtentID(d)
	}
	return a, ids
}

// shardReport is the state of a shard after a batch's action.
type shardReport struct {
	status     errcode.Code
	fenced     bool
	storedSize int64
}

func (r shardReport) appendTo(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendBool(append(b, byte(r.status)), r.fenced), uint64(r.storedSize))
}

func readShardReport(d *wire.Decoder) shardReport {
	report := shardReport{status: errcode.Code(d.Byte()), fenced: d.Bool(), storedSize: int64(d.Uvarint())}
	if d.Err() != nil {
		return shardReport{status: errcode.Malformed}
	}
	return report
}

// gatherBatch applies a to at most maxBatchSize shards on every disk of set.
func (s *Service) gatherBatch(
	ctx context.Context, set int, a action, ids []disk.ExtentID, isSufficient func(*quorum.Replies) bool,
) (*quorum.Replies, error) {
	return s.sets.Get(set).Gather(ctx, s.planBatch(set, a, ids, isSufficient))
}

func (s *Service) planBatch(set int, a action, ids []disk.ExtentID, isSufficient func(*quorum.Replies) bool) quorum.GatherPlan {
	request := appendBatch(nil, a, ids)
	return quorum.GatherPlan{
		Class:        transport.Small,
		Method:       rpc.BatchShards,
		Targets:      s.sets.Get(set).AllPositions(),
		BuildRequest: func(int) []byte { return request },
		IsSufficient: isSufficient,
	}
}

func (s *Service) hasWriteQuorum(replies *quorum.Replies) bool {
	return replies.Accepted.Count() >= s.geometry.WriteQuorum()
}

// matchReports returns, for each of the first count shards of a batch, the disks
// whose report matches.
func matchReports(replies *quorum.Replies, count int, matches func(index int, report shardReport) bool) []quorum.Mask {
	masks := make([]quorum.Mask, count)
	for position := range replies.Accepted.Positions() {
		d := wire.NewDecoder(replies.Bodies[position])
		for index := range masks {
			if matches(index, readShardReport(d)) {
				masks[index] |= quorum.MaskOf(position)
			}
		}
	}
	return masks
}

// notifyDisks applies a without waiting. The messages may be lost.
func (s *Service) notifyDisks(set int, targets quorum.Mask, a action, ids []disk.ExtentID) {
	for batch := range slices.Chunk(ids, maxBatchSize) {
		request := appendBatch(s.newRequest(set), a, batch)
		for position := range targets.Positions() {
			s.transport.Notify(s.findServer(set, position), transport.Bulk, rpc.BatchShards, request)
		}
	}
}

func listIDs(extents []Extent) []disk.ExtentID {
	ids := make([]disk.ExtentID, len(extents))
	for index, e := range extents {
		ids[index] = e.ID
	}
	return ids
}
