package catchup

import (
	"sync/atomic"
	"time"

	"skerry/internal/base/stall"
)

// maxCaughtUpAge lets one poll be late.
const maxCaughtUpAge = 5 * pollInterval / 2

// Progress describes the catch-up of a disk. The counts start with its incarnation.
type Progress struct {
	StartedBlank bool // the incarnation began or continued a rebuild
	Comparing    bool // is comparing all keys with its peers
	// IsCaughtUp means that the disk held every committed write at a recent poll. This server has not stalled since, and reaches a quorum.
	IsCaughtUp bool

	RepairedCount, RepairedBytes uint64
	// ComparedCount counts the keys of comparisons, but not of sweeps.
	ComparedCount uint64
	// LookupCount counts the keys that the disk looked up to find out whether it lacks them.
	LookupCount uint64
	Backlog     Backlog
}

// counters is the part of a Follower that other goroutines read.
type counters struct {
	isComparing, startedBlank atomic.Bool
	comparedCount             atomic.Uint64
	// caughtUpAt is 0, or the stall.Monitor time at the start of the latest poll that left nothing to copy.
	caughtUpAt atomic.Int64
	// goal holds the values that Copier.repairedCount and comparedCount are expected to reach.
	goal atomic.Pointer[Backlog]
}

// GetProgress returns the current Progress. It may be called during Run.
func (f *Follower) GetProgress() Progress {
	return Progress{
		StartedBlank: f.counters.startedBlank.Load(), Comparing: f.counters.isComparing.Load(), IsCaughtUp: f.isCaughtUp(),
		RepairedCount: f.copier.repairedCount.Load(), RepairedBytes: f.copier.repairedBytes.Load(),
		ComparedCount: f.counters.comparedCount.Load(), LookupCount: f.copier.lookupCount.Load(), Backlog: f.getBacklog(),
	}
}

func (f *Follower) isCaughtUp() bool {
	stalls, caughtUpAt := f.set.Transport.Clock().Stalls(), time.Duration(f.counters.caughtUpAt.Load())
	reachesQuorum := f.set.ResponsivePositions().Count() >= f.set.WriteQuorum()
	return reachesQuorum && stalls.Now()-caughtUpAt < maxCaughtUpAge && stalls.FindLatestStallEnd(stall.MinDuration) < caughtUpAt
}

// getBacklog subtracts the counters from the goal, so that it is also current in the middle of a step.
func (f *Follower) getBacklog() Backlog {
	goal := f.counters.goal.Load()
	if goal == nil {
		return Backlog{}
	}
	return Backlog{
		IsKnown:      true,
		CopyCount:    subtractOrZero(goal.CopyCount, f.copier.repairedCount.Load()),
		CompareCount: subtractOrZero(goal.CompareCount, f.counters.comparedCount.Load()),
	}
}
