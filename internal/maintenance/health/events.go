package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// maxEventAge is longer than a restart of a webhook, and than the wait for the outcome of a failed gateway's write.
const maxEventAge = time.Minute

// EventBacklog describes the events that wait for one target.
type EventBacklog struct {
	// Target is empty for the writes whose outcome is still unknown.
	Target     string `json:"target"`
	EventCount uint64 `json:"events"`
	// Age is that of the oldest event.
	Age time.Duration `json:"age_ns"`
	// Failure is the error of a last attempt to deliver.
	Failure string `json:"failure,omitempty"`
}

// DescribeTarget returns the subject of b for an operator.
func (b EventBacklog) DescribeTarget() string {
	if b.Target == "" {
		return "unconfirmed writes"
	}
	return "target " + b.Target
}

// MergeEventBacklogs returns one backlog for each target of parts, in the order of their names. It reorders parts.
func MergeEventBacklogs(parts []EventBacklog) (merged []EventBacklog) {
	slices.SortFunc(parts, func(a, b EventBacklog) int { return cmp.Or(cmp.Compare(a.Target, b.Target), cmp.Compare(b.Age, a.Age)) })
	for _, part := range parts {
		if last := len(merged) - 1; last >= 0 && merged[last].Target == part.Target {
			merged[last].EventCount += part.EventCount
			merged[last].Failure = cmp.Or(merged[last].Failure, part.Failure)
		} else {
			merged = append(merged, part)
		}
	}
	return merged
}

// ListEventBacklogs returns the sums over all servers.
func (c *ClusterStatus) ListEventBacklogs() []EventBacklog {
	var parts []EventBacklog
	for _, server := range c.Servers {
		parts = append(parts, server.EventBacklogs...)
	}
	return MergeEventBacklogs(parts)
}

func (d diagnosis) examineEventBacklogs(backlogs []EventBacklog) {
	for _, backlog := range backlogs {
		if backlog.Age >= maxEventAge {
			d.add(ProblemEventsDelayed, backlog.DescribeTarget(), fmt.Sprintf("%d events wait, the oldest for %v: %s",
				backlog.EventCount, backlog.Age.Round(time.Second), cmp.Or(backlog.Failure, "their delivery is in progress")))
		}
	}
}
