package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
)

var errReplaced = errors.New("replaced by a new connection")

// peerState is what a Transport knows about one server, across connections.
type peerState struct {
	index int
	clock peerClock
	// server is the entry of the newest layout.
	server atomic.Pointer[topology.Server]

	// mutex guards onUnresponsive, lastError, duplicate and duplicateTime, and serializes changes of session and responsive.
	mutex          sync.Mutex
	session        atomic.Pointer[session] // nil while disconnected
	responsive     atomic.Bool
	onUnresponsive chan struct{} // nil without watchers
	lastError      string
	// duplicate describes the second process with this name that was refused at duplicateTime.
	duplicate     string
	duplicateTime time.Time

	announcedAddress     atomic.Pointer[string]
	failedHandshakeCount atomic.Int32 // since the last successful one

	isInSlowStart atomic.Bool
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
	p.setResponsiveLocked(true)
	p.lastError = ""
	p.connectCount.Add(1)
}

func (p *peerState) detachSession(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastError = cause.Error()
	p.setResponsiveLocked(false)
	close(p.session.Swap(nil).detached)
}

// setResponsive reports whether it changed the state. It ignores a stale session s.
func (p *peerState) setResponsive(s *session, responsive bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.Load() == s && p.setResponsiveLocked(responsive)
}

func (p *peerState) setResponsiveLocked(responsive bool) (hasChanged bool) {
	hasChanged = p.responsive.Swap(responsive) != responsive
	if !responsive && p.onUnresponsive != nil {
		close(p.onUnresponsive)
		p.onUnresponsive = nil
	}
	return hasChanged
}

// WatchUnresponsive returns a channel that is closed when IsResponsive(peer) next becomes false.
func (t *Transport) WatchUnresponsive(peer int) <-chan struct{} {
	p := t.getPeer(peer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.onUnresponsive == nil {
		p.onUnresponsive = make(chan struct{})
	}
	return p.onUnresponsive
}

// recordError notes why an attempt to connect failed, unless another has succeeded meanwhile.
func (p *peerState) recordError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Load() == nil {
		p.lastError = err.Error()
	}
}

// IsResponsive reports whether peer is connected, answers pings, and is not far
// slower than the median peer. It is a routing hint and costs one atomic load.
func (t *Transport) IsResponsive(peer int) bool { return t.getPeer(peer).responsive.Load() }

// IsSilent reports whether peer is disconnected or leaves pings unanswered. A slow peer is unresponsive, but not silent.
func (t *Transport) IsSilent(peer int) bool {
	s := t.getPeer(peer).session.Load()
	return s == nil || s.isSilent.Load()
}

// CountReceivedBytes returns the number of bytes received from peer since the start of the process.
func (t *Transport) CountReceivedBytes(peer int) (byteCount uint64) {
	state := t.getPeer(peer)
	for class := range state.receivedBytes {
		byteCount += state.receivedBytes[class].Load()
	}
	return byteCount
}

// RoundTrip returns the smoothed round-trip time to peer, or 0 if it is unknown.
func (t *Transport) RoundTrip(peer int) time.Duration {
	return time.Duration(t.getPeer(peer).roundTrip.Load())
}

// Protocol returns the version negotiated with peer, or format.OldestProtocol while it is
// disconnected. The peer can restart with another release before the next request is sent, so a
// request that older versions would misread needs a new Method, which they refuse.
func (t *Transport) Protocol(peer int) format.Protocol {
	if s := t.getPeer(peer).session.Load(); s != nil {
		return s.protocol
	}
	return format.OldestProtocol
}

// PeerStats describes the connection to one server. Counters are cumulative over
// reconnections, and arrays are indexed by Class.
type PeerStats struct {
	Peer       int
	Connected  bool
	Responsive bool
	RoundTrip  time.Duration
	// HolderShare is the fraction of its keys that this server sends to the peer.
	HolderShare float64
	// LastError states why the peer is disconnected, if that is known.
	LastError string
	// Protocol is the connection's negotiated version.
	Protocol format.Protocol
	// DuplicateProcess is a diagnosis while a second process uses the peer's name.
	DuplicateProcess string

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
	stats := make([]PeerStats, t.CountServers())
	for index, peer := range t.listPeers() {
		stats[index] = peer.collectStats()
		if stats[index].Responsive {
			stats[index].HolderShare = float64(t.SlowStartShare(index)) / FullShare
		}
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
	if time.Since(p.duplicateTime) < duplicateReportDuration {
		stats.DuplicateProcess = p.duplicate
	}
	s := p.session.Load()
	if s == nil {
		return stats
	}
	stats.Connected = true
	stats.Protocol = s.protocol
	stats.PendingCallCount = s.calls.countCalls()
	if !s.isLocal() {
		stats.QueueDelay = s.sender.getQueueDelays()
		for class := range ClassCount {
			stats.QueuedBytes[class] = s.sender.queues[class].getSize()
		}
	}
	return stats
}
