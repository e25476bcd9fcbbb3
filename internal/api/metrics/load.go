package metrics

import "skerry/internal/api/admin"

// maxOwnersPerResource bounds the number of series, whatever the number of access keys.
const maxOwnersPerResource = 5

func collectLoad(e emitter, loads []admin.ResourceLoad) {
	for _, summary := range (admin.LoadReport{Resources: loads}).Summarize() {
		resource := e.withLabel("resource", string(summary.Resource))
		resource.emitGauge("skerry_load_saturated_resources", float64(len(summary.Saturated)),
			"Resources of this kind at which an access key waits long or is refused.")
		for _, owner := range summary.Owners[:min(len(summary.Owners), maxOwnersPerResource)] {
			series := resource.withLabel("owner", owner.Name)
			series.emitGauge("skerry_load_share_ratio", owner.Share, "The owner's fraction of the resource's recent use.")
			series.emitGauge("skerry_load_wait_seconds", owner.MeanWait.Seconds(), "Recent mean wait of the owner's work for the resource.")
			series.emitGauge("skerry_load_refusals_per_second", owner.RefusalRate, "Recent rate at which the resource refused the owner's work.")
		}
	}
}
