package replica

import (
	"context"
	"sync"

	"skerry/internal/format/diskset"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/repairqueue"
)

// Status describes this server's disk of one set. The counts start with its incarnation.
type Status struct {
	Incarnation diskset.Incarnation
	Attached    bool
	Joined      bool // accepts writes
	Voting      bool
	Rebuilding  bool // started empty and does not vote yet
	catchup.Progress
	// QueuedCount counts the keys that may have a missing or corrupt local shard, and wait for a repair.
	QueuedCount int
}

// Status returns the state of this server's disk of set.
func (g *Registry) Status(set int) Status {
	r := g.findReplica(set)
	if r == nil {
		return Status{Attached: g.Store(set) != nil}
	}
	return Status{
		Attached: true, Joined: r.voter.HasJoined(), Voting: r.voter.IsVoting(),
		Incarnation: r.voter.GetEpochs().Incarnation, Rebuilding: r.voter.IsBlank(), Progress: r.follower.GetProgress(),
		QueuedCount: r.queue.CountPending(repairqueue.Record),
	}
}

// ListDiskReports returns the reports of the disks of set, or nil if this server's disk is offline.
func (g *Registry) ListDiskReports(set int) catchup.DiskReports {
	if r := g.findReplica(set); r != nil {
		return r.source.ListReports()
	}
	return nil
}

// FindLaggingPeers returns, by set, the peers that may lack a write that this server's
// disk stored before the call. It does not wait for a silent peer.
func (g *Registry) FindLaggingPeers(ctx context.Context) []diskset.Mask {
	lagging := make([]diskset.Mask, len(g.sets.ListAll()))
	var searches sync.WaitGroup
	for set := range lagging {
		if r := g.findReplica(set); r != nil {
			searches.Go(func() { lagging[set] = r.source.FindLaggingPeers(ctx) })
		}
	}
	searches.Wait()
	return lagging
}
