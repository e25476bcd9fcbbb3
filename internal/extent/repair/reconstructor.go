// Package repair rebuilds a local disk's extent shards from the other disks of its set. Package
// maintenance/repair decides which shards need that, and when.
//
// A shard is decoded from DataShards others. If its own server did that, a server with 12 replaced
// disks would need 12 times 11 times the rate of one rebuild on its link. The requester therefore has
// each batch decoded by another server of the set, the decoder, and receives only the result. From the
// same reads, the decoder also delivers their shards to the other disks that are being rebuilt.
// See journal/repair-at-sources.md.
package repair

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/growing"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
)

// maxSourceBytes bounds the source buffers of the batches that one server decodes.
const maxSourceBytes = 512 << 20

// Item names a local shard to rebuild. Its Parent is copied from another disk if it is nil.
type Item = message.RepairItem

// Reconstructor rebuilds shards on the disks of one server, and decodes those of others. It is safe for concurrent use.
type Reconstructor struct {
	caller       *message.Caller
	sets         *quorum.Sets
	fetcher      *fetch.Fetcher
	sourceMemory *semaphore.Weighted

	// These are indexed by set.
	balancers growing.Array[atomic.Pointer[balancer]]
	receivers growing.Array[atomic.Pointer[receiver]]

	repairedShards, repairedBytes, decodedBatches atomic.Uint64
}

// New returns a Reconstructor that reads its sources with fetcher.
func New(peers *transport.Transport, sets *quorum.Sets, fetcher *fetch.Fetcher) *Reconstructor {
	return &Reconstructor{
		caller: message.NewCaller(peers, sets), sets: sets, fetcher: fetcher, sourceMemory: semaphore.NewWeighted(maxSourceBytes),
	}
}

// RepairShard is RepairShards for one extent, without pacing.
func (r *Reconstructor) RepairShard(ctx context.Context, target localshard.Disk, e extent.Extent) error {
	return r.RepairShards(ctx, target, []Item{{Extent: e}}, Options{})[0]
}

// findResponsivePeers returns the other disks of set whose servers answer.
func findResponsivePeers(set *quorum.Set) diskset.Mask {
	return set.ResponsivePositions() &^ diskset.MaskOf(set.Position)
}

func (r *Reconstructor) countRepaired(target localshard.Disk, e extent.Extent) {
	r.repairedShards.Add(1)
	r.repairedBytes.Add(uint64(target.GetShardSize(e)))
}

// Stats holds a Reconstructor's counters since its start.
type Stats struct {
	RepairedShardCount uint64
	RepairedBytes      uint64
	// DecodedBatchCount counts the batches that this server has begun to decode for others.
	DecodedBatchCount uint64
}

// Stats returns the current counters.
func (r *Reconstructor) Stats() Stats {
	return Stats{RepairedShardCount: r.repairedShards.Load(), RepairedBytes: r.repairedBytes.Load(), DecodedBatchCount: r.decodedBatches.Load()}
}
