// Package lock implements Skerry's majority locks: one refreshed lease per server
// pair, each disk's table of key locks and fencing tokens, and pins on data IDs.
//
// Leases and timeouts decide only liveness. Safety rests on the fencing tokens.
package lock

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/growing"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

const (
	refreshInterval = 250 * time.Millisecond
	// A lease expires after this many whole intervals without a refresh. The lock
	// server counts its own ticks, so its own pause is not held against a holder.
	leaseIntervalCount = 4
)

// Mode is the kind of a lock.
type Mode uint8

// Any number of read locks, or one write lock, can be held on a name.
const (
	Read Mode = iota
	Write
)

func (m Mode) String() string {
	if m == Write {
		return "write"
	}
	return "read"
}

// grantedLease is this lock server's view of one holder.
type grantedLease struct {
	bootID      uint64 // of the holder's process; 0 before the first refresh
	generation  uint64 // changes whenever the holder's locks are dropped
	missedTicks int
}

// heldLease is this holder's view of one lock server.
type heldLease struct {
	generation atomic.Uint64
	lastLoss   atomic.Uint64 // value of Manager.lossCount after the latest loss
}

// Stats counts events since the start of the process.
type Stats struct {
	GrantedCount int    // key locks that this server's disks have granted now
	RefreshCount uint64 // refreshes answered by lock servers
	ExpiryCount  uint64 // leases that this lock server expired
	LossCount    uint64 // leases that this holder lost
}

// Manager is one server's lock server and lease holder.
type Manager struct {
	// ObserveRefresh, if set before Start, receives the round trip of each refresh.
	ObserveRefresh func(time.Duration)

	transport *transport.Transport
	layout    *topology.Tracker
	logger    *slog.Logger
	bootID    uint64
	held      growing.Array[heldLease] // by server
	pins      pinState

	refreshCount, expiryCount, lossCount atomic.Uint64

	mutex   sync.Mutex                  // protects granted and tables
	granted growing.Array[grantedLease] // by server
	tables  []*Table

	stop    chan struct{}
	running sync.WaitGroup
}

// NewManager registers the lock methods on t.
func NewManager(t *transport.Transport, layout *topology.Tracker, logger *slog.Logger) *Manager {
	m := &Manager{
		transport: t, layout: layout, logger: logger, bootID: rand.Uint64() | 1,
		pins: pinState{granted: map[string][]pinGrant{}, held: map[uint64]heldPin{}},
		stop: make(chan struct{}),
	}
	t.Handle(rpc.RefreshLeases, m.handleRefresh)
	t.Handle(rpc.Pin, m.handlePin)
	t.Handle(rpc.Unpin, m.handleUnpin)
	t.Handle(rpc.CheckPin, m.handleCheckPin)
	t.Handle(rpc.RetainPin, m.handleRetainPin)
	return m
}

// Start begins to refresh and expire leases.
func (m *Manager) Start() {
	m.running.Go(func() { m.runPeriodically(m.sendRefreshes) })
	m.running.Go(func() { m.runPeriodically(m.expireLeases) })
}

// Close stops refreshing, so that this server's remaining locks expire.
func (m *Manager) Close() {
	close(m.stop)
	m.running.Wait()
}

func (m *Manager) runPeriodically(task func()) {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		task()
		select {
		case <-m.stop:
			return
		case <-ticker.C:
		}
	}
}

func (m *Manager) sendRefreshes() {
	message, startTime := wire.AppendUint64(nil, m.bootID), time.Now()
	for server := range m.transport.CountServers() {
		m.transport.Go(server, transport.Control, rpc.RefreshLeases, leaseIntervalCount*refreshInterval,
			func(payload transport.Payload, err error) {
				if err == nil {
					m.recordRefresh(server, wire.NewDecoder(payload.Bytes).Uint64(), time.Since(startTime))
				}
			}, message)
	}
}

func (m *Manager) recordRefresh(server int, generation uint64, roundTrip time.Duration) {
	m.refreshCount.Add(1)
	if m.ObserveRefresh != nil && server != m.transport.Self() {
		m.ObserveRefresh(roundTrip)
	}
	if previous := m.held.At(server).generation.Swap(generation); previous != 0 && previous != generation {
		m.held.At(server).lastLoss.Store(m.lossCount.Add(1))
		m.restorePins(server)
		m.shareRetainedPins(server)
	}
}

// BootID identifies this process.
func (m *Manager) BootID() uint64 { return m.bootID }

// LossCount returns the number of leases lost so far, for use with HasLostLease.
func (m *Manager) LossCount() uint64 { return m.lossCount.Load() }

// HasLostLease reports whether server dropped this holder's locks after LossCount returned since.
func (m *Manager) HasLostLease(server int, since uint64) bool {
	return m.held.At(server).lastLoss.Load() > since
}

func (m *Manager) handleRefresh(request *transport.Request) {
	bootID := wire.NewDecoder(request.Payload.Bytes).Uint64()
	m.mutex.Lock()
	lease := m.granted.At(request.From)
	if lease.bootID == 0 || lease.bootID == bootID {
		lease.bootID, lease.missedTicks = bootID, 0
	} else {
		// The holder restarted. The next tick drops the locks of its previous process.
		lease.missedTicks = leaseIntervalCount
	}
	generation := m.bootID + lease.generation // never 0, and new after a restart
	m.mutex.Unlock()
	request.Reply(wire.AppendUint64(nil, generation))
}

func (m *Manager) expireLeases() {
	var expired []int
	m.mutex.Lock()
	for server := range m.transport.CountServers() {
		lease := m.granted.At(server)
		lease.missedTicks++
		if lease.missedTicks == leaseIntervalCount+1 {
			if lease.bootID != 0 {
				m.expiryCount.Add(1)
				m.logger.Warn("lease expired", "holder", server)
			}
			lease.bootID, lease.generation = 0, lease.generation+2
			expired = append(expired, server)
		}
	}
	tables := m.tables
	m.mutex.Unlock()
	for _, server := range expired {
		m.dropPins(server)
		for _, table := range tables {
			table.dropHolder(server)
		}
	}
	for _, table := range tables {
		table.dropOldEntries(time.Now())
	}
}

// Stats returns the current counters.
func (m *Manager) Stats() Stats {
	stats := Stats{
		RefreshCount: m.refreshCount.Load(), ExpiryCount: m.expiryCount.Load(),
		LossCount: m.lossCount.Load(),
	}
	m.mutex.Lock()
	tables := m.tables
	m.mutex.Unlock()
	for _, table := range tables {
		stats.GrantedCount += table.countEntries()
	}
	return stats
}
