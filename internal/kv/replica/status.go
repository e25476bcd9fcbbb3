package replica

import (
	"sync/atomic"

	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/repairqueue"
)

type counters struct {
	isComparing, startedBlank                               atomic.Bool
	repairedCount, repairedBytes, comparedCount, batchCount atomic.Uint64
	// goal holds the values that repairedCount and comparedCount are expected to reach.
	goal atomic.Pointer[Backlog]
}

// Status describes this server's disk of one set. The counts start with its incarnation.
type Status struct {
	Incarnation  quorum.Incarnation
	Attached     bool
	Joined       bool // accepts writes
	Voting       bool
	Rebuilding   bool // started empty and does not vote yet
	StartedBlank bool // was Rebuilding at the start of Incarnation
	Comparing    bool // is comparing all keys with its peers

	RepairedCount, RepairedBytes uint64
	// ComparedCount counts the keys of comparisons, but not of sweeps.
	ComparedCount uint64
	Backlog       Backlog
	// QueuedCount counts the keys that may have a missing or corrupt local shard, and wait for a repair.
	QueuedCount int
}

// Status returns the state of this server's disk of set.
func (s *Service) Status(set int) Status {
	r := s.findReplica(set)
	if r == nil {
		return Status{Attached: s.Store(set) != nil}
	}
	return Status{
		Attached: true, Joined: r.table.Load() != nil, Voting: r.isVoting.Load(),
		Incarnation: r.incarnation, StartedBlank: r.counters.startedBlank.Load(),
		Rebuilding: r.isBlank.Load(), Comparing: r.counters.isComparing.Load(),
		RepairedCount: r.counters.repairedCount.Load(), RepairedBytes: r.counters.repairedBytes.Load(),
		ComparedCount: r.counters.comparedCount.Load(), Backlog: r.counters.getBacklog(),
		QueuedCount: r.queue.CountPending(repairqueue.Record),
	}
}
