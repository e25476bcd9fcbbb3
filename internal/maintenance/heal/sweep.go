package heal

import (
	"context"
	"sync"
	"time"

	"skerry/internal/base/wire"
)

const (
	sweepStateName = "heal/sweep"
	// scheduledFraction is the part of the cycle over which a pass is spread. The
	// rest absorbs restarts and periods of heavy load.
	scheduledFraction = 0.8
	// maxScheduleDelay makes the schedule follow the amount of data on the disk.
	maxScheduleDelay = time.Minute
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
	requests *sweepRequests
	// requestedPasses remain of the first of requests.
	requestedPasses []sweepPass

	mutex    sync.Mutex
	schedule sweepSchedule
}

func newSweeper(r *repairer, requests *sweepRequests) *sweeper {
	return &sweeper{
		verifier: verifier{repairer: r},
		requests: requests,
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

func (s *sweeper) getStatus() SweepStatus {
	schedule := s.getSchedule()
	status := SweepStatus{
		LastCompleted:   schedule.lastCompleted,
		PendingRequests: s.requests.countPending(),
		VerifiedObjects: s.verifiedObjects.Load(),
		VerifiedBytes:   s.verifiedBytes.Load(),
		DamagedShards:   s.damagedShards.Load(),
	}
	if !schedule.startTime.IsZero() {
		status.Progress = s.computeProgress(schedule.pass)
	}
	return status
}
