package metrics

import (
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
)

func collectLayout(e emitter, layout *topology.Topology) {
	e.emitGauge("skerry_layout_epoch", float64(layout.Epoch), "Version of the cluster layout that this server uses.")
}

func collectMoves(e emitter, layout *health.LayoutStatus) {
	e.emitBoolean("skerry_layout_settled", layout.Settled, "1 unless servers are being added or removed.")
	e.emitGauge("skerry_move_backlog_slots", float64(layout.RemainingSlots), "Slots left to copy to another set.")
	e.emitGauge("skerry_move_backlog_objects", float64(layout.RemainingObjects), "Estimated objects left to copy to another set; 0 while unknown.")
	e.emitGauge("skerry_move_bytes_per_second", layout.BytesPerSecond, "Rate of all moves in the cluster, without parity.")
	e.emitGauge("skerry_move_eta_seconds", layout.ETA.Seconds(), "Estimated time until all objects are copied; 0 if idle or unknown.")
}
