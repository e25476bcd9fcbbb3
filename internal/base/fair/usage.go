package fair

import (
	"cmp"
	"slices"
	"time"
)

// usageWindow is the period of an owner's counters. A report covers the current period and the previous one.
const usageWindow = 5 * time.Second

// usage holds the counters of one owner in one usageWindow.
type usage struct {
	cost, startedCount, refusedCount int64
	waitTime                         time.Duration // of the started work
}

// Usage describes one owner's use of a resource in the last 5 to 10 seconds.
type Usage struct {
	Owner Owner
	// The rates are per second.
	CostRate, StartRate, RefusalRate float64
	// MeanWait is the mean time in the queue of the work that started.
	MeanWait time.Duration
	// QueuedCount is the number of entries now.
	QueuedCount int
}

// ListUsage returns the usage of each recent owner, by descending CostRate.
func (q *Queue[Value]) ListUsage(now time.Time) []Usage {
	q.advanceWindow(now)
	seconds := (usageWindow + now.Sub(q.windowStart)).Seconds()
	var usages []Usage
	for owner, state := range q.owners {
		startedCount := state.previous.startedCount + state.current.startedCount
		usages = append(usages, Usage{
			Owner:       owner,
			CostRate:    float64(max(state.previous.cost+state.current.cost, 0)) / seconds,
			StartRate:   float64(startedCount) / seconds,
			RefusalRate: float64(state.previous.refusedCount+state.current.refusedCount) / seconds,
			MeanWait:    (state.previous.waitTime + state.current.waitTime) / time.Duration(max(startedCount, 1)),
			QueuedCount: state.entries.Len(),
		})
	}
	slices.SortFunc(usages, func(a, b Usage) int {
		return cmp.Or(cmp.Compare(b.CostRate, a.CostRate), cmp.Compare(a.Owner, b.Owner))
	})
	return usages
}

// advanceWindow also forgets idle owners, which bounds the memory of the queue.
func (q *Queue[Value]) advanceWindow(now time.Time) {
	age := now.Sub(q.windowStart)
	if age < usageWindow {
		return
	}
	isConsecutive := age < 2*usageWindow
	if isConsecutive {
		q.windowStart = q.windowStart.Add(usageWindow)
	} else {
		q.windowStart = now
	}
	for owner, state := range q.owners {
		state.previous = usage{}
		if isConsecutive {
			state.previous = state.current
		}
		state.current = usage{}
		if state.previous == (usage{}) && !state.isActive() {
			delete(q.owners, owner)
		}
	}
}

func (s *ownerState) isActive() bool { return s.entries.Len() > 0 || s.heldWeight > 0 }
