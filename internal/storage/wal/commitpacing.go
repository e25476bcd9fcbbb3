package wal

import (
	"time"

	"skerry/internal/storage/pagecache"
)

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

// Each group is padded to a block. A disk that commits as fast as tiny records arrive writes mostly padding, and must
// compact that later. So it limits the rate of small commits, which delays a write by a millisecond at most.
// Three times the design load needs 700 commits a second. See journal/bulk-load.md.
const (
	maxSmallCommitRate  = 1000
	maxSmallCommitBurst = 256
	maxSmallCommitSize  = 16 * pagecache.BlockSize
)

// paceCommit delays the next commit, so that further entries share it.
func (c *committer) paceCommit() {
	l := c.log
	// On a rotating disk, entries accumulate while the commit waits for the scheduler.
	if l.options.GetRoundTrip == nil || l.device.Scheduler.IsRotating() {
		return
	}
	interval := min(l.options.GetRoundTrip().Round(commitIntervalStep), maxCommitInterval)
	if interval > 0 && c.lastDuration >= minPacedCommitDuration {
		time.Sleep(interval - time.Duration(time.Now().UnixNano())%interval)
	} else if size := l.GetPendingSize(); size > 0 && size <= maxSmallCommitSize {
		time.Sleep(c.smallCommits.Reserve().Delay())
	}
}
