package local

import (
	"context"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/kv/catchup"
	"skerry/internal/maintenance/pace"
)

const (
	// lostDiskTimeout exceeds a reboot, after which a disk returns with its data.
	lostDiskTimeout = 15 * time.Minute
	// maxReportAge excludes a disk that has stopped answering.
	maxReportAge = 5 * time.Second
	// minRebuildBytes keeps the small differences between disks from looking like a rebuild.
	minRebuildBytes = 256 << 20
)

// GetSetExtentBytes returns the extent bytes on a typical disk of the set.
func (d *Disk) GetSetExtentBytes() uint64 {
	return d.Replicas.ListDiskReports(d.Set.Index).FindMedian(func(report catchup.DiskReport) uint64 { return report.ExtentBytes })
}

// EstimateMissingExtentBytes returns how many extent bytes this disk has less than a typical one.
func (d *Disk) EstimateMissingExtentBytes() int64 {
	reports := d.Replicas.ListDiskReports(d.Set.Index)
	if reports == nil {
		return 0
	}
	return max(0, int64(d.GetSetExtentBytes())-int64(reports[d.Set.Position].ExtentBytes))
}

// FindLostDisks returns the disks of the set that are being rebuilt or need a replacement.
func (d *Disk) FindLostDisks() (lost diskset.Mask) {
	incarnations := d.Set.View.State().Incarnations
	reports := d.Replicas.ListDiskReports(d.Set.Index)
	for position, report := range reports {
		isAway := min(time.Since(report.Time), time.Since(d.attachTime)) > lostDiskTimeout
		if isAway || report.IsBlank || incarnations[position].IsLost() {
			lost |= diskset.MaskOf(position)
		}
	}
	return lost | findIncompleteDisks(reports, d.GetSetExtentBytes(), d.FindServingDisks()&^d.Set.RebuildingPositions())
}

// findIncompleteDisks returns the disks that have far less than setBytes of extents, except withoutBacklog. Those have
// only an older checkpoint than the others, or were left out of the extents that were written during their outage.
func findIncompleteDisks(reports catchup.DiskReports, setBytes uint64, withoutBacklog diskset.Mask) (incomplete diskset.Mask) {
	for position, report := range reports {
		if !report.Time.IsZero() && report.ExtentBytes+max(setBytes/16, minRebuildBytes) < setBytes {
			incomplete |= diskset.MaskOf(position)
		}
	}
	return incomplete &^ withoutBacklog
}

// FindServingDisks returns the disks of the set that answer and have their records.
func (d *Disk) FindServingDisks() (serving diskset.Mask) {
	for position, report := range d.Replicas.ListDiskReports(d.Set.Index) {
		if time.Since(report.Time) <= maxReportAge && !report.IsBlank {
			serving |= diskset.MaskOf(position)
		}
	}
	return serving & d.Set.ResponsivePositions()
}

// IsSetComplete reports whether every disk can store a shard, and no rebuild needs the disks' time.
func (d *Disk) IsSetComplete() bool {
	usable := d.FindServingDisks() & d.Set.WritablePositions() &^ d.FindLostDisks()
	return usable == d.Set.AllPositions() && d.IsVoting()
}

// RunSetStateStep reports the state of the set's disks to the pacer, and the pacer's floor to the local disk.
func (d *Disk) RunSetStateStep(context.Context) (time.Duration, error) {
	d.Pacer.ObserveSet(d.Set.Index, pace.SetState{LostDiskCount: d.FindLostDisks().Count(), IsRotating: d.IsSetRotating(), Disk: d.Store})
	d.Store.SetHealingScale(d.Pacer.GetLimits().ComputeHealingScale())
	return pace.SetStateInterval, nil
}

// IsSetRotating reports whether the set has so many hard disks that reads cannot avoid them.
func (d *Disk) IsSetRotating() bool {
	rotatingCount := 0
	for _, report := range d.Replicas.ListDiskReports(d.Set.Index) {
		if report.IsRotating {
			rotatingCount++
		}
	}
	return rotatingCount > d.Set.ParityCount
}
