package holder

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// A read first learns the key's revision, and then loads that revision's Data if it is not cached. The load
// runs apart from the key's worker, so no write waits for its seeks, and it ends when the gateway stops waiting.

const (
	// minRotatingHedgeDelay is about the time that the slowest of InlineDataShards hard disks needs for a
	// shard. An earlier hedge of a body read would cost their seeks and still lose.
	minRotatingHedgeDelay = 30 * time.Millisecond
	// maxSharedLoadDelay is how long a read waits for another's load of the same revision before it starts its own.
	maxSharedLoadDelay = 5 * time.Second
)

// loadKey has the owner, so that no read waits in the backlog of another access key.
type loadKey struct {
	key      *keyState
	revision revisioned.Revision
	owner    fair.Owner
}

type loadResult struct {
	state *record.State
	err   error
}

// loadAndAnswer answers a read from state, which lacks its Data.
func (k *keyState) loadAndAnswer(held *heldLock, state *record.State, op *operation) {
	ctx := op.caller.Context()
	key := loadKey{key: k, revision: state.Revision, owner: op.caller.Owner}
	result, err := k.holder.loads.Do(ctx, key, func() (loadResult, bool) {
		loaded, err := k.loadCommittedData(ctx, held, state)
		isShareable := ctx.Err() == nil
		return loadResult{state: loaded, err: err}, isShareable
	})
	switch err = errors.Join(err, result.err); {
	case err == nil:
		k.answerOperations(held, result.state, []*operation{op})
	case op.Kind == forward.Read && errors.Is(err, errcode.NewerRevision) && k.hasOverwritten(state):
		k.submit(op)
	default:
		op.fail(err)
	}
}

// hasOverwritten reports whether this holder has a newer committed revision than state. A load of state may then fail
// under a valid lock. A new lock would lose the newer Data, so that the next load of a busy key would fail in the same way.
func (k *keyState) hasOverwritten(state *record.State) bool {
	_, current := k.getCurrent()
	return current != nil && current.Revision.Compare(state.Revision) > 0
}

// loadCommittedData is loadData for a committed revision, and caches the result.
func (k *keyState) loadCommittedData(ctx context.Context, held *heldLock, state *record.State) (*record.State, error) {
	if cached := k.findCachedData(); cached != nil && cached.Revision == state.Revision {
		return cached, nil
	}
	loaded, err := k.loadData(ctx, held, state)
	if err != nil {
		return nil, err
	}
	k.holder.storeOnFlash(k.key, &loaded.Value)
	if k.publishData(held, loaded) {
		k.chargeCache(loaded)
	}
	if !held.hasLocalBody {
		k.holder.replicas.RestoreBody(k.key, loaded.Value, held.purgeEpoch)
	}
	return loaded, nil
}

// publishData reports false if a newer revision has become current.
func (k *keyState) publishData(held *heldLock, loaded *record.State) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	isCurrent := held.current != nil && held.current.Revision == loaded.Revision
	if isCurrent {
		held.current = loaded
	}
	return isCurrent
}

// loadLatest adds its Data to held.latest, which is committed or recovery's choice.
func (k *keyState) loadLatest(held *heldLock, batch []*operation) error {
	loaded, err := k.loadForRewrite(held, batch)
	if err == nil {
		held.latest = loaded
		k.publishData(held, loaded)
	}
	return err
}

// loadForRewrite returns held.latest with its Data. A move sends that with its request, because it reads many objects with one seek.
func (k *keyState) loadForRewrite(held *heldLock, batch []*operation) (*record.State, error) {
	if cached := k.findCachedData(); cached != nil && cached.Revision == held.latest.Revision {
		return cached, nil
	}
	for _, op := range batch {
		if op.Known.Revision == held.latest.Revision && len(op.Known.Data) == held.latest.GetStoredSize() {
			loaded := *held.latest
			loaded.SetStoredData(op.Known.Data)
			return &loaded, nil
		}
	}
	return k.loadData(fair.WithOwner(context.Background(), batch[0].getOwner()), held, held.latest)
}

// loadData returns state, the revision that held found, with its Data.
func (k *keyState) loadData(ctx context.Context, held *heldLock, state *record.State) (*record.State, error) {
	if loaded := k.holder.findCachedBody(k.key, state); loaded != nil {
		k.wasRead.Store(true)
		return loaded, nil
	}
	loaded, err := k.holder.fetchRevision(ctx, record.Key{Set: held.dataSet, Name: k.key.Name}, state.Revision, k.planLoad(held))
	// The gateway's next attempt then finds the revision again, whose set may have dropped it after a move.
	mayBeMissing := errors.Is(err, quorum.ErrNoQuorum) || errors.Is(err, errcode.NewerRevision)
	if mayBeMissing && !k.hasOverwritten(state) {
		held.isBroken.Store(true)
	}
	return loaded, err
}

func (k *keyState) planLoad(held *heldLock) quorum.Plan {
	h := k.holder
	dataShards := k.set.InlineDataShards()
	bodyDisk := k.findBodyDisk(held)
	if bodyDisk == 0 {
		return quorum.Plan{Class: transport.Small, Initial: dataShards, HedgeCount: 1, Latency: &h.latency.shards}
	}
	plan := quorum.Plan{Class: transport.Small, First: bodyDisk, Initial: 1, HedgeCount: dataShards, Latency: &h.latency.body}
	if k.hasRotatingDisk() {
		plan.MinHedgeDelay = minRotatingHedgeDelay
	}
	return plan
}

// findBodyDisk returns the disk that probably has the whole body, unless shards are faster. On hard disks, that may be
// the disk of an overloaded server, whose keys would otherwise cost InlineDataShards seeks.
func (k *keyState) findBodyDisk(held *heldLock) diskset.Mask {
	position := protocol.FindPartition(k.set.Index, k.key.Name, k.set.AllPositions())
	if position == k.set.Position && held.hasLocalBody && k.holder.replicas.KeepsBody(k.key) ||
		position != k.set.Position && k.hasRotatingDisk() && k.set.Transport.Health().IsOverloaded(k.set.Servers[position]) {
		return diskset.MaskOf(position) & k.set.FindFastPositions(quorum.RecordRead, quorum.MaxDelayMargin)
	}
	return 0
}

// mayHaveLocalBody reports whether this server's disk has the body of revision. If a voting disk was only
// too late to be among reporters, it assumes so: reading shards instead would make further disks late.
func (k *keyState) mayHaveLocalBody(revision *message.Candidate, reporters diskset.Mask) bool {
	if reporters.Has(k.set.Position) {
		return revision.BodyDisks.Has(k.set.Position)
	}
	return k.holder.replicas.Status(k.set.Index).Voting
}
