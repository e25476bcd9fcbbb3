package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

const (
	stateFormatVersion  = 1
	membershipStateName = "replica/membership"

	// tokenCeilingStep covers about 16 million tokens.
	tokenCeilingStep = 1 << 37
)

var (
	errSuperseded  = errors.New("a peer knows a later incarnation of this disk")
	errMissedPurge = errors.New("the disk's records precede a completed purge")
)

// replica is one incarnation of a disk.
type replica struct {
	service     *Service
	set         *quorum.Set
	store       *disk.Store
	logger      *slog.Logger
	incarnation quorum.Incarnation

	table      atomic.Pointer[lock.Table] // nil until the disk has joined its set
	isVoting   atomic.Bool
	isBlank    atomic.Bool // started empty and is not yet rebuilt
	hasRecords atomic.Bool

	// mutex serializes changes of the stored state. The atomics may be read without it.
	mutex              sync.Mutex
	isClosed           bool
	tokenCeiling       atomic.Uint64 // in the log; no granted or accepted token exceeds it
	durableCeiling     atomic.Uint64
	purgeEpoch         atomic.Uint64
	durableLayoutEpoch atomic.Uint64
	// durableIncarnations is what this disk has recorded of its peers, and recordedBy
	// holds the incarnation of each peer that has recorded this one.
	durableIncarnations, recordedBy [quorum.MaxDiskCount]quorum.Incarnation

	ranges        [quorum.MaxDiskCount]rangeState
	scopes        scopeTable
	missed        missedWrites
	queue         *repairqueue.Queue // outlives the incarnation
	slowSources   slowSources
	reports       atomic.Pointer[DiskReports]
	droppedLayout atomic.Pointer[topology.Topology] // of the latest complete DropForeignRecords
	// hasRecentWrites is set if the change log of a voting disk grew between its last two reports.
	hasRecentWrites      atomic.Bool
	reportedHeadPosition atomic.Uint64
	counters             counters
	tombstones           tombstoneRuns
}

// openReplica starts an incarnation above every one that this disk and server know.
func openReplica(service *Service, set *quorum.Set, store *disk.Store, queue *repairqueue.Queue) (*replica, error) {
	r := &replica{service: service, set: set, store: store, queue: queue, logger: service.options.Logger.With("set", set.Index)}
	r.missed.start(store, set.AllPositions()&^quorum.MaskOf(set.Position))
	_, err := r.loadState(membershipStateName, func(d *wire.Decoder) {
		r.tokenCeiling.Store(d.Uvarint())
		r.purgeEpoch.Store(d.Uvarint())
		set.View.Merge(diskset.ReadSetState(d))
	})
	if err = errors.Join(err, r.loadScopes(), r.detectRecords()); err != nil {
		return nil, err
	}
	r.incarnation = set.View.State().Incarnations[set.Position].Next()
	set.View.RaiseIncarnation(set.Position, r.incarnation)
	return r, r.updateMembership(func() error { return nil })
}

func (r *replica) detectRecords() error {
	r.hasRecords.Store(false)
	return r.store.Scan("", "", func(string, []disk.Record) (string, bool) {
		r.hasRecords.Store(true)
		return "", false
	})
}

