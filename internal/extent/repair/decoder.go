package repair

import (
	"context"
	"slices"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
)

const (
	// offerTimeout bounds the delay that a stalling server adds to a batch.
	offerTimeout = 250 * time.Millisecond
	// rangeOverheadBytes exceeds the encoding of a range without its parent and its data, and that of a message's other fields.
	rangeOverheadBytes = 256
)

// ServeDecode answers rpc.DecodeShards, in a buffer from buffer.Get.
func (r *Reconstructor) ServeDecode(ctx context.Context, set *quorum.Set, batch message.RepairBatch) []byte {
	r.decodedBatches.Add(1)
	result := r.decodeBatch(ctx, set, batch)
	defer result.releaseBuffers()
	return message.AppendDecodeReply(allocateMessage(result.ranges), result.ranges, result.report)
}

// allocateMessage returns an empty buffer from buffer.Get with room for ranges.
func allocateMessage(ranges []message.RepairRange) []byte {
	size := rangeOverheadBytes
	for _, r := range ranges {
		size += len(r.Stored) + len(r.Parent) + rangeOverheadBytes
	}
	return buffer.Get(size)[:0]
}

// decodeBatch reads the sources of batch once. It returns the requester's ranges, and delivers those of the other recipients.
func (r *Reconstructor) decodeBatch(ctx context.Context, set *quorum.Set, batch message.RepairBatch) decodeResult {
	size, sourceCount := measureRanges(batch.Ranges)
	sourceBytes := size * int64(sourceCount)
	if err := r.sourceMemory.Acquire(ctx, sourceBytes); err != nil {
		return newDecodeResult(batch.Ranges, err)
	}
	defer r.sourceMemory.Release(sourceBytes)

	g := r.fetcher.NewRepairGatherer(set.Index, batch.SourceOrder)
	defer g.ReleaseBuffers()
	var otherRecipients diskset.Mask
	for index, accepting := range r.offerBatch(ctx, set, batch) {
		g.Spans = append(g.Spans, newSpan(batch.Ranges[index], accepting|diskset.MaskOf(batch.Requester), set.DiskCount))
		otherRecipients |= accepting
	}
	if err := g.Run(ctx); err != nil {
		return newDecodeResult(batch.Ranges, err)
	}
	for position := range otherRecipients.Positions() {
		r.deliverRanges(set, position, batch, collectRanges(batch.Ranges, g.Spans, position, set.DiskCount))
	}
	result := collectRanges(batch.Ranges, g.Spans, batch.Requester, set.DiskCount)
	result.report = g.ReportSources()
	result.report.Incomplete |= otherRecipients
	return result
}

// newSpan returns the span that decodes r for each of recipients.
func newSpan(r message.RepairRange, recipients diskset.Mask, diskCount int) *fetch.Span {
	span := &fetch.Span{Extent: r.Extent}
	for position := range recipients.Positions() {
		span.Ranges = append(span.Ranges, extent.ShardRange{Index: r.Extent.FindShardIndex(position, diskCount), Offset: r.Offset, Length: r.Length})
	}
	return span
}

// collectRanges adds the checksums to what spans have decoded for the disk at position.
func collectRanges(ranges []message.RepairRange, spans []*fetch.Span, position, diskCount int) decodeResult {
	result := newDecodeResult(ranges, nil)
	for index, span := range spans {
		result.errs[index] = span.Err
		for rangeIndex, decoded := range span.Ranges {
			if span.Err == nil && span.Extent.FindPosition(decoded.Index, diskCount) == position {
				stored := extent.CopyToStoredForm(span.Extent.ID, decoded.Index, decoded.Offset, span.Data[rangeIndex])
				result.ranges[index].Stored = stored
				result.buffers = append(result.buffers, stored)
			}
		}
	}
	return result
}

// offerBatch returns, for each range, the disks other than the requester that accept their shard of it.
func (r *Reconstructor) offerBatch(ctx context.Context, set *quorum.Set, batch message.RepairBatch) []diskset.Mask {
	accepting := make([]diskset.Mask, len(batch.Ranges))
	if !batch.IsShared {
		return accepting
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	request := batch.AppendTo(r.caller.NewRequest(set.Index))
	candidates := (findResponsivePeers(set) | diskset.MaskOf(set.Position)) &^ diskset.MaskOf(batch.Requester)
	var replies [diskset.MaxDiskCount][]byte
	worker.RunConcurrently(slices.Collect(candidates.Positions()), set.DiskCount, func(_, position int) {
		// A disk that does not answer repairs its shards itself.
		replies[position], _ = r.caller.CallDisk(ctx, set.Index, position, transport.Small, rpc.OfferShards, request)
	})
	for position := range candidates.Positions() {
		d := wire.NewDecoder(replies[position])
		for index, offered := range batch.Ranges {
			if d.Bool() && offered.Extent.HasShardAt(position) {
				accepting[index] |= diskset.MaskOf(position)
			}
		}
	}
	return accepting
}

// deliverRanges does not wait, so that a slow recipient never delays the requester. The message may be lost.
func (r *Reconstructor) deliverRanges(set *quorum.Set, position int, batch message.RepairBatch, result decodeResult) {
	defer result.releaseBuffers()
	batch.Ranges = slices.DeleteFunc(result.ranges, func(decoded message.RepairRange) bool { return len(decoded.Stored) == 0 })
	request := batch.AppendTo(set.AppendPrefix(allocateMessage(batch.Ranges)))
	defer buffer.Put(request)
	set.Transport.Notify(set.Servers[position], transport.Heal, rpc.DeliverShards, request)
}
