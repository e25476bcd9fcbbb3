package report

import (
	"fmt"
	"math"
	"strings"

	"skerry/internal/api/admin"
)

// The JSON form has all owners and resources.
const (
	maxListedOwners    = 5
	maxListedResources = 3
)

// FormatLoad names the saturated resources, and shows the largest owners of each kind of resource.
func FormatLoad(load admin.LoadReport) string {
	var d document
	summaries := load.Summarize()
	for _, summary := range summaries {
		if len(summary.Saturated) > 0 {
			largest := summary.Owners[0]
			d.addLine("Saturated: %s (%s). %s of the use is by %s.",
				summary.Resource, abbreviateNames(summary.Saturated), formatPercent(largest.Share), formatOwner(largest))
		}
	}
	if d.text.Len() == 0 {
		d.addLine("No resource is saturated.")
	}
	if len(summaries) > 0 {
		d.startSection("RESOURCE", "SATURATED", "OWNER", "SHARE", "STARTED/S", "MEAN WAIT", "QUEUED", "REFUSED/S")
	}
	for _, summary := range summaries {
		for _, owner := range summary.Owners[:min(len(summary.Owners), maxListedOwners)] {
			d.addRow(string(summary.Resource), formatRatio(len(summary.Saturated), summary.UsedCount), formatOwner(owner),
				formatPercent(owner.Share), formatCount(math.Ceil(owner.StartRate)), formatDuration(owner.MeanWait),
				formatCount(owner.QueuedCount), formatCount(math.Ceil(owner.RefusalRate)))
		}
	}
	d.addFailures(load.Failures)
	return d.String()
}

func formatOwner(owner admin.OwnerLoad) string {
	if owner.IsAccessKey {
		return "key " + owner.Name
	}
	return "task " + owner.Name
}

func abbreviateNames(names []string) string {
	if len(names) <= maxListedResources {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedResources], ", "), len(names)-maxListedResources)
}
