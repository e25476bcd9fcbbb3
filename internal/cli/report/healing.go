package report

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/sweep"
)

const (
	progressBarWidth = 20
	// maxUnfinishedProgress is not rounded up to 100%.
	maxUnfinishedProgress = 0.99
)

func describeHealing(status *health.ClusterStatus) string {
	healing := status.Healing
	if healing.DiskCount == 0 && status.State == health.Healing {
		return "confirming that no disk lacks a write"
	} else if healing.DiskCount == 0 {
		return "idle"
	}
	backlog := fmt.Sprintf("%s and %s left", formatQuantity(healing.RemainingObjects, "object"), formatBytes(healing.RemainingBytes))
	if healing.UnknownCount == healing.DiskCount {
		backlog = "remaining work unknown"
	} else if healing.UnknownCount > 0 {
		backlog = "at least " + backlog
	}
	text := fmt.Sprintf("%s, %s, ETA %s", formatQuantity(healing.DiskCount, "disk"), backlog, formatETA(healing.ETA))
	if healing.UnrepairableCount > 0 {
		text += fmt.Sprintf(", %s unrepairable", formatCount(healing.UnrepairableCount))
	}
	return text
}

func formatETA(eta time.Duration) string {
	if eta == 0 {
		return "unknown"
	}
	return formatSeconds(eta)
}

func describePhase(disk *health.DiskStatus) string {
	switch {
	case disk.Heal.StallCause != "":
		return "stalled"
	case disk.Heal.Phase == heal.PhaseIdle:
		return "behind its peers"
	default:
		return string(disk.Heal.Phase)
	}
}

// formatProgressBar stays below 100%, because it shows only unfinished work.
func formatProgressBar(fraction float64) string {
	fraction = min(fraction, maxUnfinishedProgress)
	filled := int(fraction * progressBarWidth)
	return "[" + strings.Repeat("#", filled) + strings.Repeat(".", progressBarWidth-filled) + "] " + formatPercent(fraction)
}

// FormatHealing shows each healing disk, the sweep and the unrepairable objects.
func FormatHealing(status *health.ClusterStatus) string {
	var d document
	d.addSummary(status)
	if status.ReportedBy != "" {
		d.addThrottle(status)
		d.addSweep(status)
	}
	d.addHealingDisks(status)
	if status.Healing.UnrepairableCount > 0 {
		d.startSection("UNREPAIRABLE (RETRIED)", "SERVER", "DISK", "REASON")
		for disk := range status.AllDisks() {
			for _, object := range disk.Heal.Unrepairable {
				d.addRow(object.Bucket+"/"+object.Key, disk.Server, disk.Path, object.Reason)
			}
		}
	}
	return d.String()
}

func (d *document) addHealingDisks(status *health.ClusterStatus) {
	if status.Healing.DiskCount == 0 {
		return
	}
	d.startSection("SERVER", "DISK", "SET", "PHASE", "PROGRESS", "OBJECTS LEFT", "RATE", "ETA")
	for disk := range status.AllDisks() {
		if disk.State != health.DiskHealing {
			continue
		}
		progress, remainingCount := "unknown", "unknown"
		if disk.Heal.Progress != nil {
			progress = formatProgressBar(*disk.Heal.Progress)
			remainingCount = formatCount(disk.Heal.RemainingObjects)
		}
		rate := fmt.Sprintf("%s/s, %s/s", formatCount(disk.Heal.ObjectsPerSecond), formatBytes(disk.Heal.BytesPerSecond))
		d.addRow(disk.Server, disk.Path, strconv.Itoa(disk.Set), describePhase(disk), progress, remainingCount, rate, formatETA(disk.Heal.ETA))
	}
}

// addThrottle shows the server that is throttled most.
func (d *document) addThrottle(status *health.ClusterStatus) {
	var slowest health.ServerStatus
	for _, server := range status.Servers {
		if server.State != health.ServerUnreachable && (slowest.Name == "" || server.Throttle.DutyCycle < slowest.Throttle.DutyCycle) {
			slowest = server
		}
	}
	d.addRow("Throttle:", fmt.Sprintf("may work %s of the time (limits %s to %s)", formatPercent(slowest.Throttle.DutyCycle),
		formatPercent(slowest.Throttle.MinDutyCycle), formatPercent(slowest.Throttle.MaxDutyCycle)))
}

func (d *document) addSweep(status *health.ClusterStatus) {
	var total sweep.Status
	for disk := range status.AllDisks() {
		total.VerifiedBytes += disk.Heal.Sweep.VerifiedBytes
		total.DamagedShards += disk.Heal.Sweep.DamagedShards
	}
	d.addRow("Sweep:", fmt.Sprintf("%s verified, %s found, %s pending", formatBytes(total.VerifiedBytes),
		formatQuantity(total.DamagedShards, "damaged shard"), formatQuantity(status.Healing.PendingSweeps, "request")))
}

// FormatThrottle confirms new healing limits.
func FormatThrottle(throttle admin.ThrottleReport) string {
	var d document
	d.addLine("Healing may now work %s to %s of the time. A server that restarts returns to its configured limits.",
		formatPercent(throttle.MinDutyCycle), formatPercent(throttle.MaxDutyCycle))
	d.addFailures(throttle.Failures)
	return d.String()
}

// FormatSweep confirms the start of a sweep.
func FormatSweep(sweep admin.SweepReport) string {
	var d document
	d.addLine("Started a sweep on %s. Watch it with `skerry heal --watch`.", formatQuantity(sweep.DiskCount, "disk"))
	d.addFailures(sweep.Failures)
	return d.String()
}
