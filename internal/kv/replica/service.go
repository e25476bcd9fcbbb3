// Package replica makes a disk a member of its erasure set. A replica grants
// locks, accepts fenced writes and validates reads. After every start it catches
// up with its peers before it votes, and it keeps copying the writes it misses.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/base/erasure"
	"skerry/internal/base/growing"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

const (
	// reopenDelay separates two incarnations of a disk.
	reopenDelay         = 100 * time.Millisecond
	replyPrefixCapacity = 256
)

// Pacer limits the rate of the catch-up or rebuild of a set's local disk.
type Pacer interface {
	// Throttle pauses in proportion to the duration of the preceding work.
	Throttle(ctx context.Context, set int, worked time.Duration)
	// AdmitRecords waits until a batch may be copied, and returns its size, at most maxCount.
	AdmitRecords(ctx context.Context, set, maxCount int) int
	// DutyCycle returns the share of the time that background work may use.
	DutyCycle(set int) float64
}

// Options configures a Service.
type Options struct {
	Transport *transport.Transport
	Layout    *topology.Tracker
	Locks     *lock.Service
	// GetStoredEpoch returns the epoch of the newest layout that is durable on this server.
	GetStoredEpoch func() uint64
	// WaitForStoredEpoch returns once GetStoredEpoch has reached epoch, or after timeout.
	WaitForStoredEpoch func(ctx context.Context, epoch uint64, timeout time.Duration)
	Pacer              Pacer
	Logger             *slog.Logger
}

// attachment is an open disk. It runs one replica after another, one per incarnation.
type attachment struct {
	store   *disk.Store
	queue   *repairqueue.Queue
	replica atomic.Pointer[replica] // nil while none runs
	cancel  context.CancelFunc
	stopped chan struct{}
}

// Service runs the replicas of one server's disks.
type Service struct {
	options     Options
	sets        *quorum.Sets
	attachments growing.Array[atomic.Pointer[attachment]] // by set
	codec       *erasure.Codec
	fences      growing.Array[epochFence] // by set
	workers     worker.Pool
}

// NewService registers the replica methods on the transport.
func NewService(options Options) *Service {
	s := &Service{
		options: options, sets: quorum.NewSets(options.Transport, options.Layout),
		codec: erasure.NewCodec(options.Layout.Current().Geometry.DiskCount),
	}
	s.handle(rpc.GrantLock, (*replica).handleGrant)
	s.handle(rpc.GrantRange, (*replica).handleGrantRange)
	s.handle(rpc.FenceEpoch, (*replica).handleFenceEpoch)
	s.handle(rpc.ExportRecord, (*replica).handleExport)
	s.handle(rpc.ReleaseLock, (*replica).handleRelease)
	s.handle(rpc.WriteRecord, (*replica).handleWrite)
	s.handle(rpc.MarkRecord, (*replica).handleMark)
	s.handle(rpc.ValidateRecord, (*replica).handleValidate)
	s.handle(rpc.ReadRecords, (*replica).handleRead)
	s.handle(rpc.ScanRecords, (*replica).handleScan)
	options.Transport.Handle(rpc.ScanBatch, s.handleScanBatch)
	s.handle(rpc.RepairRecord, (*replica).handleRepair)
	s.handle(rpc.PollChanges, (*replica).handlePoll)
	s.handle(rpc.ScanLog, (*replica).handleScanLog)
	s.handle(rpc.PreparePurge, (*replica).handlePreparePurge)
	s.handle(rpc.CompletePurge, (*replica).handleCompletePurge)
	s.handle(rpc.ConfirmWrites, (*replica).handleConfirmWrites)
	return s
}

// call is a request that has been routed to a replica.
type call struct {
	request *transport.Request
	set     *quorum.Set
	digest  uint64
	epochs  quorum.DiskEpochs // taken before the request is executed
	sender  int               // position of the sender's disk, or -1
}

// reply sends body, or the refusal that corresponds to err. For a one-way message it does nothing.
func (c call) reply(body []byte, err error) {
	prefix := c.appendReplyPrefix(buffer.Get(replyPrefixCapacity)[:0], err)
	c.request.Reply(prefix, body)
	buffer.Put(prefix)
}

func (c call) appendReplyPrefix(b []byte, err error) []byte {
	return c.set.AppendReplyPrefix(b, c.digest, c.epochs, toRefusal(err))
}

