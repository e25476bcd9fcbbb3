package outbox

import (
	"maps"
	"time"
)

// Backlog describes the events that wait for one target in one lane. Its Target is empty for the writes whose outcome is still unknown.
type Backlog struct {
	Target     string
	EventCount uint64
	// Age is that of the oldest event.
	Age time.Duration
	// Failure is the error of the last attempt, or nil.
	Failure error
}

// ListBacklogs returns the backlogs in the lanes that this server owns. It performs no I/O.
func (o *Outbox) ListBacklogs() (backlogs []Backlog) {
	for _, l := range o.copyLanes() {
		if l == nil {
			continue
		}
		now := o.options.Records.GetSetTime(o.locateHead(l.index).Set)
		for target, c := range l.copyConsumers() {
			latest := c.getAttempt()
			backlog := Backlog{Target: target, EventCount: l.getQueue(target).countBacklog(), Failure: latest.failure}
			if !latest.eventTime.IsZero() {
				backlog.Age = max(now.Sub(latest.eventTime), 0)
			}
			if backlog.EventCount > 0 {
				backlogs = append(backlogs, backlog)
			}
		}
	}
	return backlogs
}

func (l *lane) copyConsumers() map[string]*consumer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.consumers)
}

// Stats holds counts since the start of the process.
type Stats struct {
	DeliveredCount, FailedRequestCount, CommitCount uint64
	// DiscardedCount counts the events for targets that do not exist.
	DiscardedCount uint64
}

// Stats returns the current counters.
func (o *Outbox) Stats() Stats {
	return Stats{
		DeliveredCount: o.deliveredCount.Load(), FailedRequestCount: o.failedRequestCount.Load(),
		CommitCount: o.commitCount.Load(), DiscardedCount: o.discardedCount.Load(),
	}
}
