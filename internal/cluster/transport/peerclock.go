package transport

import (
	"fmt"
	"sync"
	"time"

	"skerry/internal/base/stall"
	"skerry/internal/base/wire"
)

const (
	// clockSampleInterval is the largest age of the latest clock sample that precedes any
	// frame. A server that was frozen therefore learns of it before it reads a newer message.
	clockSampleInterval = 100 * time.Millisecond
	// Two monotonic clocks drift apart by at most the elapsed time divided by
	// maxDriftDivisor. That is twice the rate at which NTP may slew one of them.
	maxDriftDivisor = 1000
	// requestsClockSample is the argument of a clock frame that must be answered by another.
	requestsClockSample = 1
)

// clockSample is the payload of a clock frame.
type clockSample struct {
	monotonic time.Duration // the sender's system clock, which stops in a freeze
	wall      time.Time
	timestamp time.Duration // the sender's stall.Monitor
	echo      time.Duration // latest timestamp that the sender received on this connection, or 0
	// receivedCount is the number of samples that the sender's process has received from the receiver.
	receivedCount uint64
	uptime        time.Duration // see Transport.getUptime
	// medianRoundTrip is the median of the sender's round trips to its peers.
	medianRoundTrip time.Duration
}

func (c clockSample) encode() []byte {
	b := wire.AppendUint64(nil, uint64(c.monotonic))
	b = wire.AppendUint64(b, uint64(c.wall.UnixMicro()))
	b = wire.AppendUint64(b, uint64(c.timestamp))
	b = wire.AppendUint64(b, uint64(c.echo))
	b = wire.AppendUint64(b, c.receivedCount)
	b = wire.AppendUint64(b, uint64(c.uptime))
	return wire.AppendUint64(b, uint64(c.medianRoundTrip))
}

func decodeClockSample(payload []byte) (clockSample, error) {
	d := wire.NewDecoder(payload)
	var c clockSample
	c.monotonic = time.Duration(d.Uint64())
	c.wall = time.UnixMicro(int64(d.Uint64()))
	c.timestamp = time.Duration(d.Uint64())
	c.echo = time.Duration(d.Uint64())
	c.receivedCount = d.Uint64()
	c.uptime = time.Duration(d.Uint64())
	c.medianRoundTrip = time.Duration(d.Uint64())
	return c, d.Err()
}

// peerClock is what the samples of a peer have shown. It outlasts connections, because a long freeze ends them.
type peerClock struct {
	mutex         sync.Mutex
	receivedCount uint64 // from all of the peer's processes

	processID  uint64 // the remaining fields describe this process of the peer
	latest     clockSample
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
		c.latest = clockSample{}
		c.hasOffset = false
	}
}

// recordSample returns a lower bound of the true local time. now is the local stall.Monitor.
//
// The peer read its clock after the local clock showed sample.echo, which bounds the offset
// between the two from above. Delays, and pauses or freezes of the peer, only lower the offset.
// It exceeds the bound only if the local clock has stood still.
func (c *peerClock) recordSample(sample clockSample, now time.Duration) (earliest time.Duration) {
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

func (c *peerClock) getUptime(now time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	age := now - c.receivedAt
	if age > pongTimeout {
		return 0 // The peer is in an outage, or has just reconnected.
	}
	return c.latest.uptime + age
}

func (c *peerClock) getLatest() (processID uint64, sample clockSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processID, c.latest
}

// encodeClockFrameLocked returns a clock frame for the next batch.
func (s *sender) encodeClockFrameLocked(now time.Duration) []byte {
	payload := clockSample{
		monotonic:       now,
		wall:            s.session.transport.options.ReadWallClock(),
		timestamp:       s.session.transport.stalls.Now(),
		echo:            s.peerTimestamp,
		receivedCount:   s.session.peer.clock.getReceivedCount(),
		uptime:          s.session.transport.getUptime(),
		medianRoundTrip: s.session.transport.MedianRoundTrip(),
	}.encode()
	h := header{kind: kindClock, length: len(payload), size: len(payload), argument: s.clockArgument}
	s.clockArgument = 0
	s.nextClockSampleAt = now + clockSampleInterval
	return append(appendHeader(nil, h), payload...)
}

// sendClockSample sends a clock frame at once.
func (s *sender) sendClockSample(argument uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clockArgument |= argument
	s.nextClockSampleAt = 0
	s.requestFlushLocked(flushNow)
}

func (s *sender) setPeerTimestamp(timestamp time.Duration) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst = s.peerTimestamp == 0
	s.peerTimestamp = timestamp
	return isFirst
}

func (s *session) handleClockFrame(h header, payload []byte) {
	sample, err := decodeClockSample(payload)
	if err != nil {
		s.close(fmt.Errorf("%w: clock frame: %w", errProtocol, err))
		return
	}
	s.transport.detectEarlyFreeze(sample)
	stalls := s.transport.stalls
	stalls.AdvanceTo(s.peer.clock.recordSample(sample, stalls.Now()))
	s.transport.classifyUptime(s.peer, sample.uptime)
	s.transport.advanceConfirmedTime(sample.echo)
	isFirst := s.sender.setPeerTimestamp(sample.timestamp)
	// The first sample is answered at once, because no freeze can be detected before one has an echo.
	if h.argument == requestsClockSample || isFirst {
		s.sender.sendClockSample(0)
	}
}

// detectEarlyFreeze covers the time from the start of the process to the first sample with an echo.
// Only the wall clocks can show a freeze in it. If they merely differ, the first writes get 503.
func (t *Transport) detectEarlyFreeze(sample clockSample) {
	if sample.echo == 0 {
		return
	}
	t.earlyFreezeCheck.Do(func() {
		lag := sample.wall.Sub(t.options.ReadWallClock())
		maxSampleAge := t.stalls.Now() - sample.echo
		lead := -lag - maxSampleAge
		// A clock that was ahead conceals as much of a freeze, so any difference must expire the waiting writes.
		if difference := max(lag, lead); difference >= stall.MinDuration {
			t.stalls.AdvanceTo(t.stalls.Now() + min(max(difference, assumedFreezeDuration), time.Minute))
		}
		t.earlyFreezeCheckedAt.Store(int64(t.stalls.Now()))
	})
}

// Stalls returns this server's stall monitor, which the clocks of its peers keep correct.
func (t *Transport) Stalls() *stall.Monitor { return t.stalls }

// WallTime returns a time that the wall clock of peer has shown recently, or false if it is not connected.
func (t *Transport) WallTime(peer int) (wall time.Time, isKnown bool) {
	if peer == t.Self() {
		return t.options.ReadWallClock().Round(0), true
	}
	_, sample := t.getPeer(peer).clock.getLatest()
	return sample.wall, !sample.wall.IsZero() && t.getPeer(peer).session.Load() != nil
}
