// Package holder serves the requests that gateways forward. For each key it keeps a
// queue, a majority lock and the newest revision, so that contention becomes batching.
package holder

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"skerry/internal/base/combine"
	"skerry/internal/base/erasure"
	"skerry/internal/base/growing"
	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/bodycache"
)

const (
	// keyOverheadBytes approximates a cached key's memory, with its entries in the lock tables.
	keyOverheadBytes  = 2 << 10
	drainPollInterval = 10 * time.Millisecond
)

// Holder is one server's lock holder.
type Holder struct {
	locks    *lock.Manager
	replicas *replica.Registry
	sets     *quorum.Sets
	codec    *erasure.Codec
	clock    *stall.Monitor
	rows     RowIndex

	partitionLocks growing.Array[partitionLock] // by set
	keys           *lru.Cache[record.Key, *keyState]
	bodies         *bodyCache       // nil if the cache is small
	flashBodies    *bodycache.Cache // nil without flash
	loads          *combine.Group[loadKey, loadResult]
	ended          endedWrites
	workers        worker.Pool
	isDraining     atomic.Bool
	counters       counters
	latency        struct{ grant, export, unlocked, validate, body, shards, rowShards, healShards quorum.LatencyEstimator }
}

// New registers the holder's methods on t. cacheBytes bounds its cached locks and data.
func New(t *transport.Transport, locks *lock.Manager, replicas *replica.Registry, rows RowIndex, cacheBytes int64, flashBodies *bodycache.Cache) *Holder {
	sets := replicas.Sets()
	keyCacheBytes, bodies := divideCache(cacheBytes)
	h := &Holder{
		locks:    locks,
		replicas: replicas,
		sets:     sets,
		rows:     rows,
		codec:    erasure.NewCodec(sets.Get(0).DiskCount),
		clock:    t.Clock().Stalls(),
		keys:     lru.New[record.Key](keyCacheBytes, (*keyState).evict),
		bodies:   bodies,
		loads:    combine.NewGroup[loadKey, loadResult](1, maxSharedLoadDelay),
		ended:    endedWrites{oldestPending: map[uint64]uint64{}},
	}
	h.flashBodies = flashBodies
	t.Handle(rpc.OfferBody, h.handleOfferBody)
	t.Handle(rpc.Forward, func(caller *transport.Request) { h.routeForward(caller, (*keyState).submit) })
	t.Handle(rpc.ForwardBundle, h.handleForwardBundle)
	t.Handle(rpc.RevokeLock, h.handleRevoke)
	return h
}

// routeForward passes the request of caller to submit, unless it is refused, relayed or needs no lock.
func (h *Holder) routeForward(caller *transport.Request, submit func(*keyState, *operation)) {
	request, err := forward.DecodeRequest(caller.Payload.Bytes, h.sets)
	if err == nil && recordname.IsRow(request.Key.Name) {
		err = fmt.Errorf("key=%q is a row, which has no lock: %w", request.Key.Name, errcode.Malformed)
	}
	if err != nil {
		caller.Fail(err)
		return
	}
	op := &operation{Request: request, caller: caller}
	set := h.sets.Get(op.Key.Set)
	if h.isDraining.Load() || set.Position < 0 {
		op.fail(errcode.HolderDeclined)
		return
	}
	if role, _ := op.Key.FindRole(h.sets.Layout.Current()); !role.IsServing() {
		op.fail(errcode.SlotMoved)
		return
	}
	if op.SilentHolder != 0 {
		h.workers.Go(func() { h.serveUnlockedRead(set, op) })
		return
	}
	if target, found := forward.FindRelayTarget(set, &op.Request); found {
		h.workers.Go(func() { forward.Relay(caller, set, target, op.Request) })
		return
	}
	submit(h.getKeyState(set, op.Key), op)
}

func (h *Holder) getKeyState(set *quorum.Set, key record.Key) *keyState {
	if k, found := h.keys.Get(key); found {
		return k
	}
	return h.keys.GetOrSet(key, newKeyState(h, set, key), keyOverheadBytes)
}

// handleRevoke needs no timer for a reservation, because disks repeat a revocation.
func (h *Holder) handleRevoke(caller *transport.Request) {
	d := wire.NewDecoder(caller.Payload.Bytes)
	set, _, err := quorum.ReadPrefix(d, h.sets)
	revocation := message.ReadRevocation(d)
	if err != nil || d.Err() != nil {
		return
	}
	k, found := h.keys.Get(record.Key{Set: set.Index, Name: revocation.Key})
	if !found || !k.revoke(revocation.Requester) {
		notifyKey(set, set.FindPositions(caller.From), rpc.ReleaseLock, revocation.Key, true)
	}
}

// Drain sends further requests to other holders, and returns once this server has
// released its locks or ctx has ended. The server still works as a gateway.
func (h *Holder) Drain(ctx context.Context) {
	h.isDraining.Store(true)
	for _, k := range h.keys.Values() {
		k.releaseIfDue()
	}
	for h.counters.heldLocks.Load() > 0 && ctx.Err() == nil {
		time.Sleep(drainPollInterval)
	}
}

// ReleaseIdleLocks releases the lock of each key that has no request, as an eviction would.
func (h *Holder) ReleaseIdleLocks() {
	for _, k := range h.keys.Values() {
		k.announceRelease(k.detachIdleLock())
	}
}

// Resume ends the effect of Drain.
func (h *Holder) Resume() { h.isDraining.Store(false) }

// Close waits for the running batches.
func (h *Holder) Close() {
	h.isDraining.Store(true)
	h.workers.Close()
	h.bodies.releaseMemory()
}
