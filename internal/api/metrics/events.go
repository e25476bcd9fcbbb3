package metrics

import (
	"skerry/internal/maintenance/health"
	"skerry/internal/object/outbox"
)

func collectEvents(e emitter, stats outbox.Stats, backlogs []health.EventBacklog) {
	var total health.EventBacklog
	for _, backlog := range backlogs {
		total.EventCount, total.Age = total.EventCount+backlog.EventCount, max(total.Age, backlog.Age)
	}
	e.emitGauge("skerry_event_backlog_events", float64(total.EventCount), "Events that wait for this server to deliver them.")
	e.emitGauge("skerry_event_backlog_age_seconds", total.Age.Seconds(), "Age of the oldest of those events.")
	e.emitCounter("skerry_event_commits_total", stats.CommitCount, "Group commits of events.")
	e.emitCounter("skerry_event_delivered_total", stats.DeliveredCount, "Events that a webhook has accepted.")
	e.emitCounter("skerry_event_discarded_total", stats.DiscardedCount, "Events for targets that were removed.")
	e.emitCounter("skerry_event_failed_attempts_total", stats.FailedRequestCount, "Attempts to deliver events that failed and will be repeated.")
}
