package disk

import (
	"skerry/internal/base/fair"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// Stats does no I/O. RecordCount and UsedBytes lag until the next checkpoint.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d := s.device
	stats := Stats{
		CapacityBytes:  uint64(s.space.capacity.Load()),
		UsedBytes:      uint64(s.log.size+s.summary.extentFileBytes) + s.indexBytes,
		RecordCount:    uint64(max(s.summary.recordCount, int64(len(s.active.tables[log.RecordTable].byKey)))),
		ExtentBytes:    uint64(s.summary.sumExtentBytes()),
		Reads:          d.Reads.Load(),
		ReadBytes:      d.ReadBytes.Load(),
		IndexReads:     d.IndexReads.Load(),
		Writes:         d.Writes.Load(),
		WrittenBytes:   d.WrittenBytes.Load(),
		Fsyncs:         d.Fsyncs.Load(),
		ReadLatency:    d.ReadLatency.Get(),
		FsyncLatency:   d.FsyncLatency.Get(),
		CorruptCount:   d.CorruptCount.Load(),
		ReclaimedBytes: d.ReclaimedBytes.Load(),
		LogIncomplete:  s.damage.hasUnreportedKeys(),
	}
	stats.FreeBytes = min(uint64(max(0, s.space.free.Load()-s.space.reserve.Load())), stats.CapacityBytes)
	if s.flashSpace.getAvailable(false) <= 0 {
		stats.FreeBytes = 0
	}
	return stats
}

// GetLoad returns the recent latency and utilization of the disk.
func (s *Store) GetLoad() scheduler.Load { return s.device.Scheduler.GetLoad() }

// ListUsage returns each owner's recent use of the disk. The unit of cost is a nanosecond of disk time.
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
