// Package interleave runs the actors of a protocol model in a seeded order.
package interleave

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

// Rule names a safety rule that a schedule can omit, to show that the model needs it.
type Rule string

// Scheduler interleaves actors on a virtual clock. An actor's code is atomic between two of its sleeps.
type Scheduler struct {
	Random      *rand.Rand
	removedRule Rule
	// PausePercent is the chance that a step is delayed for as long as many operations take.
	PausePercent float64

	Now       int64
	actors    []*actor
	running   *actor
	Violation error
}

type actor struct {
	wakeTime int64
	yield    func(struct{}) bool
	resume   func() (struct{}, bool)
}

// NewScheduler returns the schedule of seed. removedRule may be empty.
func NewScheduler(seed uint64, removedRule Rule) *Scheduler {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Scheduler{Random: random, removedRule: removedRule, PausePercent: 4 * random.Float64()}
}

func (s *Scheduler) HasRule(r Rule) bool { return r != s.removedRule }

func (s *Scheduler) DrawPercent(percent float64) bool { return 100*s.Random.Float64() < percent }

func (s *Scheduler) ReportViolation(format string, arguments ...any) {
	if s.Violation == nil {
		s.Violation = fmt.Errorf("time=%d: %s", s.Now, fmt.Sprintf(format, arguments...))
	}
}

func (s *Scheduler) StartActor(run func()) {
	a := &actor{wakeTime: s.Now}
	a.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		a.yield = yield
		run()
	})
	s.actors = append(s.actors, a)
}

// StartLoop calls step at random intervals below maxInterval until endTime.
func (s *Scheduler) StartLoop(endTime, maxInterval int64, step func()) {
	s.StartActor(func() {
		for s.SleepUpTo(maxInterval); s.Now < endTime && s.Violation == nil; s.SleepUpTo(maxInterval) {
			step()
		}
	})
}

func (s *Scheduler) SleepUpTo(maxDuration int64) {
	s.running.wakeTime = s.Now + 1 + s.Random.Int64N(maxDuration)
	s.running.yield(struct{}{})
}

// DelayStep stands for a message, an fsync or a pause of the process.
func (s *Scheduler) DelayStep() {
	const maxDelay, maxPause = 20, 8000
	if s.DrawPercent(s.PausePercent) {
		s.SleepUpTo(maxPause >> s.Random.IntN(5))
	} else {
		s.SleepUpTo(maxDelay)
	}
}

// RunActors returns once all actors have ended. It calls checkInvariants after every step.
func (s *Scheduler) RunActors(checkInvariants func()) {
	for len(s.actors) > 0 {
		nextIndex := 0
		for index, a := range s.actors {
			if a.wakeTime < s.actors[nextIndex].wakeTime {
				nextIndex = index
			}
		}
		s.running = s.actors[nextIndex]
		s.Now = max(s.Now+1, s.running.wakeTime)
		if _, isAlive := s.running.resume(); !isAlive {
			s.actors = slices.Delete(s.actors, nextIndex, nextIndex+1)
		}
		checkInvariants()
	}
}

// DelayRunningActor postpones the next step of the actor that has just run.
func (s *Scheduler) DelayRunningActor(duration int64) { s.running.wakeTime += duration }
