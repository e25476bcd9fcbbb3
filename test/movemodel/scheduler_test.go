package movemodel

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

// scheduler interleaves actors on a virtual clock. An actor's code is atomic between two of its sleeps.
type scheduler struct {
	random      *rand.Rand
	removedRule rule
	// pausePercent is the chance that a step is delayed for as long as a whole move may take.
	pausePercent float64

	now       int64
	actors    []*actor
	running   *actor
	violation error
}

type actor struct {
	wakeTime int64
	yield    func(struct{}) bool
	resume   func() (struct{}, bool)
}

func newScheduler(seed uint64, removedRule rule) *scheduler {
	random := rand.New(rand.NewPCG(seed, 0))
	return &scheduler{random: random, removedRule: removedRule, pausePercent: 4 * random.Float64()}
}

func (s *scheduler) hasRule(r rule) bool { return r != s.removedRule }

func (s *scheduler) drawPercent(percent float64) bool { return 100*s.random.Float64() < percent }

func (s *scheduler) reportViolation(format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("time=%d: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) startActor(run func()) {
	a := &actor{wakeTime: s.now}
	a.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		a.yield = yield
		run()
	})
	s.actors = append(s.actors, a)
}

// startLoop calls step at random intervals below maxInterval until endTime.
func (s *scheduler) startLoop(endTime, maxInterval int64, step func()) {
	s.startActor(func() {
		for s.sleepUpTo(maxInterval); s.now < endTime && s.violation == nil; s.sleepUpTo(maxInterval) {
			step()
		}
	})
}

func (s *scheduler) sleepUpTo(maxDuration int64) {
	s.running.wakeTime = s.now + 1 + s.random.Int64N(maxDuration)
	s.running.yield(struct{}{})
}

// delayStep stands for a message, an fsync or a pause of the process.
func (s *scheduler) delayStep() {
	const maxDelay, maxPause = 20, 8000
	if s.drawPercent(s.pausePercent) {
		s.sleepUpTo(maxPause >> s.random.IntN(5))
	} else {
		s.sleepUpTo(maxDelay)
	}
}

// runActors returns once all actors have ended. It calls checkInvariants after every step.
func (s *scheduler) runActors(checkInvariants func()) {
	for len(s.actors) > 0 {
		nextIndex := 0
		for index, a := range s.actors {
			if a.wakeTime < s.actors[nextIndex].wakeTime {
				nextIndex = index
			}
		}
		s.running = s.actors[nextIndex]
		s.now = max(s.now+1, s.running.wakeTime)
		if _, isAlive := s.running.resume(); !isAlive {
			s.actors = slices.Delete(s.actors, nextIndex, nextIndex+1)
		}
		checkInvariants()
	}
}
