//go:build !runtimeoverlay

package simulation

import "time"

// The standard runtime has one clock per bubble and an unseeded scheduler. A seed
// then fixes only the scenario, and a pause stops only a server's network I/O.

func seedRuntime(*scenario) (stop func()) { return func() {} }

type scheduler struct{}

func (*scheduler) setClockSkew(time.Duration)    {}
func (*scheduler) runInProcess(function func())  { function() }
func (*scheduler) pauseGoroutines(time.Duration) {}
func (*scheduler) resumeGoroutines()             {}

func runOnGlobalClock(function func()) { function() }

const hasProcessClocks = false
