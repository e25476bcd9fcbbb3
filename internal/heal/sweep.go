package heal

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/object"
	"skerry/internal/replica"
	"skerry/internal/wire"
)

const (
	sweepStateName = "heal/sweep"
	// scheduledFraction is the part of the cycle over which a pass is spread. The
	// rest absorbs restarts and periods of heavy load.
	scheduledFraction = 0.8
	// maxScheduleDelay makes the schedule follow the amount of data on the disk.
	maxScheduleDelay = time.Minute
	maxSweepRequests = 64
)

// sweepSchedule is the stored state of the periodic sweep.
type sweepSchedule struct {
	pass                     sweepPass
	startTime, lastCompleted time.Time
	// logEnd is the log's head at startTime. Entries above it are verified without
	// delays, because a scheduled pass might never catch up with the writers.
	logEnd uint64
}

func appendTime(b []byte, t time.Time) []byte { return wire.AppendUint64(b, uint64(t.UnixMilli())) }

func readTime(d *wire.Decoder) time.Time { return time.UnixMilli(int64(d.Uint64())) }

func (s sweepSchedule) encode() []byte {
	return wire.AppendUvarint(appendTime(appendTime(s.pass.encode(), s.startTime), s.lastCompleted), s.logEnd)
}

func decodeSchedule(d *wire.Decoder) sweepSchedule {
	return sweepSchedule{decodePass(d), readTime(d), readTime(d), d.Uvarint()}
}

// sweeper runs the periodic and the on-demand sweeps of a disk.
type sweeper struct {
	verifier
	requests     chan SweepRequest
	pendingCount atomic.Int64
	// requestedPasses remain of the running request, which covers the disk if isWholeDisk.
	requestedPasses []sweepPass
	isWholeDisk     bool

	mutex    sync.Mutex
	schedule sweepSchedule
}

func newSweeper(r *repairer) *sweeper {
	return &sweeper{
		verifier: verifier{repairer: r},
		requests: make(chan SweepRequest, maxSweepRequests),
		schedule: loadState(r.store, sweepStateName, decodeSchedule),
	}
}

func (s *sweeper) getSchedule() sweepSchedule {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.schedule
}

// updateSchedule stores the queue first: it holds the damage before the position.
func (s *sweeper) updateSchedule(update func(*sweepSchedule)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.schedule)
	if err := s.queue.save(); err != nil {
		return err
	}
	return s.saveState(sweepStateName, s.schedule.encode())
}

// computeProgress estimates the completed fraction of a pass over the whole disk.
func (s *sweeper) computeProgress(pass sweepPass) float64 {
	if pass.stage == stageDone {
		return 1
	}
	stats := s.store.Stats()
	return min(1, float64(pass.cost)/float64(1+stats.UsedBytes+stats.RecordCount*recordCost))
}

func (s *sweeper) runScheduledStep(ctx context.Context) (time.Duration, error) {
	if !s.isVoting() {
		return followInterval, nil
	}
	schedule := s.getSchedule()
	pass, dueAfter := schedule.pass, s.Settings.SweepCycle
	if pass.stage != stageDone {
		dueAfter = time.Duration(float64(dueAfter) * scheduledFraction * s.computeProgress(pass))
	}
	// A startTime in the future comes from a wrong clock, and must not suspend the sweep.
	if elapsed := time.Since(schedule.startTime).Abs(); elapsed < dueAfter {
		return min(dueAfter-elapsed, maxScheduleDelay), nil
	}
	if pass.stage == stageDone {
		return 0, s.updateSchedule(func(schedule *sweepSchedule) {
			schedule.pass, schedule.startTime, schedule.logEnd = sweepPass{stage: stageLog}, time.Now(), s.store.Head().Position
		})
	}
	for {
		if err := s.advancePass(ctx, &pass); err != nil {
			return 0, err
		}
		err := s.updateSchedule(func(schedule *sweepSchedule) {
			if schedule.pass = pass; pass.stage == stageDone {
				schedule.lastCompleted = time.Now()
			}
		})
		if err != nil || pass.stage != stageLog || pass.logPosition < schedule.logEnd {
			return 0, err
		}
	}
}

func (s *sweeper) queueRequest(request SweepRequest) error {
	s.pendingCount.Add(1)
	select {
	case s.requests <- request:
		return nil
	default:
		s.pendingCount.Add(-1)
		return fmt.Errorf("disk of set=%d already has %d queued sweeps", s.set, maxSweepRequests)
	}
}

func planPasses(request SweepRequest) (passes []sweepPass) {
	if request.Bucket == "" {
		return []sweepPass{{stage: stageLog}}
	}
	for _, prefix := range object.ListNamePrefixes(request.Bucket, request.Key) {
		passes = append(passes, sweepPass{stage: stageRecords, nextName: prefix, endName: replica.ComputePrefixEnd(prefix)})
	}
	return passes
}

func (s *sweeper) runRequestedStep(ctx context.Context) (time.Duration, error) {
	if len(s.requestedPasses) == 0 {
		select {
		case request := <-s.requests:
			s.requestedPasses, s.isWholeDisk = planPasses(request), request.Bucket == ""
		case <-ctx.Done():
			return 0, nil
		}
	}
	if !s.isVoting() {
		return followInterval, nil
	}
	if err := s.advancePass(ctx, &s.requestedPasses[0]); err != nil || s.requestedPasses[0].stage != stageDone {
		return 0, err
	}
	if s.requestedPasses = s.requestedPasses[1:]; len(s.requestedPasses) > 0 {
		return 0, nil
	}
	defer s.pendingCount.Add(-1)
	if !s.isWholeDisk {
		return 0, nil
	}
	return 0, s.updateSchedule(func(schedule *sweepSchedule) { schedule.lastCompleted = time.Now() })
}

func (s *sweeper) getStatus() SweepStatus {
	schedule := s.getSchedule()
	status := SweepStatus{
		LastCompleted:   schedule.lastCompleted,
		PendingRequests: int(s.pendingCount.Load()),
		VerifiedObjects: s.verifiedObjects.Load(),
		VerifiedBytes:   s.verifiedBytes.Load(),
		DamagedShards:   s.damagedShards.Load(),
	}
	if !schedule.startTime.IsZero() {
		status.Progress = s.computeProgress(schedule.pass)
	}
	return status
}
