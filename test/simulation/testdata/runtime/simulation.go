// scripts/simulate.sh adds this file to package runtime through a build overlay.
// It requires GOMAXPROCS=1 and GOGC=off, and so needs no locks.

package runtime

import "unsafe"

var simulation struct {
	isActive bool
	// hasEnded enables everything that follows real time or the size of the heap: time slicing, the handoff
	// of a processor in a system call, the scavenger and automatic garbage collection. They are off from the
	// start of the process, because another thread applies its decision an arbitrary time after reading this.
	hasEnded         bool
	randomState      uint64
	preemptionPeriod uint64
	// weakReferents keeps the targets of weak pointers alive, so that no cache loses entries in a collection.
	weakReferents []unsafe.Pointer
}

// StartSimulation makes seed determine goroutine order, select, timer ties, map
// order and math/rand within synctest bubbles. On average one in
// preemptionPeriod mutex acquisitions is delayed; 0 delays none.
func StartSimulation(seed, preemptionPeriod uint64) {
	simulation.isActive, simulation.hasEnded = true, false
	simulation.randomState, simulation.preemptionPeriod = seed, preemptionPeriod
	drainRunQueues(0)
}

// StopSimulation restores the ordinary scheduler and garbage collector.
func StopSimulation() {
	simulation.isActive, simulation.hasEnded, simulation.weakReferents = false, true, nil
}

// drainRunQueues yields until all other goroutines have blocked, and then sets
// the scheduler's tick count, which determines when it reads the global run queue.
func drainRunQueues(tickCount uint32) {
	for isDrained := false; !isDrained; {
		// At a multiple of 61, the caller would resume before the finalizers' goroutine is woken.
		getg().m.p.ptr().schedtick = 1
		Gosched()
		isDrained = runqempty(getg().m.p.ptr()) && sched.runq.empty()
	}
	getg().m.p.ptr().schedtick = tickCount
}

// collectGarbageIfDue is called by the root of a bubble whose goroutines are all blocked. The size of the
// heap varies between runs, so the collection must have no effect that these goroutines can observe.
func collectGarbageIfDue() {
	maxHeapBytes := max(uint64(gcController.memoryLimit.Load())/4*3, 2*gcController.heapMarked)
	if !simulation.isActive || gcController.heapLive.Load() < maxHeapBytes {
		return
	}
	gp := getg()
	bubble, tickCount := gp.bubble, gp.m.p.ptr().schedtick
	gp.bubble = nil
	GC()
	drainRunQueues(tickCount)
	gp.bubble = bubble
}

func retainWeakReferent(referent unsafe.Pointer) {
	if !simulation.hasEnded {
		simulation.weakReferents = append(simulation.weakReferents, referent)
	}
}

//go:nosplit
func isSimulated() bool { return simulation.isActive && getg().bubble != nil }

// drawSimulationRandom is the SplitMix64 generator.
//
//go:nosplit
func drawSimulationRandom() uint64 {
	simulation.randomState += 0x9e3779b97f4a7c15
	x := simulation.randomState
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// SimulatePreemption may suspend a goroutine of a SimulatedProcess for 1 µs to 33 ms of virtual time.
func SimulatePreemption() {
	if isSimulated() && getg().process != nil && simulation.preemptionPeriod != 0 &&
		drawSimulationRandom()%simulation.preemptionPeriod == 0 {
		timeSleep(1000 << (drawSimulationRandom() % 16))
	}
}

// SimulatedProcess is a group of goroutines and timers that share a clock and pause together.
type SimulatedProcess struct {
	// ClockSkew is added to the bubble's clock, in nanoseconds.
	ClockSkew int64

	frozenTime int64 // total duration for which the clock has stopped
	isPaused   bool
	parked     gQueue
}

// Run calls function in p, which may be nil. Goroutines and timers that it starts stay in p.
func (p *SimulatedProcess) Run(function func()) {
	previous := getg().process
	enterProcess(p)
	function()
	enterProcess(previous)
}

func enterProcess(p *SimulatedProcess) {
	if getg().process = p; p != nil && p.isPaused {
		Gosched()
	}
}

// Pause stops the goroutines of p until Resume, and its clock for frozenTime nanoseconds.
func (p *SimulatedProcess) Pause(frozenTime int64) {
	p.isPaused = true
	p.frozenTime += frozenTime
}

// Resume ends a Pause.
func (p *SimulatedProcess) Resume() {
	p.isPaused = false
	for !p.parked.empty() {
		goready(p.parked.pop(), 0)
	}
}

func (p *SimulatedProcess) getClockOffset() int64 {
	if p == nil {
		return 0
	}
	return p.ClockSkew - p.frozenTime
}

// parkIfPaused is called with a goroutine that the scheduler is about to run.
func parkIfPaused(gp *g) bool {
	if gp.bubble == nil || gp.process == nil || !gp.process.isPaused {
		return false
	}
	gp.process.parked.pushBack(gp)
	casGToWaiting(gp, _Grunnable, waitReasonSleep)
	return true
}

type timerOwner struct {
	process    *SimulatedProcess
	frozenTime int64 // of process, when the timer was set
}

func getTimerOwner() timerOwner {
	if gp := getg(); gp.bubble != nil && gp.process != nil {
		return timerOwner{gp.process, gp.process.frozenTime}
	}
	return timerOwner{}
}

// postponeIfFrozen delays a due, locked timer by the time for which its clock has stopped since it was set.
func (t *timer) postponeIfFrozen(now int64) bool {
	process := t.owner.process
	if process == nil || process.frozenTime == t.owner.frozenTime {
		return false
	}
	t.when += process.frozenTime - t.owner.frozenTime
	t.owner.frozenTime = process.frozenTime
	if t.when <= now {
		return false
	}
	if t.state&timerHeaped != 0 {
		t.state |= timerModified
		t.updateHeap()
	}
	return true
}
