package message

import (
	"math"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/diskset"
)

// MaxRepairSize bounds the shard bytes of one RepairBatch. Its decoder holds DataShards times as many.
const MaxRepairSize = 16 << 20

// RepairItem names a shard to rebuild.
type RepairItem struct {
	Extent extent.Extent
	// Parent is the name of the record under which the extent was written.
	Parent []byte
	// CompletesObject is set on one shard of each record, so that repaired objects can be counted in any order.
	CompletesObject bool
}

// RepairRange is a range of whole blocks of a shard to rebuild.
type RepairRange struct {
	RepairItem
	Offset, Length int
	// Stored is the range of one disk's shard with its checksums. It is empty until that is decoded.
	Stored []byte
}

// EndsShard reports whether r includes the last byte of its shard.
func (r RepairRange) EndsShard() bool { return r.Offset+r.Length == r.Extent.ShardSize() }

// RepairBatch is the body of the requests rpc.DecodeShards, rpc.OfferShards and rpc.DeliverShards.
type RepairBatch struct {
	// Requester is the position of the disk whose repair the batch belongs to.
	Requester int
	// IsShared makes the decoder offer the batch to the other disks that are being rebuilt.
	IsShared bool
	// SourceOrder lists the positions by their preference as sources.
	SourceOrder []int
	Ranges      []RepairRange
}

// AppendTo appends the encoding of batch.
func (batch RepairBatch) AppendTo(b []byte) []byte {
	b = wire.AppendInt(b, batch.Requester)
	b = wire.AppendBool(b, batch.IsShared)
	for _, position := range batch.SourceOrder {
		b = wire.AppendInt(b, position)
	}
	codec := extent.NewListCodec()
	b = wire.AppendInt(b, len(batch.Ranges))
	for _, r := range batch.Ranges {
		b = codec.AppendExtent(b, r.Extent)
		b = wire.AppendBytes(b, r.Parent)
		b = wire.AppendBool(b, r.CompletesObject)
		b = wire.AppendInt(b, r.Offset)
		b = wire.AppendInt(b, r.Length)
		b = wire.AppendBytes(b, r.Stored)
	}
	return b
}

// ReadRepairBatch decodes a batch of a set with diskCount disks. The result aliases the input.
func ReadRepairBatch(d *wire.Decoder, diskCount int) (RepairBatch, error) {
	batch := RepairBatch{Requester: d.Int(diskCount - 1), IsShared: d.Bool(), SourceOrder: make([]int, diskCount)}
	var listed diskset.Mask
	for index := range batch.SourceOrder {
		batch.SourceOrder[index] = d.Int(diskCount - 1)
		listed |= diskset.MaskOf(batch.SourceOrder[index])
	}
	if listed.Count() != diskCount {
		return RepairBatch{}, wire.ErrMalformed
	}
	codec := extent.NewListCodec()
	remainingSize := MaxRepairSize
	for range d.Int(d.Len() / extent.MinEncodedSize) {
		r := RepairRange{RepairItem: RepairItem{Extent: ReadExtent(d, codec, diskCount), Parent: d.Bytes(), CompletesObject: d.Bool()}}
		r.Offset = d.Int(r.Extent.ShardSize())
		r.Length = d.Int(min(r.Extent.ShardSize()-r.Offset, remainingSize))
		r.Stored = d.Bytes()
		hasWholeBlocks := r.Offset%extent.BlockSize == 0 && (r.Length%extent.BlockSize == 0 || r.EndsShard())
		if d.Err() != nil || r.Length == 0 || !hasWholeBlocks || !r.Extent.HasShardAt(batch.Requester) {
			return RepairBatch{}, wire.ErrMalformed
		}
		remainingSize -= r.Length
		batch.Ranges = append(batch.Ranges, r)
	}
	return batch, d.Err()
}

// SourceReport describes the reads from which a batch was decoded.
type SourceReport struct {
	// Latencies is 0 for each position that was not read.
	Latencies [diskset.MaxDiskCount]time.Duration
	// Incomplete holds the disks that lacked a shard.
	Incomplete diskset.Mask
}

// AppendDecodeReply appends the reply to rpc.DecodeShards. A range that could not be decoded has no bytes.
func AppendDecodeReply(b []byte, ranges []RepairRange, report SourceReport) []byte {
	for _, r := range ranges {
		b = wire.AppendBytes(b, r.Stored)
	}
	for _, latency := range report.Latencies {
		b = wire.AppendInt(b, int(latency))
	}
	return report.Incomplete.Append(b)
}

// ReadDecodeReply sets each Stored of ranges, which aliases reply.
func ReadDecodeReply(reply []byte, ranges []RepairRange) (report SourceReport, err error) {
	d := wire.NewDecoder(reply)
	for index := range ranges {
		ranges[index].Stored = d.Bytes()
	}
	for position := range report.Latencies {
		report.Latencies[position] = time.Duration(d.Int(math.MaxInt))
	}
	report.Incomplete = diskset.ReadMask(d)
	return report, d.Err()
}
