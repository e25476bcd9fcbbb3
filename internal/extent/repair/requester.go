package repair

import (
	"context"
	"slices"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/rpc"
)

// decodeResult holds the requester's ranges of one batch.
type decodeResult struct {
	// Each of ranges has its Stored, or else an element of errs.
	ranges  []message.RepairRange
	errs    []error
	report  message.SourceReport
	buffers [][]byte // the memory of each Stored
}

// newDecodeResult returns a result in which all ranges have err, which may be nil.
func newDecodeResult(ranges []message.RepairRange, err error) decodeResult {
	return decodeResult{ranges: slices.Clone(ranges), errs: slices.Repeat([]error{err}, len(ranges))}
}

func (d decodeResult) releaseBuffers() {
	for _, data := range d.buffers {
		buffer.Put(data)
	}
}

// measureRanges returns the bytes of one disk in ranges, and the most sources that any of them needs.
func measureRanges(ranges []message.RepairRange) (size int64, sourceCount int) {
	for _, r := range ranges {
		size += int64(r.Length)
		sourceCount = max(sourceCount, r.Extent.DataShards)
	}
	return size, sourceCount
}

// obtainRanges has another server decode ranges of the local disk's shards. If there is no such server, or
// it fails for any range, this one decodes them. A decoder can thus delay a repair, but never fail it.
func (r *Reconstructor) obtainRanges(ctx context.Context, set *quorum.Set, ranges []message.RepairRange, isShared bool) decodeResult {
	if len(ranges) == 0 {
		return decodeResult{}
	}
	b := r.getBalancer(set)
	size, sourceCount := measureRanges(ranges)
	finishRequest, err := b.window.Acquire(ctx, func(int) int { return int(size) })
	if err != nil {
		return newDecodeResult(ranges, err)
	}
	defer finishRequest()
	batch := message.RepairBatch{Requester: set.Position, IsShared: isShared, SourceOrder: b.orderSources(sourceCount), Ranges: ranges}
	defer time.AfterFunc(message.QuorumTimeout/2, func() { b.hasSlowRequest.Store(true) }).Stop()
	result, isComplete := r.tryRemoteDecoder(ctx, b, batch)
	if !isComplete {
		result.releaseBuffers()
		result = r.decodeBatch(ctx, set, batch)
	}
	b.recordReport(result.report)
	return result
}

func (r *Reconstructor) tryRemoteDecoder(ctx context.Context, b *balancer, batch message.RepairBatch) (result decodeResult, isComplete bool) {
	decoder, found := b.selectDecoder()
	if !found {
		return result, false
	}
	reply, err := r.callDecoder(ctx, b.set.Index, decoder, batch)
	if err != nil {
		return result, false
	}
	result = newDecodeResult(batch.Ranges, nil)
	result.buffers = [][]byte{reply}
	result.report, err = message.ReadDecodeReply(reply, result.ranges)
	isInvalid := func(decoded message.RepairRange) bool { return !isRangeValid(decoded, b.set) }
	return result, err == nil && !slices.ContainsFunc(result.ranges, isInvalid)
}

// callDecoder gives up as soon as the decoder's server stalls, and otherwise waits as long as a decoder waits for its sources.
func (r *Reconstructor) callDecoder(ctx context.Context, set, decoder int, batch message.RepairBatch) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, message.QuorumTimeout)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, message.PollInterval) {
			if !r.caller.IsResponsive(set, decoder) {
				cancel()
			}
		}
	}()
	return r.caller.CallDisk(ctx, set, decoder, transport.Heal, rpc.DecodeShards, batch.AppendTo(r.caller.NewRequest(set)))
}

// isRangeValid verifies a range that another server has decoded for this server's disk of set. The
// checksums cover the extent, the shard index and the offset, so a range for another disk fails too.
func isRangeValid(r message.RepairRange, set *quorum.Set) bool {
	if !r.Extent.HasShardAt(set.Position) || len(r.Stored) != extent.ComputeStoredSize(r.Length) {
		return false
	}
	shardIndex := r.Extent.FindShardIndex(set.Position, set.DiskCount)
	offset := r.Offset
	for block := range slices.Chunk(r.Stored, extent.StoredBlockSize) {
		if !extent.IsBlockValid(r.Extent.ID, shardIndex, offset, block) {
			return false
		}
		offset += extent.BlockSize
	}
	return true
}
