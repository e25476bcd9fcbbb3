package health

import (
	"time"

	"skerry/internal/maintenance/heal"
)

const (
	// A disk refuses large shards before its last byte is used. It counts as full
	// below fullRatio of free space, unless that is more than maxFullFreeBytes.
	fullRatio        = 0.02
	maxFullFreeBytes = 1 << 30
	almostFullRatio  = 0.1
	// indexMemoryRatio leaves time to add memory or flash before an index outgrows the page cache.
	indexMemoryRatio = 0.8
	// overdueCycleCount leaves half a cycle of slack for a sweep that yields to clients and rebuilds.
	overdueCycleCount = 1.5
)

// IsDiskFull reports whether a disk counts as full. It then still has room for the writes that are in flight.
func IsDiskFull(freeBytes, capacityBytes uint64) bool {
	return float64(freeBytes) < min(fullRatio*float64(capacityBytes), maxFullFreeBytes)
}

// Classify sets the state and the flags of an open disk from its own measurements. now is its server's time.
func (d *DiskStatus) Classify(now time.Time, sweepCycle time.Duration) {
	d.State = DiskHealing
	hasFailingWork := d.Heal.UnrepairableCount > 0 || d.Heal.StallCause != ""
	if d.Voting && d.Heal.Phase == heal.PhaseIdle && !hasFailingWork {
		d.State = DiskOnline
	}
	d.Full = IsDiskFull(d.FreeBytes, d.CapacityBytes)
	d.AlmostFull = float64(d.FreeBytes) < almostFullRatio*float64(d.CapacityBytes)
	d.SweepOverdue = now.Sub(d.getUnverifiedSince()).Seconds() > overdueCycleCount*sweepCycle.Seconds()
}

// getUnverifiedSince returns the start of the period in which no sweep has completed.
func (d *DiskStatus) getUnverifiedSince() time.Time {
	// A zero time that was read from a disk has a location, so it does not equal time.Time{}.
	for _, start := range []time.Time{d.Heal.Sweep.LastCompleted, d.Heal.Sweep.PassStarted} {
		if !start.IsZero() {
			return start
		}
	}
	return d.Since
}

// LacksIndexMemory reports whether the index is on a hard disk, and will soon exceed its share of the page cache.
func (d *DiskStatus) LacksIndexMemory() bool {
	return d.IndexMemoryBytes > 0 && float64(d.IndexBytes) > indexMemoryRatio*float64(d.IndexMemoryBytes)
}

func (d *DiskStatus) isVoting() bool { return d.Voting }

func (d *DiskStatus) isComplete() bool { return d.State == DiskOnline }

func (d *DiskStatus) isRebuilding() bool { return d.State == DiskHealing && d.Heal.IsRebuild }

func (d *DiskStatus) acceptsData() bool { return d.State.IsInService() && !d.Full }

// canServeAnyRequest defines the disks that count toward the failure tolerance: any
// write quorum of them can store every write and decode every object.
func (d *DiskStatus) canServeAnyRequest() bool { return d.isComplete() && d.acceptsData() }
