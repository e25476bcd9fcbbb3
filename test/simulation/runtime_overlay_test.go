//go:build runtimeoverlay

package simulation

import (
	"runtime"
	"time"
)

// seedRuntime makes the scenario's seed determine every scheduling decision until stop is called.
func seedRuntime(plan *scenario) (stop func()) {
	runtime.StartSimulation(plan.seed, plan.preemptionPeriod)
	return runtime.StopSimulation
}

// scheduler runs the goroutines of one process on its own clock.
type scheduler struct{ runtime.SimulatedProcess }

func (s *scheduler) setClockSkew(skew time.Duration)          { s.ClockSkew = int64(skew) }
func (s *scheduler) runInProcess(function func())             { s.Run(function) }
func (s *scheduler) pauseGoroutines(frozenTime time.Duration) { s.Pause(int64(frozenTime)) }
func (s *scheduler) resumeGoroutines()                        { s.Resume() }

// runOnGlobalClock calls function outside of the caller's process.
func runOnGlobalClock(function func()) { (*runtime.SimulatedProcess)(nil).Run(function) }

const hasProcessClocks = true
