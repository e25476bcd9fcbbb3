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
// The cost is the time for which this server's disk of the set served the task meanwhile, for whichever server. The
// disks of a set do about the same work, so the duty cycle bounds the share that all workers together take of each.
// Reads of the index have no owner, and count for every step that they overlap.
type Step struct {
	pacer *Pacer
	ctx   context.Context
	set   int
	state SetState

	startTime     time.Time
	startDiskTime time.Duration
}

// BeginStep starts a step on set, of the task that owns ctx.
func (p *Pacer) BeginStep(ctx context.Context, set int) Step {
	s := Step{pacer: p, ctx: ctx, set: set, state: p.getSet(set).state, startTime: time.Now()}
	s.startDiskTime = s.readDiskTime()
	return s
}

// RunStep calls work, and then Step.Throttle.
func (p *Pacer) RunStep(ctx context.Context, set int, work func()) {
	defer p.BeginStep(ctx, set).Throttle()
	work()
}

func (s Step) readDiskTime() time.Duration {
	if s.state.Disk == nil {
		return 0
	}
	return s.state.Disk.GetDiskTime(fair.GetOwner(s.ctx)) + s.state.Disk.GetDiskTime(fair.Index)
}

// measureDiskTime is at most the elapsed time, which a call that began before the step could exceed.
func (s Step) measureDiskTime() time.Duration {
	return min(s.readDiskTime()-s.startDiskTime, time.Since(s.startTime))
}

// MeasureCost returns the cost of s so far. On flash that is its duration, because processors are the limit there.
func (s Step) MeasureCost() time.Duration {
	if !s.state.IsRotating {
		return time.Since(s.startTime)
	}
	return max(s.measureDiskTime(), time.Since(s.startTime)/rotatingElapsedDivisor)
}

// Throttle pauses until the cost of s is the set's duty cycle of the time since its start, or its context ends.
func (s Step) Throttle() { s.ThrottleToShare(s.getDutyCycle) }

// ThrottleToShare is Throttle for a worker that has its own duty cycle.
func (s Step) ThrottleToShare(getDutyCycle func() float64) {
	s.pacer.pauseWorker(s.ctx, time.Since(s.startTime), s.MeasureCost(), getDutyCycle)
}

// ThrottleDiskTime is Throttle for a worker that must keep up with the clients. It charges only the disk's time.
func (s Step) ThrottleDiskTime() {
	s.pacer.pauseWorker(s.ctx, time.Since(s.startTime), s.measureDiskTime(), s.getDutyCycle)
}

func (s Step) getDutyCycle() float64 { return s.pacer.DutyCycle(s.set) }
