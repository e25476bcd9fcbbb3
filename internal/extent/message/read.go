package message

import (
	"errors"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

// An rpc.ReadShard request lists ranges of shards. Its reply has the verified bytes of the ranges that
// succeeded, then an errcode.Code for each range, and then whether the disk is rotating.

// MaxReadSize bounds the bytes of one request. In a degraded read, one disk can be a source for several ranges of each stripe.
const MaxReadSize = 64 << 20

// RangeRead is the read of one range of one shard, and its result.
type RangeRead struct {
	extent.ShardRange
	Extent extent.Extent
	Data   []byte
	Err    error
}

// AppendReadRequest appends the body of an rpc.ReadShard request.
func AppendReadRequest(b []byte, reads []*RangeRead) []byte {
	codec := extent.NewListCodec()
	b = wire.AppendInt(b, len(reads))
	for _, read := range reads {
		b = codec.AppendExtent(b, read.Extent)
		b = wire.AppendInt(wire.AppendInt(b, read.Offset), read.Length)
	}
	return b
}

// DecodeReadRequest decodes a request to the disk at position. It refuses a range outside that disk's shard.
func DecodeReadRequest(d *wire.Decoder, position, diskCount int) ([]RangeRead, error) {
	codec := extent.NewListCodec()
	reads := make([]RangeRead, d.Int(d.Len()/extent.MinEncodedSize))
	remainingSize := MaxReadSize
	for index := range reads {
		e := ReadExtent(d, codec, diskCount)
		r := extent.ShardRange{Index: e.FindShardIndex(position, diskCount), Offset: d.Int(e.ShardSize())}
		r.Length = d.Int(min(e.ShardSize()-r.Offset, remainingSize))
		if d.Err() != nil || r.Length == 0 || !e.HasShardAt(position) {
			return nil, wire.ErrMalformed
		}
		remainingSize -= r.Length
		reads[index] = RangeRead{ShardRange: r, Extent: e}
	}
	return reads, d.Err()
}

// DecodeReadReply sets the data, which aliases reply, or the error of each read.
func DecodeReadReply(reply []byte, reads []*RangeRead) (isRotating bool, err error) {
	d := wire.NewDecoder(reply)
	data := wire.NewDecoder(d.Fixed(len(reply) - len(reads) - 1))
	for _, read := range reads {
		read.Err = errcode.Code(d.Byte()).Err()
		if read.Err == nil {
			read.Data = data.Fixed(read.Length)
		}
	}
	if data.Len() > 0 {
		data.Fail()
	}
	return d.Bool(), errors.Join(d.Err(), data.Err())
}

// ReadExtentID decodes the 16 bytes of an ID.
func ReadExtentID(d *wire.Decoder) (id disk.ExtentID) {
	copy(id[:], d.Fixed(len(id)))
	return id
}

// ReadExtent fails d unless the extent is valid in a set of diskCount disks.
func ReadExtent(d *wire.Decoder, codec *extent.ListCodec, diskCount int) extent.Extent {
	e := codec.ReadExtent(d)
	if !e.FitsGeometry(diskCount) {
		d.Fail()
	}
	return e
}
