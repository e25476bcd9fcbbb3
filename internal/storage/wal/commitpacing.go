package wal

import "time"

// A commit costs about 0.2 ms of CPU time however few entries it has. While the round trips between
// servers take milliseconds, a server therefore starts the commits of all its disks together, once per
// round trip. That adds at most a quarter to the mean latency of a write, which needs two round trips,
// and nothing on an idle local network. See journal/blocking-disk-calls.md.
const (
	// commitIntervalStep keeps the disks aligned while the round trip fluctuates.
	commitIntervalStep = 2 * time.Millisecond
	maxCommitInterval  = 4 * commitIntervalStep
	// A faster commit has not reached a device, and is cheaper than waiting.
	minPacedCommitDuration = 100 * time.Microsecond
)

// waitForCommitInterval delays a commit that follows one of previousDuration.
func (l *Log) waitForCommitInterval(previousDuration time.Duration) {
	if l.options.GetRoundTrip == nil || previousDuration < minPacedCommitDuration {
		return
	}
	interval := min(l.options.GetRoundTrip().Round(commitIntervalStep), maxCommitInterval)
	// On a rotating disk, entries accumulate while the commit waits for the scheduler.
	if interval > 0 && !l.device.Scheduler.IsRotating() {
		time.Sleep(interval - time.Duration(time.Now().UnixNano())%interval)
	}
}
