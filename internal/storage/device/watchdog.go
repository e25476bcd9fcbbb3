package device

import (
	"fmt"
	"os"
	"time"
)

const (
	watchdogPeriod = 250 * time.Millisecond
	// stuckCallDuration exceeds the longest flush of a healthy hard disk.
	stuckCallDuration = time.Second
	// minWatchdogTickCount is the smallest number of ticks in a timeout. The watchdog counts
	// ticks, not elapsed time, so a pause of the process is not attributed to the disk.
	minWatchdogTickCount = 10
)

// RunWatchdog watches calls that have not returned. It takes the device offline if one lasts longer than timeout.
func (d *Device) RunWatchdog(timeout time.Duration, done <-chan struct{}) {
	period := min(watchdogPeriod, timeout/minWatchdogTickCount)
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for callAge := time.Duration(0); callAge < timeout; {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		if previous := (d.epoch.Load() + 1) % 2; d.activeCalls[previous].Load() == 0 {
			d.epoch.Add(1)
			callAge = 0
		} else {
			callAge += period
		}
		d.hasStuckCall.Store(callAge >= stuckCallDuration)
	}
	_ = d.Stop(fmt.Errorf("a system call exceeded IOTimeout=%v: %w", timeout, os.ErrDeadlineExceeded))
	close(d.Hung)
}

// GetDelay returns 0 unless a running call, or most recent ones, took far longer than on any healthy device.
func (d *Device) GetDelay() time.Duration {
	if d.hasStuckCall.Load() {
		return stuckCallDuration
	}
	return max(d.Scheduler.GetDeviceDelay(), d.flashScheduler.GetDeviceDelay())
}
