// Package repair decodes a local disk's extent shards from the other disks of its set. Package
// maintenance/repair decides which shards need that, and when.
package repair

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
)

// maxRepairBytes bounds the source buffers of a server's repairs. Busy hard disks take half a
// second for a batch, so the rebuild's floor rate needs about eight batches of 48 MiB.
const maxRepairBytes = 512 << 20

// Reconstructor rebuilds shards on the disks of one server. It is safe for concurrent use.
type Reconstructor struct {
	caller       *message.Caller
	sets         *quorum.Sets
	fetcher      *fetch.Fetcher
	sourceMemory *semaphore.Weighted

	repairedShards, repairedBytes atomic.Uint64
}

// New returns a Reconstructor that reads its sources with fetcher.
func New(peers *transport.Transport, sets *quorum.Sets, fetcher *fetch.Fetcher) *Reconstructor {
	return &Reconstructor{
		caller: message.NewCaller(peers, sets), sets: sets, fetcher: fetcher, sourceMemory: semaphore.NewWeighted(maxRepairBytes),
	}
}

// RepairShard is RepairShards for one extent, without pacing.
func (r *Reconstructor) RepairShard(ctx context.Context, target localshard.Disk, e extent.Extent) error {
	return r.RepairShards(ctx, target, []Item{{Extent: e}}, nil)[0]
}

// Stats holds a Reconstructor's counters since its start.
type Stats struct {
	RepairedShardCount uint64
	RepairedBytes      uint64
}

// Stats returns the current counters.
func (r *Reconstructor) Stats() Stats {
	return Stats{RepairedShardCount: r.repairedShards.Load(), RepairedBytes: r.repairedBytes.Load()}
}