func toRefusal(err error) errcode.Code {
	switch {
	case errors.Is(err, disk.ErrFull):
		return errcode.DiskFull
	case errors.Is(err, disk.ErrBusy):
		return errcode.DiskBusy
	}
	return errcode.Classify(err, errcode.DiskFailed)
}

// handle registers a handler, which either returns an error or is responsible for the reply.
func (s *Service) handle(method transport.Method, handler func(r *replica, c call, body []byte) error) {
	s.options.Transport.Handle(method, func(request *transport.Request) {
		d := wire.NewDecoder(request.Payload.Bytes)
		c, r, err := s.routeRequest(request, d)
		if err != nil {
			request.Fail(err)
			return
		}
		err = errcode.NotVoting
		if r != nil {
			err = handler(r, c, d.Rest())
		}
		if err != nil {
			c.reply(nil, err)
		}
	})
}

// routeRequest reads the prefix of a request. The replica is nil if its disk is offline.
func (s *Service) routeRequest(request *transport.Request, d *wire.Decoder) (call, *replica, error) {
	set, digest, err := quorum.ReadPrefix(d, s.sets)
	if err != nil {
		return call{}, nil, err
	}
	c := call{request: request, set: set, digest: digest, sender: slices.Index(set.Servers, request.From)}
	r := s.findReplica(set.Index)
	if r != nil {
		c.epochs = r.getEpochs()
	}
	return c, r, nil
}

func (s *Service) findReplica(set int) *replica {
	if a := s.attachments.At(set).Load(); a != nil {
		return a.replica.Load()
	}
	return nil
}

func (s *Service) findVotingReplica(set int) (*replica, error) {
	if r := s.findReplica(set); r != nil && r.isVoting.Load() {
		return r, nil
	}
	return nil, fmt.Errorf("local disk of set=%d: %w", set, errcode.NotVoting)
}

// Attach makes store join its set, catch up and vote.
func (s *Service) Attach(store *disk.Store) {
	set := s.sets.Get(store.Identity().Set)
	ctx, cancel := context.WithCancel(context.Background())
	queue, err := repairqueue.Load(store)
	if err != nil {
		s.options.Logger.Warn("the disk will be scanned for pending repairs", "set", set.Index, "cause", err)
	}
	a := &attachment{store: store, queue: queue, cancel: cancel, stopped: make(chan struct{})}
	s.attachments.At(set.Index).Store(a)
	go func() {
		defer close(a.stopped)
		for ctx.Err() == nil && store.Err() == nil {
			if err := s.runIncarnation(ctx, set, a); ctx.Err() == nil {
				s.options.Logger.Warn("disk stopped voting", "set", set.Index, "cause", err)
				clock.Sleep(ctx, reopenDelay)
			}
		}
	}()
}

func (s *Service) runIncarnation(ctx context.Context, set *quorum.Set, a *attachment) error {
	r, err := openReplica(s, set, a.store, a.queue)
	if err != nil {
		return err
	}
	a.replica.Store(r)
	defer a.replica.Store(nil)
	defer r.close()
	return r.run(ctx)
}

// Detach stops the replica of set, if any.
func (s *Service) Detach(set int) {
	if a := s.attachments.At(set).Swap(nil); a != nil {
		a.cancel()
		<-a.stopped
	}
}

// Close detaches every disk.
func (s *Service) Close() {
	for set := range s.attachments.List() {
		s.Detach(set)
	}
	s.workers.Close()
}

// Store returns this server's disk of set, or nil if it is offline.
func (s *Service) Store(set int) *disk.Store {
	if a := s.attachments.At(set).Load(); a != nil {
		return a.store
	}
	return nil
}

// RepairQueue returns the queue of the local disk of set, or nil if none is attached.
func (s *Service) RepairQueue(set int) *repairqueue.Queue {
	if attached := s.attachments.At(set).Load(); attached != nil {
		return attached.queue
	}
	return nil
}

// Sets returns this server's connection to every set.
func (s *Service) Sets() *quorum.Sets { return s.sets }

// View returns this server's state of set.
func (s *Service) View(set int) *quorum.View { return s.sets.Get(set).View }

// DeclareLost records the operator's statement that a disk will not return with
// its data, so that its peers stop waiting for it. A disk that does return starts
// a new incarnation, which ends the declaration.
func (s *Service) DeclareLost(ctx context.Context, set, position int) error {
	view := s.View(set)
	if known := view.State().Incarnations[position]; !known.IsLost() {
		view.RaiseIncarnation(position, known.NextLost())
	}
	if r := s.findReplica(set); r != nil {
		return r.syncMembership(ctx)
	}
	return nil
}
