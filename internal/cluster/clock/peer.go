package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// Two monotonic clocks drift apart by at most the elapsed time divided by
// maxDriftDivisor. That is twice the rate at which NTP may slew one of them.
const maxDriftDivisor = 1000

// peerClock is what the samples of a peer have shown. It outlasts connections, because a long freeze ends them.
type peerClock struct {
	isConnected atomic.Bool

	mutex         sync.Mutex
	receivedCount uint64 // from all of the peer's processes

	processID  uint64 // the remaining fields describe this process of the peer
	latest     Sample
	receivedAt time.Duration // of latest, by the local stall.Monitor
	// maxOffset bounds the peer's monotonic clock minus the local stall.Monitor, if hasOffset.
	maxOffset time.Duration
	hasOffset bool
}

// setProcess forgets the samples of any other process.
func (c *peerClock) setProcess(processID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.processID != processID {
		c.processID = processID
		c.latest = Sample{}
		c.hasOffset = false
	}
}

// recordSample returns a lower bound of the true local time. now is the local stall.Monitor.
//
// The peer read its clock after the local clock showed sample.echo, which bounds the offset
// between the two from above. Delays, and pauses or freezes of the peer, only lower the offset.
// It exceeds the bound only if the local clock has stood still.
func (c *peerClock) recordSample(sample Sample, now time.Duration) (earliest time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasOffset {
		c.maxOffset += (sample.monotonic - c.latest.monotonic) / maxDriftDivisor
		earliest = sample.monotonic - c.maxOffset
	}
	offset := sample.monotonic - sample.echo
	if sample.echo != 0 && (!c.hasOffset || offset < c.maxOffset) {
		c.maxOffset = offset
		c.hasOffset = true
	}
	c.latest = sample
	c.receivedAt = max(now, earliest)
	c.receivedCount++
	return earliest
}

func (c *peerClock) getReceivedCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.receivedCount
}

func (c *peerClock) getLatest() (processID uint64, sample Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processID, c.latest
}

// estimateWallTime advances the latest sample by the offset between the monotonic clocks. The time
// of its receipt would not do, because a sample can wait in a socket buffer. now is the local stall.Monitor.
func (c *peerClock) estimateWallTime(now time.Duration) (wall time.Time, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sampleAge := now + c.maxOffset - c.latest.monotonic
	return c.latest.wall.Add(sampleAge), c.hasOffset
}
