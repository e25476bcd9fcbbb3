// Package replica is the registry of a server's disks. For each incarnation of a disk it assembles a replica
// from packages voter, catchup and purge, and it routes requests and local calls to the replica of their set.
package replica

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/erasure"
	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/purge"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

// reopenDelay separates two incarnations of a disk.
const reopenDelay = 100 * time.Millisecond

// Options configures a Registry.
type Options struct {
	Transport *transport.Transport
	Sets      *quorum.Sets
	Locks     *lock.Manager
	Pacer     catchup.Pacer
	Logger    *slog.Logger

	CatchUpLimits catchup.Limits

	// voter.Options describes these functions.
	GetStoredEpoch     func() uint64
	WaitForStoredEpoch func(ctx context.Context, epoch uint64, timeout time.Duration)
}

// attachment is an open disk. It runs one replica after another, one per incarnation.
type attachment struct {
	votingWakeup worker.Wakeup
	store        *disk.Store
	queue        *repairqueue.Queue
	replica      atomic.Pointer[replica] // nil while none runs
	cancel       context.CancelFunc
	stopped      chan struct{}
}

// Registry runs the replicas of one server's disks.
type Registry struct {
	options     Options
	sets        *quorum.Sets
	attachments growing.Array[atomic.Pointer[attachment]] // by set
	codec       *erasure.Codec
	fences      growing.Array[epochFence] // by set
	workers     worker.Pool
}

// NewRegistry registers the replica methods on the transport.
func NewRegistry(options Options) *Registry {
	g := &Registry{
		options: options, sets: options.Sets,
		codec: erasure.NewCodec(options.Sets.Layout.Current().Geometry.DiskCount),
	}
	registerHandlers(g, voter.ListHandlers(), func(r *replica) *voter.Voter { return r.voter })
	registerHandlers(g, catchup.ListHandlers(), func(r *replica) *catchup.Source { return r.source })
	registerHandlers(g, purge.ListHandlers(), func(r *replica) *purge.Purger { return r.purger })
	options.Transport.HandleBundles(rpc.WriteRecordBundle, rpc.WriteRecord, g.workers.Go)
	options.Transport.Handle(rpc.ScanBatch, func(request *transport.Request) { g.handleScanBatch(request, (*voter.Voter).AnswerScan) })
	options.Transport.Handle(rpc.ScanBatchFromMemory, func(request *transport.Request) { g.handleScanBatch(request, (*voter.Voter).AnswerScanFromMemory) })
	return g
}

func (g *Registry) findReplica(set int) *replica {
	if a := g.attachments.At(set).Load(); a != nil {
		return a.replica.Load()
	}
	return nil
}

func (g *Registry) findVotingReplica(set int) (*replica, error) {
	if r := g.findReplica(set); r != nil && r.voter.IsVoting() {
		return r, nil
	}
	return nil, fmt.Errorf("local disk of set=%d: %w", set, errcode.NotVoting)
}

// Attach makes store join its set, catch up and vote.
func (g *Registry) Attach(store *disk.Store) {
	set := g.sets.Get(store.Identity().Set)
	ctx, cancel := context.WithCancel(context.Background())
	queue, err := repairqueue.Load(store)
	if err != nil {
		g.options.Logger.Warn("the disk will be scanned for pending repairs", "set", set.Index, "cause", err)
	}
	a := &attachment{store: store, queue: queue, votingWakeup: worker.NewWakeup(), cancel: cancel, stopped: make(chan struct{})}
	g.attachments.At(set.Index).Store(a)
	go func() {
		defer close(a.stopped)
		for ctx.Err() == nil && store.Err() == nil {
			if err := g.runIncarnation(ctx, set, a); ctx.Err() == nil {
				g.options.Logger.Warn("disk stopped voting", "set", set.Index, "cause", err)
				clock.Sleep(ctx, reopenDelay)
			}
		}
	}()
}

func (g *Registry) runIncarnation(ctx context.Context, set *quorum.Set, a *attachment) error {
	r, err := g.openReplica(set, a)
	if err != nil {
		return err
	}
	a.replica.Store(r)
	defer a.replica.Store(nil)
	defer r.voter.Close()
	return r.follower.Run(ctx)
}

// Detach stops the replica of set, if any.
func (g *Registry) Detach(set int) {
	a := g.attachments.At(set).Swap(nil)
	if a == nil {
		return
	}
	a.cancel()
	a.store.WaitForUsers(func() { <-a.stopped })
	if r := a.replica.Load(); r != nil {
		r.voter.Close() // Its catch-up is in a hung system call.
	} else {
		<-a.stopped
	}
}

// Close detaches every disk.
func (g *Registry) Close() {
	for set := range g.attachments.List() {
		g.Detach(set)
	}
	g.workers.Close()
}

// Store returns this server's disk of set, or nil if it is offline.
func (g *Registry) Store(set int) *disk.Store {
	if a := g.attachments.At(set).Load(); a != nil {
		return a.store
	}
	return nil
}

// GetVotingWakeup returns a Wakeup for one receiver, which is sent whenever the attached disk of set starts to vote.
func (g *Registry) GetVotingWakeup(set int) worker.Wakeup {
	if attached := g.attachments.At(set).Load(); attached != nil {
		return attached.votingWakeup
	}
	return worker.NewWakeup()
}

// RepairQueue returns the queue of the local disk of set, or nil if none is attached.
func (g *Registry) RepairQueue(set int) *repairqueue.Queue {
	if attached := g.attachments.At(set).Load(); attached != nil {
		return attached.queue
	}
	return nil
}

// Sets returns this server's connection to every set.
func (g *Registry) Sets() *quorum.Sets { return g.sets }

// View returns this server's state of set.
func (g *Registry) View(set int) *quorum.View { return g.sets.Get(set).View }

// DeclareLost records the operator's statement that a disk will not return with
// its data, so that its peers stop waiting for it. A disk that does return starts
// a new incarnation, which ends the declaration.
func (g *Registry) DeclareLost(ctx context.Context, set, position int) error {
	view := g.View(set)
	if known := view.State().Incarnations[position]; !known.IsLost() {
		view.RaiseIncarnation(position, known.NextLost())
	}
	if r := g.findReplica(set); r != nil {
		return r.voter.SyncMembership(ctx)
	}
	return nil
}
