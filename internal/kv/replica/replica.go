package replica

import (
	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/purge"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/voter"
)

// replica holds the parts of one incarnation of a disk.
type replica struct {
	voter    *voter.Voter
	source   *catchup.Source
	copier   *catchup.Copier
	follower *catchup.Follower
	purger   *purge.Purger
	queue    *repairqueue.Queue // outlives the incarnation
}

func (g *Registry) openReplica(set *quorum.Set, a *attachment) (*replica, error) {
	store, queue := a.store, a.queue
	missed := catchup.NewMissedWrites(set, store, g.options.CatchUpLimits)
	v, err := voter.Open(voter.Options{
		Set: set, Store: store, Queue: queue, Writes: missed,
		Layout: g.sets.Layout, Locks: g.options.Locks, Codec: g.codec, Workers: &g.workers, VotingWakeup: a.votingWakeup,
		GetStoredEpoch: g.options.GetStoredEpoch, WaitForStoredEpoch: g.options.WaitForStoredEpoch,
	})
	if err != nil {
		return nil, err
	}
	r := &replica{voter: v, queue: queue}
	r.source = catchup.NewSource(v, missed, g.sets.Layout, &g.workers)
	r.copier = catchup.NewCopier(v, queue, g.codec, g.options.Pacer, g.options.CatchUpLimits)
	r.purger = purge.NewPurger(v, g.sets.Layout, r.copier)
	r.follower = catchup.NewFollower(r.copier, r.source, r.purger, &g.workers, g.options.Logger.With("set", set.Index))
	return r, nil
}
