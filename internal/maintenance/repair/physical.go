package repair

import (
	"context"
	"sync"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/disk"
)

const (
	// A pass in physical order lists all shards of a peer. That pays once the backlog
	// is 1/physicalPassDivisor of them, and a few batches.
	physicalPassDivisor  = 64
	minPhysicalPassBytes = 4 * pace.MaxBatchBytes

	shardPageSize = 256
	// lookupsPerRecord is the number of listed shards that are paced like one copied record.
	lookupsPerRecord = 8
	// listTimeout doubles with each abandoned peer, in case all are slow.
	listTimeout = 5 * time.Second
	// prefetchedPageCount covers several seconds of repairs. The requests that prepare a page wait
	// behind the batches on the peers.
	prefetchedPageCount = 4
)

// physicalPass repairs shards in the order in which they lie on one peer.
//
// The parts of concurrent uploads alternate on the disks, so in the order of their records each
// shard costs a seek on every source. All disks received them in about the same order, so in any
// peer's order a batch costs about one. The pass is only an optimization: the repair in record
// order follows, and reports whatever fails here. Its position is therefore not stored.
type physicalPass struct {
	*Repairer
	peer        int
	cursor      string
	failedPeers diskset.Mask
	isDone      bool
	extentMaps  *extentMapCache
}

func newPhysicalPass(r *Repairer) *physicalPass {
	return &physicalPass{Repairer: r, peer: r.Set.Position, extentMaps: newExtentMapCache(r.Disk)}
}

// run returns at the end of the pass, or when ctx ends.
func (p *physicalPass) run(ctx context.Context) {
	deliveries := &deliveryTracker{Repairer: p.Repairer}
	stopDeliveries := p.Reconstructor.AcceptDeliveries(p.Shards(), deliveries)
	defer stopDeliveries()
	pages := make(chan []*missingShard, prefetchedPageCount)
	var lister sync.WaitGroup
	defer lister.Wait()
	lister.Go(func() {
		defer close(pages)
		for !p.isDone && ctx.Err() == nil {
			// The pass in record order reports the failures.
			shards, _ := p.inspectListedShards(ctx, p.extentMaps, p.listAbsentShards(ctx))
			pages <- shards
		}
	})
	p.repairShards(ctx, func(yield func(*missingShard) bool) {
		for page := range pages {
			for _, shard := range page {
				if deliveries.waitUntilDue(ctx, shard) {
					yield(shard) // repairShards consumes the whole sequence.
				}
			}
		}
	}, true)
}

// selectPeer keeps the peer if it is usable, and otherwise restarts with the next usable one.
func (p *physicalPass) selectPeer() (found bool) {
	usable := p.Set.AllPositions() &^ (p.failedPeers | p.FindLostDisks() | diskset.MaskOf(p.Set.Position))
	if p.cursor == "" {
		usable &= p.Set.ResponsivePositions()
	}
	for usable != 0 && !usable.Has(p.peer) {
		p.peer = (p.peer + 1) % p.Set.DiskCount
		p.cursor = ""
	}
	return usable != 0
}

// listAbsentShards returns the shards of the peer's next page that this disk lacks.
func (p *physicalPass) listAbsentShards(ctx context.Context) (absent []disk.ExtentInfo) {
	if !p.selectPeer() {
		p.isDone = true
		return nil
	}
	listContext, cancel := context.WithTimeout(ctx, listTimeout<<p.failedPeers.Count())
	defer cancel()
	infos, next, err := p.Reconstructor.ListShards(listContext, p.Set.Index, p.peer, p.cursor, shardPageSize)
	if err != nil {
		p.Logger.Debug("rebuild continues in another peer's order", "position", p.peer, "cause", err)
		p.failedPeers |= diskset.MaskOf(p.peer)
		return nil
	}
	p.cursor = next
	p.isDone = next == ""
	p.admitRecords(ctx, len(infos)/lookupsPerRecord)
	for _, info := range infos {
		if _, err := p.Store.StatExtent(info.ID); err != nil {
			absent = append(absent, info)
		}
	}
	return absent
}
