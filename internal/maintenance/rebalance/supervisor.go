// Package rebalance moves slots until each set has its share of them, and empties retiring sets.
//
// One server of each source set runs that set's moves. The choice needs no agreement: every step
// is idempotent or a compare-and-swap, so a second mover only repeats work. No request waits for a
// mover either. docs/protocol.md describes the protocol.
package rebalance

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/disk"
)

const (
	// pollInterval is how soon a server takes over from a failed mover, or notices that a move may continue.
	pollInterval  = 500 * time.Millisecond
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// idleInterval applies where only a new layout brings work, which ends the wait.
	idleInterval = time.Hour
)

// Supervisor runs the moves from the sets of one server's disks.
type Supervisor struct {
	services     local.Services
	layoutRecord topology.Updater
	movers       growing.Array[atomic.Pointer[mover]] // by set
}

// NewSupervisor registers its methods on t, so it must precede Transport.Start.
func NewSupervisor(services local.Services, t *transport.Transport, layoutRecord topology.Updater) *Supervisor {
	s := &Supervisor{services: services, layoutRecord: layoutRecord}
	t.Handle(rpc.ReportSet, s.handleReportSet)
	t.Handle(rpc.AnnounceOverwrite, s.handleOverwrite)
	return s
}

// Attach starts the tasks of store, which must already be attached to the replica service.
func (s *Supervisor) Attach(store *disk.Store) {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	m := &mover{
		Disk: local.NewDisk(s.services, store), layoutRecord: s.layoutRecord, reportLimiter: rate.NewLimiter(rate.Every(pace.SetStateInterval), 1),
		passes: map[uint64]*importPass{}, completionEpochs: map[uint64]uint64{},
	}
	m.stop = func() {
		cancel()
		store.WaitForUsers(tasks.Wait)
	}
	for _, task := range []worker.Task{
		{Name: "slot move", Step: m.repeatOnNewLayout(m.runMoveStep)},
		{Name: "drop of moved records", Step: m.repeatOnNewLayout(m.runDropStep)},
	} {
		task.Backoff = clock.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
		task.Logger = m.Logger
		task.Owner = fair.Move
		tasks.Go(func() { task.Run(ctx) })
	}
	s.movers.At(m.Set.Index).Store(m)
}

// Detach stops the tasks of this server's disk of set, if any, and waits for them unless the disk hangs.
func (s *Supervisor) Detach(set int) {
	if m := s.movers.At(set).Swap(nil); m != nil {
		m.stop()
	}
}

// Close detaches every disk.
func (s *Supervisor) Close() {
	for set := range s.movers.List() {
		s.Detach(set)
	}
}

// ListProgress describes the moves that this server runs or cannot start. It does no I/O.
func (s *Supervisor) ListProgress() (moves []health.MoveProgress) {
	for set := range s.movers.List() {
		if m := s.movers.At(set).Load(); m != nil {
			moves = append(moves, m.progress.listMoves(set)...)
		}
	}
	return moves
}
