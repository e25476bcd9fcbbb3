package catchup

import "sync/atomic"

// Progress describes the catch-up of a disk. The counts start with its incarnation.
type Progress struct {
	StartedBlank bool // the incarnation began or continued a rebuild
	Comparing    bool // is comparing all keys with its peers

	RepairedCount, RepairedBytes uint64
	// ComparedCount counts the keys of comparisons, but not of sweeps.
	ComparedCount uint64
	Backlog       Backlog
}

// counters is the part of a Follower that other goroutines read.
type counters struct {
	isComparing, startedBlank atomic.Bool
	comparedCount             atomic.Uint64
	// goal holds the values that Copier.repairedCount and comparedCount are expected to reach.
	goal atomic.Pointer[Backlog]
}

// GetProgress returns the current Progress. It may be called during Run.
func (f *Follower) GetProgress() Progress {
	return Progress{
		StartedBlank: f.counters.startedBlank.Load(), Comparing: f.counters.isComparing.Load(),
		RepairedCount: f.copier.repairedCount.Load(), RepairedBytes: f.copier.repairedBytes.Load(),
		ComparedCount: f.counters.comparedCount.Load(), Backlog: f.getBacklog(),
	}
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
