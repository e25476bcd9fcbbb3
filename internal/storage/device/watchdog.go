package device

import (
	"fmt"
	"os"
	"time"
)

const (
	// lateCallDuration is the period of the watchdog. A call that spans a whole period is late.
	lateCallDuration = 250 * time.Millisecond
	// minWatchdogTickCount is the smallest number of ticks in a timeout. The watchdog counts
	// ticks, not elapsed time, so a pause of the process is not attributed to the disk.
	minWatchdogTickCount = 10
	// The lateness of a device rises with each tick that finds a late call, and falls with each other.
	// Reads that avoid a slow device cost many seeks, so one long sync must not reach slowLateness.
	slowLateness = 4
	maxLateness  = 2 * slowLateness
)

// RunWatchdog maintains IsSlow, and takes the device offline if a call lasts longer than timeout.
func (d *Device) RunWatchdog(timeout time.Duration, done <-chan struct{}) {
	period := min(lateCallDuration, timeout/minWatchdogTickCount)
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	lateness := 0
	for stallDuration := time.Duration(0); stallDuration < timeout; {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		if previous := (d.epoch.Load() + 1) % 2; d.activeCalls[previous].Load() == 0 {
			d.epoch.Add(1)
			stallDuration = 0
			lateness = max(lateness-1, 0)
		} else {
			stallDuration += period
			lateness = min(lateness+1, maxLateness)
		}
		d.isSlow.Store(lateness >= slowLateness)
	}
	_ = d.Stop(fmt.Errorf("a system call exceeded IOTimeout=%v: %w", timeout, os.ErrDeadlineExceeded))
	close(d.Hung)
}

// IsSlow reports whether calls have been late for most of the last seconds.
func (d *Device) IsSlow() bool { return d.isSlow.Load() }
