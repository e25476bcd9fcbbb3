// buildFaultBinary adds this file to package time through a build overlay, and makes Now, Since and Until use it.
// Timers keep the system's clock, so those that are pending during a freeze fire early.

package time

import "sync/atomic"

// clockFault is immutable. All its fields are in nanoseconds.
type clockFault struct {
	wallOffset  int64
	frozenTotal int64
	frozenSince int64 // by the system's monotonic clock; 0 while the clocks run
}

var activeClockFault atomic.Pointer[clockFault]

func init() { activeClockFault.Store(&clockFault{}) }

func (f *clockFault) computeFrozenTime(monotonic int64) int64 {
	if f.frozenSince == 0 {
		return f.frozenTotal
	}
	return f.frozenTotal + max(0, monotonic-f.frozenSince)
}

func readFaultyClocks() (seconds int64, nanoseconds int32, monotonic int64) {
	for {
		fault := activeClockFault.Load()
		seconds, nanoseconds, monotonic = runtimeNow()
		if fault == activeClockFault.Load() {
			frozenTime := fault.computeFrozenTime(monotonic)
			wall := seconds*1e9 + int64(nanoseconds) + fault.wallOffset - frozenTime
			return wall / 1e9, int32(wall % 1e9), monotonic - frozenTime
		}
	}
}

func readFaultyMonotonicClock() int64 {
	_, _, monotonic := readFaultyClocks()
	return monotonic
}

// SetWallClockOffset must not run concurrently with itself or RunWithFrozenClocks.
func SetWallClockOffset(offset Duration) {
	fault := *activeClockFault.Load()
	fault.wallOffset = int64(offset)
	activeClockFault.Store(&fault)
}

// RunWithFrozenClocks stops the wall clock and the monotonic clock while function runs.
func RunWithFrozenClocks(function func()) {
	frozen := *activeClockFault.Load()
	frozen.frozenSince = runtimeNano()
	activeClockFault.Store(&frozen)
	function()
	activeClockFault.Store(&clockFault{wallOffset: frozen.wallOffset, frozenTotal: frozen.computeFrozenTime(runtimeNano())})
}
