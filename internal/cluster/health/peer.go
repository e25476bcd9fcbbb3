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
	group         atomic.Pointer[group]
	groupUptime   atomic.Int64 // median of the group, at the latest tick
	isInSlowStart atomic.Bool
	roundTrip     atomic.Int64
	delay         atomic.Int64 // see Detector.GetExpectedDelay
	isHeldDown    atomic.Bool

	// mutex guards the following fields. The atomic ones may be read without it.
	mutex             sync.Mutex
	connection        atomic.Pointer[Connection] // nil while disconnected, and for this server
	state             atomic.Int32               // the State that the pings show, which is never Busy
	unresponsiveCount atomic.Uint64
	detachCount       atomic.Uint64
	onUnresponsive    chan struct{} // nil without watchers
	processID         uint64        // of the process that announced load
	load              Load
	loadReceivedAt    time.Duration // by Detector.stalls
	detachedAt        time.Duration // by Detector.stalls
	faults            faultHistory
}

func (p *peerState) isConnected() bool { return p.connection.Load() != nil }

func (p *peerState) attachConnection(connection *Connection, processID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.processID != processID {
		p.processID = processID
		p.load = Load{}
		p.faults = faultHistory{}
		p.isHeldDown.Store(false)
	}
	p.connection.Store(connection)
	p.setStateLocked(Healthy)
}

func (p *peerState) detachConnection(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.getState() >= Silent {
		p.faults.addFault(disconnectionScore, now)
	}
	p.detachedAt = now
	p.setStateLocked(Disconnected)
	p.connection.Store(nil)
	p.detachCount.Add(1)
}

func (p *peerState) getState() State { return State(p.state.Load()) }

// setState reports whether the peer's responsiveness has changed. It ignores a connection that has been detached.
func (p *peerState) setState(connection *Connection, state State) (hasChanged bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.Load() != connection {
		return false
	}
	return p.setStateLocked(state)
}

func (p *peerState) setStateLocked(state State) (hasChanged bool) {
	if p.isHeldDown.Load() {
		state = max(state, Stuttering)
	}
	wasResponsive := p.getState().IsResponsive()
	p.state.Store(int32(state))
	if wasResponsive && !state.IsResponsive() {
		p.unresponsiveCount.Add(1)
	}
	if !state.IsResponsive() && p.onUnresponsive != nil {
		close(p.onUnresponsive)
		p.onUnresponsive = nil
	}
	return wasResponsive != state.IsResponsive()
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

// updateDelay runs at each tick. Round trips near medianRoundTrip count as equal,
// because ranking them exactly would spread validations to disks without the key in memory.
func (p *peerState) updateDelay(medianRoundTrip time.Duration) {
	load, _ := p.getLoad()
	delay := max(time.Duration(p.roundTrip.Load())-medianRoundTrip*5/4, load.overloadDelay)
	if p.isInSlowStart.Load() {
		delay = max(delay, slowStartRequestDelay)
	}
	p.delay.Store(int64(delay))
}

func (p *peerState) getLoad() (load Load, receivedAt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.load, p.loadReceivedAt
}
