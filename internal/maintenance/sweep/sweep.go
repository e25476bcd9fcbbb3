// Package sweep searches a disk for damage: it verifies every checksum, and compares the
// records with those of the other disks.
package sweep

import (
	"context"
	"sync"
	"time"

	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/repair"
)

const (
	// scheduledFraction is the part of the cycle over which a pass is spread. The
	// rest absorbs restarts and periods of heavy load.
	scheduledFraction = 0.8
	// maxScheduleDelay makes the schedule follow the amount of data on the disk.
	maxScheduleDelay   = time.Minute
	votingPollInterval = time.Second
)

// Status describes the verification of one disk.
type Status struct {
	// Progress is the completed fraction of the current pass.
	Progress float64 `json:"progress"`
	// PassStarted is the start of the latest scheduled pass.
	PassStarted time.Time `json:"pass_started,omitzero"`
	// LastCompleted is the end of the last pass over the whole disk.
	LastCompleted time.Time `json:"last_completed,omitzero"`
	// PendingRequests counts on-demand sweeps that are queued or running.
	PendingRequests int `json:"pending_requests"`
	// The counters start when the disk is attached.
	VerifiedObjects uint64 `json:"verified_objects"`
	VerifiedBytes   uint64 `json:"verified_bytes"`
	DamagedShards   uint64 `json:"damaged_shards"`
}

// Sweeper runs the periodic and the on-demand sweeps of a disk.
type Sweeper struct {
	verifier
	cycle    time.Duration
	requests *Requests

	// requestMutex guards requestedPasses, and orders the stored revisions of the queue.
	requestMutex sync.Mutex
	// requestedPasses remain of the first of requests.
	requestedPasses []pass
	// needsCopySweep belongs to the task that calls RunRequestedStep.
	needsCopySweep bool

	mutex    sync.Mutex
	schedule schedule
}

// NewSweeper returns a Sweeper that starts a pass every cycle.
func NewSweeper(repairer *repair.Repairer, cycle time.Duration, requests *Requests) *Sweeper {
	s := &Sweeper{
		verifier: verifier{Disk: repairer.Disk, repairer: repairer},
		cycle:    cycle,
		requests: requests,
		schedule: local.LoadState(repairer.Store, scheduleStateName, decodeSchedule),

		needsCopySweep: isUnsweptCopy(repairer.Store),
	}
	if stored := loadStoredRequests(repairer.Store); requests.restore(stored.requests) {
		s.requestedPasses = stored.passes
	}
	return s
}

func (s *Sweeper) getSchedule() schedule {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.schedule
}

func (s *Sweeper) updateSchedule(update func(*schedule)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.schedule)
	return s.SaveState(scheduleStateName, s.schedule.encode())
}

// computeProgress estimates the completed fraction of a pass over the whole disk.
func (s *Sweeper) computeProgress(p pass) float64 {
	if p.stage == stageDone {
		return 1
	}
	stats := s.Store.Stats()
	return min(1, float64(p.cost)/float64(1+stats.UsedBytes+stats.RecordCount*recordCost))
}

// RunScheduledStep advances the periodic sweep if it is behind its schedule.
func (s *Sweeper) RunScheduledStep(ctx context.Context) (time.Duration, error) {
	// A sweep would report a rebuild's backlog as damage, whose repair costs seeks for every shard.
	if !s.IsVoting() || s.repairer.HasBacklog() {
		return votingPollInterval, nil
	}
	current := s.getSchedule()
	dueAfter := s.cycle
	if current.pass.stage != stageDone {
		dueAfter = time.Duration(float64(dueAfter) * scheduledFraction * s.computeProgress(current.pass))
	}
	// A startTime in the future comes from a wrong clock, and must not suspend the sweep.
	elapsed := time.Since(current.startTime).Abs()
	if elapsed < dueAfter {
		return min(dueAfter-elapsed, maxScheduleDelay), nil
	}
	// A hard disk's sweep would take a fifth of the time that it has for a peer's rebuild. That may
	// never end, so a pass waits for it only within its cycle.
	if elapsed < s.cycle && s.Store.IsRotating() && s.Set.RebuildingPositions() != 0 {
		return votingPollInterval, nil
	}
	if current.pass.stage == stageDone {
		return 0, s.updateSchedule(func(next *schedule) {
			next.pass = pass{stage: stageLog}
			next.startTime = time.Now()
			next.logEnd = s.Store.Head().Position
		})
	}
	// A late pass has used half of the cycle's margin. A rebuild in the set still comes first.
	lateAfter := dueAfter + time.Duration(float64(s.cycle)*(1-scheduledFraction)/2)
	current.pass.isLate = time.Since(current.startTime) > lateAfter && s.FindLostDisks() == 0
	for {
		if err := s.advancePass(ctx, &current.pass); err != nil {
			return 0, err
		}
		err := s.updateSchedule(func(next *schedule) {
			next.pass = current.pass
			if next.pass.stage == stageDone {
				next.lastCompleted = time.Now()
			}
		})
		if err != nil || current.pass.stage != stageLog || current.pass.logPosition < current.logEnd {
			return 0, err
		}
	}
}

// GetStatus does no I/O.
func (s *Sweeper) GetStatus() Status {
	current := s.getSchedule()
	status := Status{
		PassStarted:     current.startTime,
		LastCompleted:   current.lastCompleted,
		PendingRequests: s.requests.countPending(),
		VerifiedObjects: s.verifiedObjects.Load(),
		VerifiedBytes:   s.verifiedBytes.Load(),
		DamagedShards:   s.damagedShards.Load(),
	}
	if !current.startTime.IsZero() {
		status.Progress = s.computeProgress(current.pass)
	}
	return status
}
