package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/fair"
)

// ListUsage returns each recent owner's usage over all classes, by descending CostRate.
// The unit of cost is a nanosecond of disk time.
func (s *Scheduler) ListUsage() []fair.Usage {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totals := map[fair.Owner]fair.Usage{}
	for class := range ClassCount {
		for _, usage := range s.classes[class].queue.ListUsage(now) {
			totals[usage.Owner] = addUsages(usage, totals[usage.Owner])
		}
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b fair.Usage) int {
		return cmp.Or(cmp.Compare(b.CostRate, a.CostRate), cmp.Compare(a.Owner, b.Owner))
	})
}

// GetDiskTime returns the disk time of all calls of task that have returned. It is 0 for an access key.
func (s *Scheduler) GetDiskTime(task fair.Owner) time.Duration {
	if task >= fair.TaskCount {
		return 0
	}
	return time.Duration(s.taskDiskTimes[task].Load())
}

func addUsages(sum, other fair.Usage) fair.Usage {
	sum.CostRate += other.CostRate
	sum.StartRate += other.StartRate
	sum.RefusalRate += other.RefusalRate
	sum.QueuedCount += other.QueuedCount
	if other.StartRate > 0 {
		sum.MeanWait += time.Duration(float64(other.MeanWait-sum.MeanWait) * other.StartRate / sum.StartRate)
	}
	return sum
}
