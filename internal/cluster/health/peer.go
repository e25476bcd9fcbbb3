package health

import (
	"sync"
	"sync/atomic"
	"time"
)

// peerState is what a Detector knows about one server, across connections.
type peerState struct {
	index         int
	isServing     atomic.Bool // by the newest layout
	isInSlowStart atomic.Bool
	roundTrip     atomic.Int64

	// mutex guards the following fields. The atomic ones may be read without it.
	mutex          sync.Mutex
	connection     atomic.Pointer[Connection] // nil while disconnected, and for this server
	isResponsive   atomic.Bool
	onUnresponsive chan struct{} // nil without watchers
	processID      uint64        // of the process that announced load
	load           Load
	loadReceivedAt time.Duration // by Detector.stalls
}

func (p *peerState) isConnected() bool { return p.connection.Load() != nil }

func (p *peerState) attachConnection(connection *Connection, processID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.processID != processID {
		p.processID = processID
		p.load = Load{}
	}
	p.connection.Store(connection)
	p.setResponsiveLocked(true)
}

func (p *peerState) detachConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setResponsiveLocked(false)
	p.connection.Store(nil)
}

// setResponsive reports whether it changed the state. It ignores a connection that has been detached.
func (p *peerState) setResponsive(connection *Connection, isResponsive bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.Load() != connection {
		return false
	}
	return p.setResponsiveLocked(isResponsive)
}

func (p *peerState) setResponsiveLocked(isResponsive bool) (hasChanged bool) {
	hasChanged = p.isResponsive.Swap(isResponsive) != isResponsive
	if !isResponsive && p.onUnresponsive != nil {
		close(p.onUnresponsive)
		p.onUnresponsive = nil
	}
	return hasChanged
}

func (p *peerState) watchUnresponsive() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.onUnresponsive == nil {
		p.onUnresponsive = make(chan struct{})
	}
	return p.onUnresponsive
}

func (p *peerState) setLoad(load Load, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.load = load
	p.loadReceivedAt = now
}

func (p *peerState) getLoad() (load Load, receivedAt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.load, p.loadReceivedAt
}
