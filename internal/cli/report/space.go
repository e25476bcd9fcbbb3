package report

import (
	"fmt"
	"strconv"

	"skerry/internal/maintenance/erase"
	"skerry/internal/maintenance/health"
)

func (d *document) addSpace(space health.SpaceSummary) {
	text := formatBytes(space.StoredBytes)
	if space.StoredBytes > 0 {
		text += fmt.Sprintf(" at %.2f raw bytes per byte", space.RawBytesPerByte)
	}
	if space.DeadLogBytes > 0 {
		text += fmt.Sprintf(", %s dead in the logs", formatBytes(space.DeadLogBytes))
	}
	d.addRow("Stored:", text)
	if packs := space.Packs; packs.PackCount > 0 || packs.PendingBytes > 0 {
		d.addRow("Packs:", fmt.Sprintf("%s in %s (%s), %s to be packed, %s dead", formatBytes(packs.PackedBytes),
			formatQuantity(uint64(packs.PackCount), "pack"), formatPercent(float64(packs.PackedBytes)/float64(max(1, packs.PackedBytes+packs.PendingBytes))),
			formatBytes(packs.PendingBytes), formatBytes(packs.DeadBytes)))
	}
}

// FormatErasureProgress describes the running phase of `skerry heal compact` in one line.
func FormatErasureProgress(progress erase.PhaseProgress) string {
	var activity, amount string
	switch progress.Phase {
	case erase.PhaseRecords:
		activity, amount = "Checking records", formatCount(uint64(progress.DoneCount))
	case erase.PhasePacks:
		activity, amount = "Compacting packs", formatQuantity(uint64(progress.DoneCount), "pack")
	case erase.PhaseExtents:
		activity, amount = "Collecting extents", formatQuantity(uint64(progress.DoneCount), "shard")
	case erase.PhaseLogs:
		activity, amount = "Compacting logs", formatBytes(progress.DoneCount)
	}
	if progress.TotalCount > 0 {
		amount += " (" + formatPercent(min(1, float64(progress.DoneCount)/float64(progress.TotalCount))) + ")"
	}
	return fmt.Sprintf("%s: %s, %d of %s finished\n", activity, amount, progress.FinishedCount, formatQuantity(progress.DiskCount, "disk"))
}

// FormatErasure names the disks on which deleted content may remain.
func FormatErasure(result erase.Result) string {
	var d document
	d.addLine("Erased the deleted content on %d of %s.", result.ErasedCount, formatQuantity(result.ErasedCount+len(result.Skipped), "disk"))
	if result.WasResizing {
		d.addLine("Data is moving between sets, and its previous set keeps a copy until the move ends.")
	}
	if len(result.Skipped) > 0 {
		d.startSection("NOT ERASED", "DISK", "SET", "CAUSE")
	}
	for _, disk := range result.Skipped {
		d.addRow(disk.Server, disk.Path, strconv.Itoa(disk.Set), disk.Cause)
	}
	return d.String()
}
