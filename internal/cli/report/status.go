package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
)

// DescribeTopology summarizes a cluster's size and redundancy in one clause.
func DescribeTopology(layout *topology.Topology) string {
	return fmt.Sprintf("%d servers x %s, %s of %d disks with parity %d", len(layout.Servers),
		formatQuantity(len(layout.Servers[0].Disks), "disk"), formatQuantity(len(layout.Sets), "set"),
		layout.Geometry.DiskCount, layout.Geometry.ParityCount)
}

// FormatStatus shows the summary, the problems, the healing disks, the sets and the servers.
func FormatStatus(status *health.ClusterStatus) string {
	var d document
	d.addSummary(status)
	d.addProblems(status.Problems)
	d.addHealingDisks(status)
	d.addMoves(status.Layout.Moves)
	d.addEventBacklogs(status.ListEventBacklogs())
	d.addSets(status)
	d.addServers(status)
	return d.String()
}

func (d *document) addSummary(status *health.ClusterStatus) {
	if status.ReportedBy == "" {
		d.addRow("State:", fmt.Sprintf("%s (no server answered)", status.State))
		return
	}
	d.addRow("State:", string(status.State))
	d.addRow("Redundancy:", fmt.Sprintf("%s (parity %d of %d)", describeRedundancy(status), status.ParityCount, status.SetSize))
	d.addRow("Racks:", describeRacks(status.Racks))
	d.addRow("Raw capacity:", fmt.Sprintf("%s used, %s free of %s (%s free)", formatBytes(status.UsedBytes),
		formatBytes(status.FreeBytes), formatBytes(status.CapacityBytes), formatPercent(1-status.ComputeFullness())))
	d.addSpace(status.Space)
	d.addRow("Healing:", describeHealing(status))
	if !status.Layout.Settled {
		d.addRow("Resizing:", DescribeResizing(status.Layout))
	}
}

func describeRedundancy(status *health.ClusterStatus) string {
	if count := status.CountProblems()[health.ProblemSetUnavailable]; count > 0 {
		return fmt.Sprintf("requests fail in %d of %s", count, formatQuantity(len(status.Sets), "set"))
	}
	return "the weakest set can take " + formatQuantity(status.FailureTolerance, "more failure")
}

// addSets merges sets in the same condition into one row.
func (d *document) addSets(status *health.ClusterStatus) {
	var conditions []health.SetStatus
	indexes := map[health.SetStatus][]int{}
	for _, set := range status.Sets {
		condition := set
		condition.Index = 0
		if indexes[condition] == nil {
			conditions = append(conditions, condition)
		}
		indexes[condition] = append(indexes[condition], set.Index)
	}
	d.startSection("SETS", "STATE", "VOTING", "COMPLETE", "CAN LOSE")
	for _, set := range conditions {
		d.addRow(formatIndexes(indexes[set]), string(set.State), formatRatio(set.VotingCount, status.SetSize),
			formatRatio(set.CompleteCount, status.SetSize), strconv.Itoa(set.FailureTolerance))
	}
}

func formatRatio(count, total int) string { return fmt.Sprintf("%d/%d", count, total) }

func (d *document) addServers(status *health.ClusterStatus) {
	d.startSection("SERVER", "PEER ADDRESS", "STATE", "DISKS IN SERVICE", "USED", "UPTIME", "VERSION OR CAUSE")
	for _, server := range status.Servers {
		inServiceCount, healingCount, usedBytes := 0, 0, uint64(0)
		for _, disk := range server.Disks {
			usedBytes += disk.UsedBytes
			if disk.State.IsInService() {
				inServiceCount++
			}
			if disk.State == health.DiskHealing {
				healingCount++
			}
		}
		disks := formatRatio(inServiceCount, len(server.Disks))
		if healingCount > 0 {
			disks += fmt.Sprintf(", %d healing", healingCount)
		}
		if server.State == health.ServerUnreachable {
			d.addRow(server.Name, server.Address, string(server.State), "unknown", "-", "-", server.Cause)
			continue
		}
		uptime := formatSeconds(server.Time.Sub(server.Started))
		d.addRow(server.Name, server.Address, string(server.State), disks, formatBytes(usedBytes), uptime, describeRelease(server))
	}
}

