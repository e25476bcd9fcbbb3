package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/cluster/health"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
)

var errReplaced = errors.New("replaced by a new connection")

// peerState is what a Transport knows about one server, across connections.
type peerState struct {
	index int
	// server is the entry of the newest layout.
	server atomic.Pointer[topology.Server]

	// mutex guards lastError, duplicate and duplicateTime, and serializes changes of session.
	mutex     sync.Mutex
	session   atomic.Pointer[session] // nil while disconnected
	lastError string
	// duplicate describes the second process with this name that was refused at duplicateTime.
	duplicate     string
	duplicateTime time.Time

	announcedAddress     atomic.Pointer[string]
	failedHandshakeCount atomic.Int32 // since the last successful one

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
	s.transport.clusterClock.RecordConnect(p.index, s.conn.processID)
	s.health.Attach(s.conn.processID)
	p.lastError = ""
	p.connectCount.Add(1)
}

func (p *peerState) detachSession(s *session, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastError = cause.Error()
	s.health.Detach()
	s.transport.clusterClock.RecordDisconnect(p.index)
	p.session.Store(nil)
	close(s.detached)
}

// recordError notes why an attempt to connect failed, unless another has succeeded meanwhile.
func (p *peerState) recordError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Load() == nil {
		p.lastError = err.Error()
	}
}

// CountReceivedBytes returns the number of bytes received from peer since the start of the process.
func (t *Transport) CountReceivedBytes(peer int) (byteCount uint64) {
	state := t.getPeer(peer)
	for class := range state.receivedBytes {
		byteCount += state.receivedBytes[class].Load()
	}
	return byteCount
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
	Health     health.State
	// UnresponsiveCount is the number of times that Responsive became false.
	UnresponsiveCount uint64
	RoundTrip         time.Duration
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
		stats[index].Health = t.health.GetState(index)
		stats[index].Responsive = stats[index].Health.IsResponsive()
		stats[index].UnresponsiveCount = t.health.CountUnresponsive(index)
		stats[index].RoundTrip = t.health.RoundTrip(index)
		if stats[index].Responsive {
			stats[index].HolderShare = float64(t.health.SlowStartShare(index)) / health.FullShare
		}
	}
	return stats
}

func (p *peerState) collectStats() PeerStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := PeerStats{
		Peer:         p.index,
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
