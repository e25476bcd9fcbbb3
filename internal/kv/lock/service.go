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
	lastLoss   atomic.Uint64 // value of Service.lossCount after the latest loss
}

// Stats counts events since the start of the process.
type Stats struct {
	GrantedCount int    // key locks that this server's disks have granted now
	RefreshCount uint64 // refreshes answered by lock servers
	ExpiryCount  uint64 // leases that this lock server expired
	LossCount    uint64 // leases that this holder lost
}

// Service is one server's lock server and lease holder.
type Service struct {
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

// NewService registers the lock methods on t.
func NewService(t *transport.Transport, layout *topology.Tracker, logger *slog.Logger) *Service {
	s := &Service{
		transport: t, layout: layout, logger: logger, bootID: rand.Uint64() | 1,
		pins: pinState{granted: map[string][]pinGrant{}, held: map[uint64]heldPin{}},
		stop: make(chan struct{}),
	}
	t.Handle(rpc.RefreshLeases, s.handleRefresh)
	t.Handle(rpc.Pin, s.handlePin)
	t.Handle(rpc.Unpin, s.handleUnpin)
	t.Handle(rpc.CheckPin, s.handleCheckPin)
	return s
}

// Start begins to refresh and expire leases.
func (s *Service) Start() {
	s.running.Go(func() { s.runPeriodically(s.sendRefreshes) })
	s.running.Go(func() { s.runPeriodically(s.expireLeases) })
}

// Close stops refreshing, so that this server's remaining locks expire.
func (s *Service) Close() {
	close(s.stop)
	s.running.Wait()
}

func (s *Service) runPeriodically(task func()) {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		task()
		select {
		case <-s.stop:
			return
		case <-ticker.C:
		}
	}
}

func (s *Service) sendRefreshes() {
	message, startTime := wire.AppendUint64(nil, s.bootID), time.Now()
	for server := range s.transport.CountServers() {
		s.transport.Go(server, transport.Control, rpc.RefreshLeases, leaseIntervalCount*refreshInterval,
			func(payload transport.Payload, err error) {
				if err == nil {
					s.recordRefresh(server, wire.NewDecoder(payload.Bytes).Uint64(), time.Since(startTime))
				}
			}, message)
	}
}

func (s *Service) recordRefresh(server int, generation uint64, roundTrip time.Duration) {
	s.refreshCount.Add(1)
	if s.ObserveRefresh != nil && server != s.transport.Self() {
		s.ObserveRefresh(roundTrip)
	}
	if previous := s.held.At(server).generation.Swap(generation); previous != 0 && previous != generation {
		s.held.At(server).lastLoss.Store(s.lossCount.Add(1))
		s.restorePins(server)
	}
}

// BootID identifies this process.
func (s *Service) BootID() uint64 { return s.bootID }

// LossCount returns the number of leases lost so far, for use with HasLostLease.
func (s *Service) LossCount() uint64 { return s.lossCount.Load() }

// HasLostLease reports whether server dropped this holder's locks after LossCount returned since.
func (s *Service) HasLostLease(server int, since uint64) bool {
	return s.held.At(server).lastLoss.Load() > since
}

func (s *Service) handleRefresh(request *transport.Request) {
	bootID := wire.NewDecoder(request.Payload.Bytes).Uint64()
	s.mutex.Lock()
	lease := s.granted.At(request.From)
	if lease.bootID == 0 || lease.bootID == bootID {
		lease.bootID, lease.missedTicks = bootID, 0
	} else {
		// The holder restarted. The next tick drops the locks of its previous process.
		lease.missedTicks = leaseIntervalCount
	}
	generation := s.bootID + lease.generation // never 0, and new after a restart
	s.mutex.Unlock()
	request.Reply(wire.AppendUint64(nil, generation))
}

func (s *Service) expireLeases() {
	var expired []int
	s.mutex.Lock()
	for server := range s.transport.CountServers() {
		lease := s.granted.At(server)
		lease.missedTicks++
		if lease.missedTicks == leaseIntervalCount+1 {
			if lease.bootID != 0 {
				s.expiryCount.Add(1)
				s.logger.Warn("lease expired", "holder", server)
			}
			lease.bootID, lease.generation = 0, lease.generation+2
			expired = append(expired, server)
		}
	}
	tables := s.tables
	s.mutex.Unlock()
	for _, server := range expired {
		s.dropPins(server)
		for _, table := range tables {
			table.dropHolder(server)
		}
	}
	for _, table := range tables {
		table.dropOldEntries(time.Now())
	}
}

// Stats returns the current counters.
func (s *Service) Stats() Stats {
	stats := Stats{
		RefreshCount: s.refreshCount.Load(), ExpiryCount: s.expiryCount.Load(),
		LossCount: s.lossCount.Load(),
	}
	s.mutex.Lock()
	tables := s.tables
	s.mutex.Unlock()
	for _, table := range tables {
		stats.GrantedCount += table.countEntries()
	}
	return stats
}