// close makes the incarnation refuse every further change, before another starts.
func (r *replica) close() {
	if table := r.table.Load(); table != nil {
		table.Close()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.isVoting.Store(false)
	r.set.View.SetLocalEpochs(quorum.DiskEpochs{})
}

func (r *replica) getEpochs() quorum.DiskEpochs {
	return quorum.DiskEpochs{Incarnation: r.incarnation, PurgeEpoch: r.purgeEpoch.Load()}
}

// checkCurrent returns an error if no quorum counts this incarnation's replies.
func (r *replica) checkCurrent() error {
	state := r.set.View.State()
	if state.Incarnations[r.set.Position] > r.incarnation {
		return errSuperseded
	}
	if state.PurgeFloor > r.purgeEpoch.Load() {
		return errMissedPurge
	}
	return nil
}

// loadState calls decode if the named value exists.
func (r *replica) loadState(name string, decode func(*wire.Decoder)) (found bool, err error) {
	value := r.store.State(name)
	if len(value) == 0 {
		return false, nil
	}
	if value[0] != stateFormatVersion {
		return true, fmt.Errorf("state=%s has format version=%d, expected %d", name, value[0], stateFormatVersion)
	}
	d := wire.NewDecoder(value[1:])
	if decode(d); d.Err() != nil {
		return true, fmt.Errorf("state=%s: %w", name, d.Err())
	}
	return true, nil
}

func (r *replica) saveState(name string, value []byte) error {
	return r.store.SetState(name, append([]byte{stateFormatVersion}, value...))
}

// updateMembership runs change and appends the resulting state to the log, without an fsync.
func (r *replica) updateMembership(change func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := change(); err != nil {
		return err
	}
	return r.saveMembership(r.tokenCeiling.Load())
}

// saveMembership requires the mutex. It publishes tokenCeiling only once it is in
// the log, so that it becomes durable before any write that relies on it.
func (r *replica) saveMembership(tokenCeiling uint64) error {
	if r.isClosed {
		return errcode.NotVoting
	}
	// Without its purge epoch, a disk with one damaged log entry would have to discard all its records.
	// Such a disk loses its cursors, so it still compares with its peers before it votes.
	value := wire.AppendUvarint([]byte{stateFormatVersion}, tokenCeiling)
	value = wire.AppendUvarint(value, r.purgeEpoch.Load())
	if err := r.store.SetRetainedState(membershipStateName, r.set.View.State().Append(value)); err != nil {
		return err
	}
	r.tokenCeiling.Store(tokenCeiling)
	r.set.View.SetLocalEpochs(r.getEpochs())
	return nil
}

// raiseTokenCeiling makes the ceiling in the log cover token. It does not block.
func (r *replica) raiseTokenCeiling(token uint64) error {
	if token <= r.tokenCeiling.Load() {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.saveMembership(max(token+tokenCeilingStep, r.tokenCeiling.Load()))
}

// syncTokenCeiling returns once a durable ceiling covers token, for which the ceiling has been raised.
func (r *replica) syncTokenCeiling(token uint64) error {
	if token <= r.durableCeiling.Load() {
		return nil
	}
	return r.syncMembership(context.Background())
}

// syncMembership makes the token ceiling, the purge epoch and the view durable.
func (r *replica) syncMembership(ctx context.Context) error {
	ceiling, state := r.tokenCeiling.Load(), r.set.View.State()
	if err := r.updateMembership(func() error { return nil }); err != nil {
		return err
	}
	if err := r.store.Sync(ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.durableCeiling.Store(max(ceiling, r.durableCeiling.Load()))
	r.durableLayoutEpoch.Store(max(state.LayoutEpoch, r.durableLayoutEpoch.Load()))
	for position, incarnation := range state.Incarnations {
		r.durableIncarnations[position] = max(r.durableIncarnations[position], incarnation)
	}
	return nil
}

// recordPeerIncarnation returns once the peer's incarnation is durable on this disk.
func (r *replica) recordPeerIncarnation(ctx context.Context, position int, incarnation quorum.Incarnation) error {
	r.mutex.Lock()
	isDurable := r.durableIncarnations[position] >= incarnation
	r.mutex.Unlock()
	if isDurable {
		return nil
	}
	r.set.View.RaiseIncarnation(position, incarnation)
	return r.syncMembership(ctx)
}

// joinSet adopts the highest token ceiling of a sufficient round, and accepts writes from then on.
func (r *replica) joinSet(ctx context.Context, peerCeiling uint64) error {
	r.mutex.Lock()
	floor := max(peerCeiling, r.tokenCeiling.Load())
	err := r.saveMembership(floor)
	r.mutex.Unlock()
	if err = errors.Join(err, r.syncMembership(ctx)); err != nil {
		return err
	}
	r.table.Store(r.service.options.Locks.NewTable(r.set, floor, func(holders quorum.Mask, key string, requester lock.Priority) {
		r.set.Notify(holders, rpc.RevokeLock, message.Revocation{Key: key, Requester: requester}.Append(r.set.AppendPrefix(nil)), true)
	}))
	return nil
}

// storeRecord is the only path by which a version reaches the disk. The caller
// holds the key's shard of the lock table. holders are the peers known to have the version.
func (r *replica) storeRecord(write *message.WriteRequest, shard []byte, holders quorum.Mask, done func(error)) error {
	if write.PurgeEpoch < r.set.View.State().PurgeFloor {
		return errcode.Purged
	}
	if err := r.checkStoring(write.Key); err != nil {
		return err
	}
	err := r.tombstones.recordWrite(write.Key, func() error {
		return r.missed.putRecord(write.Key, write.Record, shard, holders, done)
	})
	if err != nil {
		return err
	}
	r.scopes.update(write.Key, write.Record)
	if !r.hasRecords.Load() {
		r.hasRecords.Store(true)
	}
	return nil
}
