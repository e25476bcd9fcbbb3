package catchup

import (
	"slices"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/kv/catchup/catchuppb"
)

// DiskReport is what a disk last said about itself. It serves pacing and progress, never safety.
type DiskReport struct {
	// Time is that of the report's arrival. It is zero if the disk has not answered this incarnation.
	Time                     time.Time
	IsBlank, IsRotating      bool
	RecordCount, ExtentBytes uint64
	// CapacityBytes is 0 if the space is unknown.
	CapacityBytes, FreeBytes uint64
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
	return &catchuppb.DiskReport{
		RecordCount: stats.RecordCount, ExtentBytes: stats.ExtentBytes, IsRotating: s.store.IsRotating(),
		CapacityBytes: stats.CapacityBytes, FreeBytes: stats.FreeBytes,
	}
}

// publishReports replaces the reports of this disk and of the polled ones.
func (s *Source) publishReports(polled map[int]pollReply, blank diskset.Mask) {
	reports := slices.Clone(s.ListReports())
	update := func(position int, report *catchuppb.DiskReport) {
		reports[position] = DiskReport{
			Time: time.Now(), IsBlank: blank.Has(position), IsRotating: report.GetIsRotating(),
			RecordCount: report.GetRecordCount(), ExtentBytes: report.GetExtentBytes(),
			CapacityBytes: report.GetCapacityBytes(), FreeBytes: report.GetFreeBytes(),
		}
	}
	update(s.set.Position, s.buildReport())
	for position, reply := range polled {
		update(position, reply.report)
	}
	s.reports.Store(&reports)
}
