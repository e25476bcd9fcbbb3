package pace

import (
	"context"
	"time"

	"skerry/internal/base/fair"
)

// rotatingElapsedDivisor bounds the time for which a worker on hard disks runs to that many times its duty cycle. Its
// steps mostly wait in queues, but they also use processors and commits, which no scheduler attributes to it.
const rotatingElapsedDivisor = 4

// DiskTimeSource reports the time for which a disk has served the calls of a background task since it was opened.
type DiskTimeSource interface {
	GetDiskTime(task fair.Owner) time.Duration
}

// Step measures one batch of a background task, so that its worker can pause in proportion to the cost.
//
// The cost is the time for which this server's disk of the set serves the task until the pause ends, for whichever server.
// The disks of a set do about the same work, so the workers of all servers share one duty cycle of each disk. The cost
// never exceeds the batch's duration, so no worker starves. Reads of the index have no owner, and count for each batch that they overlap.
type Step struct {
	pacer *Pacer
	ctx   context.Context
	set   int
	state SetState

	startTime                     time.Time
	startTaskTime, startIndexTime time.Duration
}

// BeginStep starts a step on set, of the task that owns ctx.
func (p *Pacer) BeginStep(ctx context.Context, set int) Step {
	s := Step{pacer: p, ctx: ctx, set: set, state: p.getSet(set).state, startTime: time.Now()}
	s.startTaskTime = s.getDiskTime(fair.GetOwner(ctx))
	s.startIndexTime = s.getDiskTime(fair.Index)
	return s
}

// RunStep calls work, and then Step.Throttle.
func (p *Pacer) RunStep(ctx context.Context, set int, work func()) {
	defer p.BeginStep(ctx, set).Throttle()
	work()
}

func (s Step) getDiskTime(task fair.Owner) time.Duration {
	if s.state.Disk == nil {
		return 0
	}
	return s.state.Disk.GetDiskTime(task)
}

// endBatch returns the duration of the batch, and its cost as a function of time. With chargesElapsed,
// a batch on flash costs its whole duration, because processors are the limit there.
func (s Step) endBatch(chargesElapsed bool) (elapsed time.Duration, getCost func() time.Duration) {
	elapsed = time.Since(s.startTime)
	indexTime := s.getDiskTime(fair.Index) - s.startIndexTime
	var minCost time.Duration
	if chargesElapsed && s.state.IsRotating {
		minCost = elapsed / rotatingElapsedDivisor
	} else if chargesElapsed {
		minCost = elapsed
	}
	return elapsed, func() time.Duration {
		taskTime := s.getDiskTime(fair.GetOwner(s.ctx)) - s.startTaskTime
		return min(max(taskTime+indexTime, minCost), elapsed)
	}
}

// MeasureCost returns the cost of s so far.
func (s Step) MeasureCost() time.Duration {
	_, getCost := s.endBatch(true)
	return getCost()
}

// Throttle pauses until the cost of s is the set's duty cycle of the time since its start, or its context ends.
func (s Step) Throttle() { s.ThrottleToShare(s.getDutyCycle) }

// ThrottleToShare is Throttle for a worker that has its own duty cycle.
func (s Step) ThrottleToShare(getDutyCycle func() float64) {
	elapsed, getCost := s.endBatch(true)
	s.pacer.pauseWorker(s.ctx, elapsed, getCost, getDutyCycle)
}

// ThrottleDiskTime is Throttle for a worker that must keep up with the clients. It charges only the disk's time.
func (s Step) ThrottleDiskTime() {
	elapsed, getCost := s.endBatch(false)
	s.pacer.pauseWorker(s.ctx, elapsed, getCost, s.getDutyCycle)
}

func (s Step) getDutyCycle() float64 { return s.pacer.DutyCycle(s.set) }
