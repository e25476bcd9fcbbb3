package extent

import (
	"context"
	"errors"
	"fmt"
	"io"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

// A rpc.ReadShard request lists ranges of shards. Its reply has the verified bytes of the ranges that
// succeeded, then an errcode.Code for each range, and then whether the disk is rotating.

// maxReadSize bounds the bytes of one request. In a degraded read, one disk can be a source for
// every range of a window.
const maxReadSize = 2 * maxWindowSize

func appendReadRequest(b []byte, reads []*shardRead) []byte {
	codec := listCodec{hasCodings: true}
	b = wire.AppendInt(b, len(reads))
	for _, read := range reads {
		b = codec.appendExtent(b, *read.extent)
		b = wire.AppendInt(wire.AppendInt(b, read.offset), read.length)
	}
	return b
}

// decodeReadReply sets the data, which aliases reply, or the error of each read.
func decodeReadReply(reply []byte, reads []*shardRead) (isRotating bool, err error) {
	d := wire.NewDecoder(reply)
	data := wire.NewDecoder(d.Fixed(len(reply) - len(reads) - 1))
	for _, read := range reads {
		read.err = errcode.Code(d.Byte()).Err()
		if read.err == nil {
			read.data = data.Fixed(read.length)
		}
	}
	if data.Len() > 0 {
		data.Fail()
	}
	return d.Bool(), errors.Join(d.Err(), data.Err())
}

// localRead is a range of a shard on this server.
type localRead struct {
	shardRange
	extent Extent
	err    error
}

func (s *Service) decodeReadRequest(request diskRequest) ([]localRead, error) {
	d := request.body
	codec := listCodec{hasCodings: true}
	reads := make([]localRead, d.Int(d.Len()/minEncodedSize))
	remainingSize := maxReadSize
	for index := range reads {
		e := s.readRequestExtent(d, &codec)
		r := shardRange{index: s.findLocalShardIndex(request.set.Index, e), offset: d.Int(e.ShardSize())}
		r.length = d.Int(min(e.ShardSize()-r.offset, remainingSize))
		if d.Err() != nil || r.length == 0 || !e.HasShardAt(request.set.Position) {
			return nil, wire.ErrMalformed
		}
		remainingSize -= r.length
		reads[index] = localRead{shardRange: r, extent: e}
	}
	return reads, d.Err()
}

func (s *Service) serveRead(request diskRequest) ([]byte, error) {
	reads, err := s.decodeReadRequest(request)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	priority := disk.Client
	switch request.Class {
	case transport.Heal:
		priority = disk.Heal
	case transport.Bulk:
		priority = disk.Bulk
		bulkReads := s.getLocalDisk(request.set.Index).bulkReads
		if err := bulkReads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer bulkReads.Release(1)
	}
	reply := readLocalRanges(ctx, request.store, reads, priority)
	for _, read := range reads {
		s.reportDamage(request, read.extent, read.err)
		reply = appendStatus(reply, read.err)
	}
	return wire.AppendBool(reply, request.store.IsRotating()), nil
}

// readLocalRanges sets the error of each read, and returns the verified bytes of those that
// succeeded. The result comes from buffer.Get, and has checksumSize spare bytes for each read.
func readLocalRanges(ctx context.Context, store *disk.Store, reads []localRead, priority disk.Priority) []byte {
	totalSize := 0
	for _, read := range reads {
		_, storedSize := read.extent.locateStoredBlocks(read.shardRange)
		totalSize += storedSize
	}
	unassigned := buffer.Get(totalSize)
	output := unassigned[:0]
	storedReads := make([]disk.ExtentRead, len(reads))
	for index, read := range reads {
		storedOffset, storedSize := read.extent.locateStoredBlocks(read.shardRange)
		storedReads[index] = disk.ExtentRead{ID: read.extent.ID, Offset: int64(storedOffset), Buffer: unassigned[:storedSize]}
		unassigned = unassigned[storedSize:]
	}
	store.ReadExtents(ctx, storedReads, priority)
	for index, stored := range storedReads {
		read := &reads[index]
		switch {
		case errors.Is(stored.Err, io.EOF):
			read.err = fmt.Errorf("shard is truncated before storedOffset=%d: %w", int(stored.Offset)+len(stored.Buffer), disk.ErrCorrupt)
		case stored.Err != nil:
			read.err = stored.Err
			continue
		default:
			output, read.err = appendVerifiedRange(output, stored.ID, read.shardRange, stored.Buffer)
		}
		if read.err != nil {
			store.CountCorruption()
		}
	}
	return output
}
