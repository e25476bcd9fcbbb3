// scripts/simulate.sh adds this file to package runtime through a build overlay.
// It requires GOMAXPROCS=1 and GOGC=off, and so needs no locks.

package runtime

var simulation struct {
	isActive         bool
	randomState      uint64
	preemptionPeriod uint64
}

// StartSimulation makes seed determine goroutine order, select, timer ties, map
// order and math/rand within synctest bubbles, and disables time slicing. On average
// one in preemptionPeriod mutex acquisitions is delayed; 0 delays none.
func StartSimulation(seed, preemptionPeriod uint64) {
	simulation.isActive, simulation.randomState, simulation.preemptionPeriod = true, seed, preemptionPeriod
	// Let other goroutines block, and consume a pending preemption request.
	timeSleep(1e6)
	getg().m.p.ptr().schedtick = 0
}

// StopSimulation restores the ordinary scheduler.
func StopSimulation() { simulation.isActive = false }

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
