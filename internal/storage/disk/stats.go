package disk

import (
	"sync/atomic"
	"time"

	"skerry/internal/storage/scheduler"
)

// movingAverage smooths durations. Concurrent observations may overwrite each other.
type movingAverage struct{ nanoseconds atomic.Int64 }

func (a *movingAverage) observeSince(start time.Time) {
	const sampleCount = 16
	previous := a.nanoseconds.Load()
	a.nanoseconds.Store(previous + (int64(time.Since(start))-previous)/sampleCount)
}

type counters struct {
	reads, readBytes, indexReads atomic.Uint64
	writes, writtenBytes, fsyncs atomic.Uint64
	corruptCount, reclaimedBytes atomic.Uint64
	readLatency, fsyncLatency    movingAverage
}

// Stats does no I/O. RecordCount and UsedBytes lag by up to Options.CheckpointInterval.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d := s.device
	stats := Stats{
		CapacityBytes:  uint64(s.space.capacity.Load()),
		UsedBytes:      uint64(s.log.size+s.summary.extentFileBytes) + s.indexBytes,
		RecordCount:    uint64(max(s.summary.recordCount, int64(len(s.active.tables[recordTable].byKey)))),
		ExtentBytes:    uint64(s.summary.sumExtentBytes()),
		Reads:          d.reads.Load(),
		ReadBytes:      d.readBytes.Load(),
		IndexReads:     d.indexReads.Load(),
		Writes:         d.writes.Load(),
		WrittenBytes:   d.writtenBytes.Load(),
		Fsyncs:         d.fsyncs.Load(),
		ReadLatency:    time.Duration(d.readLatency.nanoseconds.Load()),
		FsyncLatency:   time.Duration(d.fsyncLatency.nanoseconds.Load()),
		CorruptCount:   d.corruptCount.Load(),
		ReclaimedBytes: d.reclaimedBytes.Load(),
		LogIncomplete:  s.damage.hasUnreportedKeys(),
	}
	stats.FreeBytes = min(uint64(max(0, s.space.free.Load()-s.space.reserve.Load())), stats.CapacityBytes)
	return stats
}

// GetLoad returns the recent latency and utilization of the disk.
func (s *Store) GetLoad() scheduler.Load { return s.device.scheduler.GetLoad() }

// IsRotating reports whether the disk's recent reads took as long as seeks.
func (s *Store) IsRotating() bool { return s.device.scheduler.IsRotating() }

// CountCorruption adds a corrupt extent shard, whose checksums the caller verifies, to Stats.CorruptCount.
func (s *Store) CountCorruption() { s.device.corruptCount.Add(1) }
