package disk

import (
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// Stats does no I/O. RecordCount and UsedBytes lag until the next checkpoint.
func (s *Store) Stats() Stats {
	usage := s.GetUsage()
	space := s.Volume.Space
	d := s.device
	stats := Stats{
		CapacityBytes:     uint64(space.GetCapacity()),
		UsedBytes:         uint64(s.Log.GetSize()) + usage.ExtentFileBytes + usage.IndexBytes,
		RecordCount:       usage.RecordCount,
		ExtentBytes:       usage.ExtentBytes,
		AccountedBytes:    usage.AccountedBytes,
		DeadShardBytes:    usage.DeadShardBytes,
		IndexBytes:        usage.IndexBytes,
		IndexMemoryBytes:  usage.IndexMemoryBytes,
		IndexEvictedBytes: usage.IndexEvictedBytes,
		Reads:             d.Reads.Load(),
		ReadBytes:         d.ReadBytes.Load(),
		IndexLookups:      d.IndexLookups.Load(),
		IndexSeeks:        d.IndexSeeks.Load(),
		IndexReads:        d.IndexReads.Load(),
		Writes:            d.Writes.Load(),
		WrittenBytes:      d.WrittenBytes.Load(),
		Fsyncs:            d.Fsyncs.Load(),
		ReadLatency:       d.ReadLatency.Get(),
		FsyncLatency:      d.FsyncLatency.Get(),
		CorruptCount:      d.CorruptCount.Load(),
		ReclaimedBytes:    d.ReclaimedBytes.Load(),
		LogIncomplete:     usage.LogIncomplete,
	}
	stats.FreeBytes = min(uint64(max(0, space.GetAvailable(volume.NewData))), stats.CapacityBytes)
	if s.Volume.FlashSpace.GetAvailable(volume.NewData) <= 0 {
		stats.FreeBytes, stats.IsFlashFull = 0, true
	}
	return stats
}

// GetLoad returns the recent latency and utilization of the disk.
func (s *Store) GetLoad() scheduler.Load { return s.device.Scheduler.GetLoad() }

// ListUsage returns each parent's recent use of the disk. The unit of cost is a nanosecond of disk time.
func (s *Store) ListUsage() []fair.Usage { return s.device.Scheduler.ListUsage() }

// SetHealingScale lets healing occupy a hard disk for scale times as long at once, which is faster but delays clients more.
func (s *Store) SetHealingScale(scale float64) { s.device.Scheduler.SetHealingScale(scale) }

// GetDiskTime returns the time for which the disk has served task since it was opened.
func (s *Store) GetDiskTime(task fair.Owner) time.Duration {
	return s.device.Scheduler.GetDiskTime(task)
}

// IsRotating reports whether the disk is a hard disk.
func (s *Store) IsRotating() bool { return s.device.Scheduler.IsRotating() }

// CountCorruption adds a corrupt extent shard, whose checksums the caller verifies, to Stats.CorruptCount.
func (s *Store) CountCorruption() { s.device.CorruptCount.Add(1) }

// GetDelays returns the time that a faulty device adds to each call, and the expected wait of a small
// read on a rotating disk that could not serve twice as many. Both are 0 for a healthy disk with spare seeks.
func (s *Store) GetDelays() (deviceDelay, queueDelay time.Duration) {
	// Commits take a further sixth of the time.
	const minBusyUtilization, maxUtilization, seekTime = 0.4, 0.9, 12 * time.Millisecond
	if utilization := min(s.GetLoad().Utilization[Client], maxUtilization); s.IsRotating() && utilization > minBusyUtilization {
		queueDelay = time.Duration(float64(seekTime) * utilization / (1 - utilization))
	}
	return s.device.GetDelay(), queueDelay
}

// IsOccupiedByHealing reports whether small reads of a rotating disk often wait for a transfer of healing.
func (s *Store) IsOccupiedByHealing() bool {
	const minUtilization = 0.25
	return s.IsRotating() && s.GetLoad().Utilization[Heal] > minUtilization
}
