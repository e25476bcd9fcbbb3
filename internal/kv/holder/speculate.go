package holder

import (
	"time"

	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// trySpeculativeWrite serves op in one round under the partition lock, and reports false if it needs a key lock.
// The round leaves this server with the key's write lock.
func (k *keyState) trySpeculativeWrite(op *operation) bool {
	if !k.maySpeculate(op) {
		return false
	}
	k.waitForCommits()
	held := k.newSpeculativeLock(op)
	if held == nil {
		return false
	}
	// The partition lock may have been renewed after this server was frozen, which reveals the freeze.
	if k.refuseIfExpired(op) {
		return true
	}
	k.releaseLock()
	k.mutex.Lock()
	k.lock = held
	k.mutex.Unlock()
	k.holder.counters.heldLocks.Add(1)
	k.holder.counters.speculativeWrites.Add(1)
	batch := []*operation{op}
	next, appliedCount, _ := k.applyWrites(held, batch)
	k.startCommit(held, next, batch, appliedCount)
	return true
}

// maySpeculate admits only a write that is right after any revision. Recovery may choose it even if its base was outdated.
func (k *keyState) maySpeculate(op *operation) bool {
	isIndependent := op.isBlindWrite() && !op.Write.KeepModTime && op.MinAge == nil
	return isIndependent && k.isInOwnPartition() && !k.holder.isDraining.Load() && !k.holder.replicas.IsScopeClosed(k.key)
}

// newSpeculativeLock returns a lock with a token of the partition lock and the local base, or nil if one is missing.
func (k *keyState) newSpeculativeLock(op *operation) *heldLock {
	state := k.set.View.State()
	layout := k.holder.sets.Layout.Current()
	if role, _ := k.key.FindRole(layout); role != protocol.Owner {
		return nil
	}
	// A tombstone above the token is purged in an epoch above the token, and so above this floor.
	purgeFloor := state.PurgeFloor
	absenceToken := protocol.ComputeAbsenceToken(layout, k.set.Index, purgeFloor)
	k.set.View.ObserveToken(max(absenceToken, op.getMinToken()))
	token := k.set.View.AllocateToken(k.set.Transport.Self())
	if !op.Ticket.Authorizes(token) {
		return nil
	}
	// The partition lock does not fence this process's own locks. After an eviction, the key's new state may have
	// one with a lower token, and keep committing below a speculative revision that has failed.
	if cached, _ := k.holder.keys.Get(k.key); cached != k {
		return nil
	}
	responsive := k.set.ResponsivePositions()
	grantors := k.holder.findPartitionGrantors(k.set, token) & responsive
	if grantors.Count() < k.set.LockQuorum() || responsive.Count() < k.set.WriteQuorum() {
		return nil
	}
	// A move's fence covers only the tokens of earlier partition locks. The replies to a later one reveal the fence.
	if !protocol.IsLayoutCurrent(layout, k.set.View.State()) {
		return nil
	}
	// V of these confirm the base even if m disks fail. They omit the local disk if it is slow.
	baseReaders := k.set.SelectIndexReaders(k.set.ValidationQuorum()+k.set.ParityCount, grantors)
	if !baseReaders.Has(k.set.Position) {
		return nil
	}
	base := k.holder.replicas.ReadBase(k.key, purgeFloor, absenceToken)
	if base == nil || isSkipped(op, base) {
		return nil
	}
	return &heldLock{
		token: token, purgeEpoch: purgeFloor, grantors: grantors, lossCount: k.holder.locks.LossCount(), acquiredAt: time.Now(),
		absenceToken: absenceToken, dataSet: k.set.Index, latest: base, baseReaders: baseReaders, versioning: op.Write.Versioning,
	}
}

func isSkipped(op *operation, base *record.State) bool {
	return op.Write.SkipsAbsentKey && !base.Exists
}

// waitForSpeculation keeps a batch from building on a revision whose base is unconfirmed.
func (k *keyState) waitForSpeculation() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for len(k.commits) > 0 && protocol.IsSpeculative(k.commits[0].state.Revision) {
		k.commitEnded.Wait()
	}
}

// recoverSpeculativeState corrects what an unmarked speculative revision derived from its base.
// older holds the revisions below it that recovery found, newest first.
func recoverSpeculativeState(state *record.State, older message.Candidates, absenceToken uint64) error {
	previous := record.NewAbsentState(absenceToken)
	if len(older) > 0 {
		var err error
		if previous, err = record.DecodeState(older[0].Record); err != nil {
			return err
		}
	}
	previousList := &previous.Requests
	if len(older) > 0 && !older[0].IsMarked() {
		previousList = nil
	}
	state.Requests = protocol.RecoverRequestList(state.Revision, state.Requests, previousList)
	state.ModTime = record.ChooseModTime(previous.ModTime, state.ModTime)
	return nil
}
