package health

import (
	"fmt"
	"sync"
	"time"
)

// Link is what the Detector needs from one network connection. It holds no mutex during these calls.
type Link interface {
	// HasPendingCalls reports whether the peer owes a reply.
	HasPendingCalls() bool
	// TakeReceived reports whether any bytes have arrived since the previous call.
	TakeReceived() bool
	// CountRetransmittedBytes returns the bytes that TCP has sent again. It is called only after a late pong.
	CountRetransmittedBytes() uint64
	// RequestWrite causes a write soon, and with it a call of Connection.TakePing.
	RequestWrite()
	// AnnounceLoad sends Connection.TakeLoad to the peer at once.
	AnnounceLoad()
	// Close ends the network connection.
	Close(cause error)
}

// Connection receives the events of one network connection. It is safe for concurrent use.
type Connection struct {
	detector *Detector
	peer     *peerState
	link     Link

	mutex              sync.Mutex // guards probe and retransmittedBytes
	probe              probe
	retransmittedBytes uint64 // at the latest late pong
}

// NewConnection returns the Connection of link, which counts for peer from Attach to Detach.
func (d *Detector) NewConnection(peer int, link Link) *Connection {
	return &Connection{detector: d, peer: d.getPeer(peer), link: link, probe: probe{state: pingRequested}}
}

// Attach makes the peer responsive. Its previous Connection must have been detached.
func (c *Connection) Attach(processID uint64) { c.peer.attachConnection(c, processID) }

// Detach makes the peer silent.
func (c *Connection) Detach() { c.peer.detachConnection(c.detector.stalls.Now()) }

// TakePing reports whether the write that starts at now, by the connection's own clock, must include a ping.
func (c *Connection) TakePing(now time.Duration, hasPendingCalls bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probe.takePing(now, hasPendingCalls)
}

// RecordPong accounts for the answer to the ping of TakePing(sentAt).
func (c *Connection) RecordPong(sentAt, now time.Duration) {
	if c.updateRoundTrip(sentAt, now) && c.updateRetransmissions(c.link.CountRetransmittedBytes()) {
		c.peer.recordLoss(c.detector.stalls.Now())
	}
}

func (c *Connection) updateRoundTrip(sentAt, now time.Duration) (isLate bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isLate = c.probe.stateAge > stallTimeout
	c.probe.recordPong(now-sentAt, now)
	c.peer.roundTrip.Store(int64(c.probe.roundTrip))
	return isLate
}

func (c *Connection) updateRetransmissions(byteCount uint64) (hasGrown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasGrown = byteCount > c.retransmittedBytes
	c.retransmittedBytes = byteCount
	return hasGrown
}

// RecordLoad accounts for an announcement of the peer.
func (c *Connection) RecordLoad(load Load) {
	c.peer.setLoad(load, c.detector.stalls.Now())
	c.peer.classifyUptime(load.uptime)
}

// advanceTick updates the peer's health, and sends a ping if one is due.
func (c *Connection) advanceTick(medianRoundTrip time.Duration) {
	c.peer.updateDelay(medianRoundTrip)
	health, isPingDue := c.advanceProbe(c.link.HasPendingCalls(), c.link.TakeReceived(), medianRoundTrip)
	if isPingDue {
		c.link.RequestWrite()
	}
	if health == Disconnected {
		c.link.Close(fmt.Errorf("ping unanswered for %v", disconnectTimeout))
	}
	if c.peer.setState(c, health) {
		c.detector.logger.Info("peer health changed", "peer", c.peer.index, "health", c.peer.getState(), "round_trip", c.detector.RoundTrip(c.peer.index))
	}
}

func (c *Connection) advanceProbe(hasPendingCalls, hasReceived bool, medianRoundTrip time.Duration) (health State, isPingDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.probe.probePendingCalls(hasPendingCalls)
	health = c.probe.advanceTick(hasReceived, medianRoundTrip)
	return health, c.probe.state == pingRequested
}

func (c *Connection) isStuttering() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probe.stallCount >= stutterStallCount
}

func (c *Connection) watchForStalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.probe.remainingWatchTime = stallMemory
}