func describeRelease(server health.ServerStatus) string {
	if server.FormatVersion < server.NewestFormatVersion {
		return fmt.Sprintf("%s, format %d of %d", server.Version, server.FormatVersion, server.NewestFormatVersion)
	}
	return server.Version
}

func (d *document) addProblems(problems []health.Problem) {
	if len(problems) > 0 {
		d.startSection("PROBLEM", "SUBJECT", "DETAIL")
	}
	for _, problem := range problems {
		d.addRow(strings.ReplaceAll(string(problem.Kind), "_", " "), problem.Subject, problem.Detail)
	}
}

// FormatDisks shows the summary and every disk's counters.
func FormatDisks(status *health.ClusterStatus) string {
	var d document
	d.addSummary(status)
	const diskMeasurementCount = 11
	d.startSection("SERVER", "DISK", "SET", "STATE", "MEDIA", "FULL", "USED", "FREE", "RECORDS",
		"READS", "WRITES", "FSYNCS", "READ TIME", "FSYNC TIME", "CORRUPT")
	for disk := range status.AllDisks() {
		state := string(disk.State)
		if disk.Slow {
			state += ", slow"
		}
		if disk.State.IsInService() && !disk.Encrypted {
			state += ", not encrypted"
		}
		if !disk.State.IsInService() {
			d.addRow(append([]string{disk.Server, disk.Path, strconv.Itoa(disk.Set), state}, slices.Repeat([]string{"-"}, diskMeasurementCount)...)...)
			continue
		}
		d.addRow(disk.Server, disk.Path, strconv.Itoa(disk.Set), state, cmp.Or(string(disk.Media), "-"),
			formatPercent(disk.ComputeFullness()), formatBytes(disk.UsedBytes),
			formatBytes(disk.FreeBytes), formatCount(disk.RecordCount), formatCount(disk.Reads), formatCount(disk.Writes),
			formatCount(disk.Fsyncs), formatDuration(disk.ReadLatency), formatDuration(disk.FsyncLatency),
			formatCount(disk.CorruptCount))
	}
	return d.String()
}

// FormatStopVerdict names the sets that forbid a stop.
func FormatStopVerdict(verdict health.StopVerdict) string {
	var d document
	servers := strings.Join(verdict.Servers, ", ")
	if verdict.Safe {
		d.addLine("It is safe to stop %s. The affected sets could then take %s.",
			servers, formatQuantity(verdict.FailureTolerance, "more failure"))
		return d.String()
	}
	if len(verdict.BlockingSets) == 0 {
		d.addLine("Do not stop %s: too few servers answer, or their layout does not show which sets need %s.",
			servers, strings.Join(verdict.UnknownServers, ", "))
		return d.String()
	}
	d.addLine("Do not stop %s: %s would have fewer than %d complete disks.",
		servers, formatQuantity(len(verdict.BlockingSets), "set"), verdict.WriteQuorum)
	if verdict.Gateway != "" {
		d.addLine("That is the view of %s, which lacks connections; see `skerry peers --links`.", verdict.Gateway)
	}
	d.startSection("SET", "DISKS LEFT", "ALREADY IMPAIRED")
	for _, set := range verdict.BlockingSets {
		var impaired []string
		for _, disk := range set.ImpairedDisks {
			state := string(disk.State)
			if disk.Full {
				state = "full"
			} else if disk.State == health.DiskOnline {
				state = string(health.ServerDraining)
			}
			impaired = append(impaired, fmt.Sprintf("%s (%s)", disk.Server, state))
		}
		d.addRow(strconv.Itoa(set.Index), strconv.Itoa(set.RemainingCount), cmp.Or(strings.Join(impaired, ", "), "-"))
	}
	return d.String()
}

// FormatReplacement confirms the adoption of a disk.
func FormatReplacement(disk health.DiskStatus) string {
	return fmt.Sprintf("%s adopted %s into set %d and is rebuilding it.\nWatch the progress with `skerry heal --watch`.\n",
		disk.Server, disk.Path, disk.Set)
}

// FormatLostDisk confirms that a disk was declared lost.
func FormatLostDisk(lost admin.LostDiskReport) string {
	var d document
	d.addLine("%s of set %d recorded that position %d is lost. Replace it to restore redundancy.",
		formatQuantity(lost.RecordedCount, "disk"), lost.Set, lost.Position)
	d.addFailures(lost.Failures)
	return d.String()
}
