package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

var errReplaced = errors.New("replaced by a new connection")

// peerState is what a Transport knows about one server, across connections.
type peerState struct {
	index int
	clock peerClock

	// mutex guards lastError and serializes changes of session and responsive.
	mutex      sync.Mutex
	session    atomic.Pointer[session] // nil while disconnected
	responsive atomic.Bool
	lastError  string

	roundTrip     atomic.Int64
	connectCount  atomic.Uint64
	writeCount    atomic.Uint64
	sentBytes     [ClassCount]atomic.Uint64
	receivedBytes [ClassCount]atomic.Uint64
}

// attachSession makes s the current session. It first closes the previous one
// and waits for it, so that two read loops never deliver one peer's messages.
func (p *peerState) attachSession(s *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for previous := p.session.Load(); previous != nil; previous = p.session.Load() {
		p.mutex.Unlock()
		previous.close(errReplaced)
		<-previous.detached
		p.mutex.Lock()
	}
	p.session.Store(s)
	p.responsive.Store(true)
	p.lastError = ""
	p.connectCount.Add(1)
}

func (p *peerState) detachSession() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.responsive.Store(false)
	close(p.session.Swap(nil).detached)
}

// setResponsive reports whether it changed the state. It ignores a stale session s.
func (p *peerState) setResponsive(s *session, responsive bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.Load() == s && p.responsive.Swap(responsive) != responsive
}

func (p *peerState) recordError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastError = err.Error()
}

// IsResponsive reports whether peer is connected, answers pings, and is not far
// slower than the median peer. It is a routing hint and costs one atomic load.
func (t *Transport) IsResponsive(peer int) bool { return t.peers[peer].responsive.Load() }

// RoundTrip returns the smoothed round-trip time to peer, or 0 if it is unknown.
func (t *Transport) RoundTrip(peer int) time.Duration {
	return time.Duration(t.peers[peer].roundTrip.Load())
}

// PeerStats describes the connection to one server. Counters are cumulative over
// reconnections, and arrays are indexed by Class.
type PeerStats struct {
	Peer       int
	Connected  bool
	Responsive bool
	RoundTrip  time.Duration
	// LastError states why the peer is disconnected, if that is known.
	LastError string

	ConnectCount  uint64
	WriteCount    uint64
	SentBytes     [ClassCount]uint64
	ReceivedBytes [ClassCount]uint64

	QueuedBytes      [ClassCount]int
	PendingCallCount int
	// QueueDelay is the smoothed time that a message waits in the send queue.
	QueueDelay [ClassCount]time.Duration
}

// PeerStats returns one entry per server, this one included, in index order.
func (t *Transport) PeerStats() []PeerStats {
	stats := make([]PeerStats, len(t.peers))
	for index, peer := range t.peers {
		stats[index] = peer.collectStats()
	}
	return stats
}

func (p *peerState) collectStats() PeerStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := PeerStats{
		Peer:         p.index,
		Responsive:   p.responsive.Load(),
		RoundTrip:    time.Duration(p.roundTrip.Load()),
		LastError:    p.lastError,
		ConnectCount: p.connectCount.Load(),
		WriteCount:   p.writeCount.Load(),
	}
	for class := range ClassCount {
		stats.SentBytes[class] = p.sentBytes[class].Load()
		stats.ReceivedBytes[class] = p.receivedBytes[class].Load()
	}
	s := p.session.Load()
	if s == nil {
		return stats
	}
	stats.Connected = true
	stats.PendingCallCount = s.calls.countCalls()
	if !s.isLocal() {
		stats.QueueDelay = s.sender.getQueueDelays()
		for class := range ClassCount {
			stats.QueuedBytes[class] = s.sender.queues[class].getSize()
		}
	}
	return stats
}
