package record

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/replica"
)

// spareValidatorCount disks are asked beyond the quorum, so that the slowest reply does not count.
const spareValidatorCount = 1

// validation checks, after its operations arrived, that V disks have accepted
// nothing newer than a cached version under another token. V disks meet every
// write quorum, so the answer depends on no lease or clock.
type validation struct {
	round quorum.Round
	state *keyState
	lock  *heldLock
	value *snapshot
	batch []*operation
}

// validate answers batch from value, or queues it again for a new lock. It does not block.
func (k *keyState) validate(held *heldLock, value *snapshot, batch ...*operation) {
	v, diskCount := &validation{state: k, lock: held, value: value, batch: batch}, k.set.ValidationQuorum()
	v.round.Start(k.set, quorum.Plan{
		Class: transport.Control, Method: replica.MethodValidate, Initial: diskCount + spareValidatorCount, Minimum: diskCount,
		Fatal: errcode.NewerVersion, Latency: &k.service.latency.validate,
	}, v, v.finish)
}

func (v *validation) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	request := replica.ValidateRequest{Key: v.state.key.Name, Version: v.value.Version, Token: v.lock.token, PurgeEpoch: v.lock.purgeEpoch}
	return request.Append(b), nil
}

func (v *validation) ReadReply(int, *wire.Decoder) {}
func (v *validation) IsComplete(quorum.Mask) bool  { return true }

func (v *validation) finish(result quorum.Result) {
	if result.Err == nil {
		v.state.answerOperations(v.lock, v.value, v.batch)
		return
	}
	v.lock.isBroken.Store(true)
	for _, op := range v.batch {
		v.state.mutex.Lock()
		v.state.unlockAndEnqueue(op)
	}
}
