package report

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
)

// DescribeRackLoad states whether sets with this highest load survive the loss of a rack.
func DescribeRackLoad(load topology.RackLoad, parityCount int) string {
	if load.DiskCount <= parityCount {
		return fmt.Sprintf("A rack holds at most %s of a set, so the loss of any one rack is survived.", formatQuantity(load.DiskCount, "disk"))
	}
	return fmt.Sprintf("Warning: the loss of rack %s is not survived. It holds %d disks of set %d, which can lose %d, and no placement has fewer; use more racks.",
		load.Rack, load.DiskCount, load.Set, parityCount)
}

func describeRacks(racks health.RackStatus) string {
	switch {
	case racks.SurvivesLoss:
		return fmt.Sprintf("survives the loss of any one of %d", racks.RackCount)
	case len(racks.CriticalRacks) > 0:
		return "does not survive the loss of " + strings.Join(racks.CriticalRacks, " or ")
	default:
		return "unknown whether a loss is survived: no label on " + formatQuantity(racks.UnlabeledCount, "server")
	}
}

// DescribeResizing summarizes the progress of adding or removing servers in one line.
func DescribeResizing(layout health.LayoutStatus) string {
	switch {
	case layout.Settled:
		return "no data has to move"
	case layout.Cause != "" && len(layout.Moves) == 0:
		return formatQuantity(layout.RemainingSlots, "slot") + " cannot move yet: " + layout.Cause
	case layout.RemainingSlots > 0:
		backlog := formatQuantity(layout.RemainingSlots, "slot")
		if layout.RemainingObjects > 0 {
			backlog += " and about " + formatQuantity(layout.RemainingObjects, "object")
		}
		if layout.Progress != nil {
			backlog = formatPercent(min(*layout.Progress, maxUnfinishedProgress)) + " copied, " + backlog
		}
		return fmt.Sprintf("%s left to move, at %s objects/s and %s/s, ETA %s",
			backlog, formatCount(layout.ObjectsPerSecond), formatBytes(layout.BytesPerSecond), formatETA(layout.ETA))
	case len(layout.JoiningServers) > 0:
		return "waiting until all disks of " + abbreviateServers(layout.JoiningServers) + " are in service"
	default:
		return "all data is copied; deleting it from its previous sets"
	}
}

func abbreviateServers(names []string) string {
	const maxListedCount = 4
	if len(names) <= maxListedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%d servers (%s, %s, ... %s)", len(names), names[0], names[1], names[len(names)-1])
}

func (d *document) addMoves(moves []health.MoveStatus) {
	if len(moves) > 0 {
		d.startSection("MOVE", "FROM SET", "TO SET", "SLOTS", "PHASE", "OBJECTS", "COPIED", "CAUSE OF DELAY")
	}
	for _, move := range moves {
		d.addRow(strconv.FormatUint(move.Number, 10), strconv.Itoa(move.Source), strconv.Itoa(move.Destination), formatCount(move.SlotCount),
			move.Phase, formatCount(move.CopiedObjects), formatBytes(move.CopiedBytes), move.Cause)
	}
	d.addSkippedObjects(moves)
}

func (d *document) addSkippedObjects(moves []health.MoveStatus) {
	if slices.ContainsFunc(moves, func(move health.MoveStatus) bool { return move.SkippedCount > 0 }) {
		d.startSection("SKIPPED (RETRIED)", "FROM SET", "REASON")
	}
	for _, move := range moves {
		for _, object := range move.Skipped {
			d.addRow(object.Bucket+"/"+object.Key, strconv.Itoa(move.Source), object.Reason)
		}
		if unlistedCount := move.SkippedCount - len(move.Skipped); unlistedCount > 0 {
			d.addRow("and "+formatCount(unlistedCount)+" more", strconv.Itoa(move.Source), "")
		}
	}
}

// FormatAdditionPlan describes the effect of `skerry cluster add`.
func FormatAdditionPlan(plan admin.ResizePlan) string {
	text := fmt.Sprintf("This adds %s with %s, for a total of %d.\n"+
		"Data is spread by capacity. If the new disks are as large as the present ones, about %s of raw data moves.",
		abbreviateServers(plan.Servers), formatQuantity(len(plan.Sets), "set"), plan.SetCount, formatBytes(plan.MovedBytes))
	if plan.HighestRackLoad.DiskCount > 0 {
		text += "\n" + DescribeRackLoad(plan.HighestRackLoad, plan.ParityCount)
	}
	return text
}

// FormatRemovalPlan describes the effect of `skerry cluster remove`.
func FormatRemovalPlan(plan admin.ResizePlan) string {
	return fmt.Sprintf("This removes %s with %s, and moves %s of raw data to the remaining %s. It cannot be undone.",
		abbreviateServers(plan.Servers), formatQuantity(len(plan.Sets), "set"), formatBytes(plan.MovedBytes), formatQuantity(plan.SetCount, "set"))
}

// FormatResizeProgress adds the reasons for a delay to DescribeResizing.
func FormatResizeProgress(status *health.ClusterStatus) string {
	if status.ReportedBy == "" {
		return "Waiting: no server answers\n"
	}
	var d document
	d.addLine("Resizing: %s", DescribeResizing(status.Layout))
	if status.State == health.Degraded || status.State == health.Unavailable {
		d.addLine("  the cluster is %s; see `skerry status`", status.State)
	}
	for _, move := range status.Layout.Moves {
		if move.Cause != "" {
			d.addLine("  set %d to set %d: %s", move.Source, move.Destination, move.Cause)
		}
	}
	if retiring := status.Layout.RetiringServers; len(retiring) > 0 {
		d.addLine("  keep %s running", abbreviateServers(retiring))
	}
	d.addSkippedObjects(status.Layout.Moves)
	return d.String()
}

// FormatSettledLayout ends `skerry cluster wait`.
func FormatSettledLayout(layout health.LayoutStatus) string {
	if len(layout.RetiredServers) == 0 {
		return "No data has to move.\n"
	}
	return "No data has to move. Removed, and safe to switch off: " + strings.Join(layout.RetiredServers, " ") + "\n"
}
