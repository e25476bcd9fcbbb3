package holder

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// spareValidatorCount disks are asked beyond the quorum, so that the slowest reply does not count.
const spareValidatorCount = 1

// validation collects the votes of protocol.IsCachedRevisionValid, after its operations arrived.
type validation struct {
	round quorum.Round
	key   *keyState
	lock  *heldLock
	state *record.State
	batch []*operation
}

// validate answers batch from a committed state, or queues it again for a new lock. It does not block.
func (k *keyState) validate(held *heldLock, state *record.State, batch ...*operation) {
	v := &validation{key: k, lock: held, state: state, batch: batch}
	voteCount := k.set.ValidationQuorum()
	v.round.Start(k.set, quorum.Plan{
		Class: transport.Control, Method: rpc.ValidateRecord, Initial: voteCount + spareValidatorCount, Minimum: voteCount,
		MemoryMethod: rpc.ValidateFromMemory, Fatal: errcode.NewerRevision, Latency: &k.holder.latency.validate,
	}, v, v.finish)
}

// validateLatest answers a batch that was evaluated against held.latest. That revision may never
// commit, so a condition that it fails is evaluated again once its commit has ended.
func (k *keyState) validateLatest(held *heldLock, batch []*operation) {
	k.mutex.Lock()
	current := held.current
	isCommitted := current != nil && current.Revision == held.latest.Revision
	isInFlight := len(k.commits) > 0
	if isInFlight {
		last := k.commits[len(k.commits)-1]
		last.deferred = append(last.deferred, batch...)
	}
	k.mutex.Unlock()
	switch {
	case isInFlight:
	case isCommitted:
		k.validate(held, current, batch...)
	default:
		k.retryUnderNewLock(held, batch)
	}
}

func (k *keyState) retryUnderNewLock(held *heldLock, batch []*operation) {
	held.isBroken.Store(true)
	for _, op := range batch {
		k.enqueue(op)
	}
}

func (v *validation) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	cached := protocol.CachedRevision{Revision: v.state.Revision, Token: v.lock.token, PurgeEpoch: v.lock.purgeEpoch}
	request := message.ValidateRequest{Key: v.key.key.Name, Cached: cached}
	return request.Append(b), nil
}

func (v *validation) ReadReply(int, *wire.Decoder) {}
func (v *validation) IsComplete(diskset.Mask) bool { return true }

func (v *validation) finish(result quorum.Result) {
	if result.Err != nil {
		v.key.retryUnderNewLock(v.lock, v.batch)
		return
	}
	v.key.answerOperations(v.lock, v.state, v.batch)
}
