package report

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/health"
)

// FormatAddedTarget shows the value for a bucket's rules.
func FormatAddedTarget(target admin.Target) string { return target.ARN + "\n" }

// FormatTargets shows one row per target.
func FormatTargets(targets []admin.Target) string {
	var d document
	answers := map[bool]string{true: "yes", false: "no"}
	d.addRow("ARN", "URL", "TOKEN", "OWN CA", "BATCH SIZE", "CREATED")
	for _, target := range targets {
		d.addRow(target.ARN, target.URL, answers[target.HasToken], answers[target.HasCACertificate], strconv.Itoa(target.BatchSize), formatTime(target.Created))
	}
	return d.String()
}

// FormatRemovedTarget confirms a removal.
func FormatRemovedTarget(target admin.TargetName) string {
	return fmt.Sprintf("Removed target %s. Its backlog and the events of any rule that still names it are discarded.\n", target.Name)
}

func (d *document) addEventBacklogs(backlogs []health.EventBacklog) {
	if len(backlogs) > 0 {
		d.startSection("EVENTS", "WAITING", "OLDEST", "LAST ERROR")
	}
	for _, backlog := range backlogs {
		d.addRow(backlog.DescribeTarget(), strconv.FormatUint(backlog.EventCount, 10), backlog.Age.Round(time.Second).String(), cmp.Or(backlog.Failure, "-"))
	}
}
