package disk

import (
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

// IsRotating reports whether the disk is a hard disk.
func (s *Store) IsRotating() bool { return s.device.Scheduler.IsRotating() }

// CountCorruption adds a corrupt extent shard, whose checksums the caller verifies, to Stats.CorruptCount.
func (s *Store) CountCorruption() { s.device.CorruptCount.Add(1) }

// IsSlow reports whether the device's recent calls took far longer than any healthy disk needs.
func (s *Store) IsSlow() bool { return s.device.IsSlow() }

// IsBusy reports whether small reads occupy so much of a rotating disk that it could not serve twice as many.
func (s *Store) IsBusy() bool {
	// Commits take a further sixth of the time.
	const minBusyUtilization = 0.4
	return s.IsRotating() && s.GetLoad().Utilization[Client] > minBusyUtilization
}

// IsOccupiedByHealing reports whether small reads of a rotating disk often wait for a transfer of healing.
func (s *Store) IsOccupiedByHealing() bool {
	const minUtilization = 0.25
	return s.IsRotating() && s.GetLoad().Utilization[Heal] > minUtilization
}
