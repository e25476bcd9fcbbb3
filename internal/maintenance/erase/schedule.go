package erase

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
)

// The schedule divides the limit into 30 parts, each a day by default:
//
//	 2  until a search finds a revision that a lost commit mark has kept
//	20  for which a dirty segment collects further dead shards, so that they share its one rewrite
//	 5  over which the segments become due, so that a disk does not rewrite its log all at once
//	 3  for outages and the throttle
const (
	partCount       = 30
	searchPartCount = 2
	waitPartCount   = 20
	spreadPartCount = 5
	// pollsPerPart makes the default interval of RunLogStep 15 minutes.
	pollsPerPart    = 96
	minPollInterval = time.Second
)

func (e *Eraser) getPollInterval() time.Duration {
	return max(e.limit/partCount/pollsPerPart, minPollInterval)
}

// isScheduled is false until the disk stores the age of its dead shards: each start would rewrite the whole log.
func (e *Eraser) isScheduled() bool { return e.Store.Volume.FormatVersion() >= format.Version5 }

// computeDueTime returns when segment is to be erased.
func computeDueTime(segment disk.DirtySegment, limit time.Duration, now time.Time) time.Time {
	part := limit / partCount
	if segment.DeadSince.Sub(now) > part {
		return now // The clock was set back, so the age is unknown and would not grow.
	}
	delay := time.Duration(xxh3.Hash(binary.LittleEndian.AppendUint64(nil, segment.Start)) % uint64(spreadPartCount*part+1))
	if segment.IsAgeUnknown {
		// The shards may have been almost due, so only the parts for outages are left.
		return segment.DeadSince.Add(delay * (partCount - searchPartCount - waitPartCount - spreadPartCount) / spreadPartCount)
	}
	return segment.DeadSince.Add(waitPartCount*part + delay)
}

// RunLogStep erases the dirty segments that are due. One that fails does not stop the others.
func (e *Eraser) RunLogStep(ctx context.Context) (time.Duration, error) {
	// An idle hard disk postpones its checkpoints for minutes, which would count against a short limit.
	if e.isScheduled() && time.Since(e.startTime) >= e.getPollInterval() {
		if err := e.Store.Checkpoint(); err != nil {
			return 0, err
		}
	}
	for _, segment := range e.listDirtySegments() {
		if now := time.Now(); e.isScheduled() && !now.Before(computeDueTime(segment, e.limit, now)) {
			step := e.BeginStep(ctx)
			if err := e.Store.EraseSegment(ctx, segment.Start); cmp.Or(ctx.Err(), e.Store.Err()) != nil {
				return 0, err
			} else if err != nil {
				e.Logger.Warn("deleted content stays in a log segment until the next attempt", "cause", err)
			}
			step.Throttle()
			e.listDirtySegments()
		}
	}
	return e.getPollInterval(), nil
}

// listDirtySegments also updates deadSince.
func (e *Eraser) listDirtySegments() []disk.DirtySegment {
	segments := e.Store.ListDirtySegments()
	if len(segments) == 0 {
		e.deadSince.Store(nil)
	} else {
		e.deadSince.Store(new(slices.MinFunc(segments, func(a, b disk.DirtySegment) int { return a.DeadSince.Compare(b.DeadSince) }).DeadSince))
	}
	return segments
}

// GetDeadAge returns the longest time for which a segment has been dirty. It does no I/O.
func (e *Eraser) GetDeadAge() time.Duration {
	if since := e.deadSince.Load(); since != nil {
		return max(0, time.Since(*since))
	}
	return 0
}

// RunRecordStep settles all records. Marks are mostly lost in a crash, so the first search soon follows a start.
func (e *Eraser) RunRecordStep(ctx context.Context) (time.Duration, error) {
	const firstSearchPollCount = 8
	if delay := firstSearchPollCount*e.getPollInterval() - time.Since(e.startTime); delay > 0 {
		return delay, nil
	}
	if !e.isScheduled() || !e.IsVoting() {
		return e.getPollInterval(), nil
	}
	if err := e.settleRecords(ctx, []string{""}, func(int64) {}); err != nil && ctx.Err() == nil {
		e.Logger.Warn("superseded revisions stay until the next search", "cause", err)
	}
	return max(searchPartCount*(e.limit/partCount), minPollInterval), nil
}
