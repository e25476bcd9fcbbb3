package report

import (
	"fmt"

	"skerry/internal/api/admin"
)

// FormatUpgradeStatus shows each server's versions and the next step of an upgrade.
func FormatUpgradeStatus(status admin.UpgradeStatus) string {
	var d document
	d.addRow("SERVER", "FORMAT", "NEWEST FORMAT", "NEWEST PROTOCOL", "RELEASE")
	for _, server := range status.Servers {
		d.addRow(server.Server, fmt.Sprint(server.FormatVersion), fmt.Sprint(server.NewestFormatVersion),
			fmt.Sprint(server.NewestProtocol), server.Release)
	}
	d.addFailures(status.Failures)
	d.startSection(describeUpgradeStep(status))
	return d.String()
}

func describeUpgradeStep(status admin.UpgradeStatus) string {
	obstacle := status.CheckFinalizable()
	switch {
	case status.IsInterrupted:
		return "Finalizing was interrupted. Do not roll back; run `skerry upgrade finalize` again."
	case obstacle != nil && len(status.Failures) == 0:
		return fmt.Sprintf("The cluster has format version %d. To finalize, %v.", status.FormatVersion, obstacle)
	case status.FormatVersion == status.TargetVersion:
		return fmt.Sprintf("The cluster is finalized at format version %d.", status.FormatVersion)
	default:
		return fmt.Sprintf("The cluster has format version %d, and can be rolled back. "+
			"With all servers running, `skerry upgrade finalize` raises it to %d.", status.FormatVersion, status.TargetVersion)
	}
}
