package replica

import "sync/atomic"

type counters struct {
	isComparing                                              atomic.Bool
	repairedCount, repairedBytes, estimatedTotal, batchCount atomic.Uint64
}

// Status describes this server's disk of one set. The counts start with its incarnation.
type Status struct {
	Attached   bool
	Joined     bool // accepts writes
	Voting     bool
	Rebuilding bool // started empty and does not vote yet
	Comparing  bool // is comparing all keys with its peers

	RepairedCount, RepairedBytes uint64
	EstimatedTotal               uint64 // records in the set
	// UnrepairedKeys may have a missing or corrupt local shard, and are queued for repair.
	UnrepairedKeys []string
	// FailedKeys are those whose possibly committed version was repeatedly undecodable.
	FailedKeys []string
}

// Status returns the state of this server's disk of set.
func (s *Service) Status(set int) Status {
	r := s.findReplica(set)
	if r == nil {
		return Status{Attached: s.Store(set) != nil}
	}
	return Status{
		Attached: true, Joined: r.table.Load() != nil, Voting: r.isVoting.Load(),
		Rebuilding: r.isBlank.Load(), Comparing: r.counters.isComparing.Load(),
		RepairedCount: r.counters.repairedCount.Load(), RepairedBytes: r.counters.repairedBytes.Load(),
		EstimatedTotal: max(r.counters.estimatedTotal.Load(), r.store.Stats().RecordCount),
		// An unmarked version that has failed only once is usually a write in flight.
		UnrepairedKeys: r.retries.listKeys(func(entry retry) bool { return !entry.isUnmarked || entry.failureCount > 1 }),
		FailedKeys: r.retries.listKeys(func(entry retry) bool {
			return entry.failureCount > 1 && (!entry.isUnmarked || entry.mayBeCommitted)
		}),
	}
}
