package replica

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
)

const (
	// markWaitTime exceeds the time for which a holder delays a mark.
	markWaitTime     = 1100 * time.Millisecond
	markPollInterval = 5 * time.Millisecond
)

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
	// LaggingPositions are the peers that may lack writes that this disk holds.
	LaggingPositions uint16

	RepairedCount, RepairedBytes uint64
	EstimatedTotal               uint64 // records in the set
	// UnrepairedKeys may have a missing or corrupt local shard, and are queued for repair.
	UnrepairedKeys []string
	// FailedKeys are those whose possibly committed version was repeatedly undecodable.
	FailedKeys []string
}

// AwaitMarks returns once LaggingPositions accounts for every write that this server's
// disks stored before the call. Only a write's mark says which peers missed it.
func (s *Service) AwaitMarks(ctx context.Context) {
	deadline := time.Now().Add(markWaitTime)
	replicas, positions := make([]*replica, len(s.sets)), make([]uint64, len(s.sets))
	for set := range replicas {
		if replicas[set] = s.findReplica(set); replicas[set] != nil {
			positions[set] = replicas[set].missed.getPendingEnd()
		}
	}
	for set, r := range replicas {
		for r != nil && ctx.Err() == nil && r.missed.isAwaited(positions[set], deadline) {
			clock.Sleep(ctx, markPollInterval)
		}
	}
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
		LaggingPositions: uint16(r.missed.findLaggingPeers()),
		RepairedCount:    r.counters.repairedCount.Load(), RepairedBytes: r.counters.repairedBytes.Load(),
		EstimatedTotal: max(r.counters.estimatedTotal.Load(), r.store.Stats().RecordCount),
		// An unmarked version that has failed only once is usually a write in flight.
		UnrepairedKeys: r.retries.listKeys(func(entry retry) bool { return !entry.isUnmarked || entry.failureCount > 1 }),
		FailedKeys: r.retries.listKeys(func(entry retry) bool {
			return entry.failureCount > 1 && (!entry.isUnmarked || entry.mayBeCommitted)
		}),
	}
}
