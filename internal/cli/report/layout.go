package report

import (
	"fmt"
	"strconv"
	"strings"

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
	case layout.RemainingSlots > 0:
		return fmt.Sprintf("%s and about %s left to move, at %s objects/s and %s/s, ETA %s",
			formatQuantity(layout.RemainingSlots, "slot"), formatQuantity(layout.RemainingObjects, "object"),
			formatCount(layout.ObjectsPerSecond), formatBytes(layout.BytesPerSecond), formatETA(layout.ETA))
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
}
