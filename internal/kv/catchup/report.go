package catchup

import (
	"slices"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/storage/disk"
)

// minReadUtilization is the share of time in small reads from which a disk counts as having clients.
const minReadUtilization = 0.02

// DiskReport is what a disk last said about itself. It serves pacing and progress, never safety.
type DiskReport struct {
	// Time is that of the report's arrival. It is zero if the disk has not answered this incarnation.
	Time                     time.Time
	IsBlank, IsRotating      bool
	RecordCount, ExtentBytes uint64
	// ForegroundP99 is the recent tail latency of the disk's client reads and commits, or 0 without clients.
	ForegroundP99 time.Duration
}

// DiskReports has one report per position of a set.
type DiskReports []DiskReport

// FindMedian returns the median of a value over the disks that have all records, or 0 without any.
func (reports DiskReports) FindMedian(getValue func(DiskReport) uint64) uint64 {
	var values []uint64
	for _, report := range reports {
		if !report.Time.IsZero() && !report.IsBlank {
			values = append(values, getValue(report))
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// ListReports returns the latest report of each disk of the set.
func (s *Source) ListReports() DiskReports {
	if reports := s.reports.Load(); reports != nil {
		return *reports
	}
	return make(DiskReports, s.set.DiskCount)
}

func (s *Source) buildReport() *catchuppb.DiskReport {
	stats := s.store.Stats()
	load := s.store.GetLoad()
	// Compaction and healing also commit. Without clients, nobody waits for those commits.
	if !s.hasRecentWrites.Load() && load.Utilization[disk.Client] < minReadUtilization {
		load.ForegroundP99 = 0
	}
	return &catchuppb.DiskReport{
		RecordCount: stats.RecordCount, ExtentBytes: stats.ExtentBytes,
		ForegroundP99Nanoseconds: int64(load.ForegroundP99), IsRotating: load.IsRotating,
	}
}

// publishReports replaces the reports of this disk and of the polled ones.
func (s *Source) publishReports(polled map[int]pollReply, blank quorum.Mask) {
	headPosition := s.store.Head().Position
	s.hasRecentWrites.Store(s.reportedHeadPosition.Swap(headPosition) != headPosition && s.voter.IsVoting())
	reports := slices.Clone(s.ListReports())
	update := func(position int, report *catchuppb.DiskReport) {
		reports[position] = DiskReport{
			Time: time.Now(), IsBlank: blank.Has(position), IsRotating: report.GetIsRotating(),
			RecordCount: report.GetRecordCount(), ExtentBytes: report.GetExtentBytes(),
			ForegroundP99: time.Duration(report.GetForegroundP99Nanoseconds()),
		}
	}
	update(s.set.Position, s.buildReport())
	for position, reply := range polled {
		update(position, reply.report)
	}
	s.reports.Store(&reports)
}
