package holder

import (
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

var errUndecidable = wrapUnavailable(errors.New("a revision may be committed, but too few disks have its shards"))

// runBatch has every operation in batch answered, with at most one lock acquisition and one commit.
func (k *keyState) runBatch(batch []*operation) {
	k.waitForSpeculation()
	batch = k.orderDeletionsFirst(batch)
	// A holder that resumes from a pause must not take locks away for the writes in its socket buffers.
	batch = slices.DeleteFunc(batch, k.refuseIfExpired)
	batch = slices.DeleteFunc(batch, k.refuseIfFull)
	batch = slices.DeleteFunc(batch, k.refuseIfOutdated)
	held, _ := k.getCurrent()
	isFresh := slices.ContainsFunc(batch, func(op *operation) bool { return op.needsNewLock(held) })
	if isFresh && len(batch) == 1 && k.trySpeculativeWrite(batch[0]) {
		return
	}
	if isFresh && k.leaveBundle(batch) {
		return
	}
	if isFresh {
		var err error
		held, err = k.acquireLockFor(batch)
		if err != nil {
			failOperations(batch, err)
			return
		}
		// The grants may have taken long, or have revealed that this server was frozen.
		batch = slices.DeleteFunc(batch, k.refuseIfExpired)
	}
	batch = slices.DeleteFunc(batch, func(op *operation) bool { return k.answerWithoutRevision(held, op) })
	if len(batch) == 0 {
		return
	}
	if err := k.loadKeptVersions(held, batch); err != nil {
		failOperations(batch, err)
		return
	}
	next, appliedCount, evaluatedCount := k.applyWrites(held, batch)
	k.requeue(batch[evaluatedCount:])
	if batch = batch[:evaluatedCount]; appliedCount > 0 {
		k.startCommit(held, next, batch, appliedCount)
		return
	}
	k.answerFromLatest(held, batch, isFresh)
}

// answerFromLatest serves a batch that changes nothing. isFresh means that it arrived before held was requested.
func (k *keyState) answerFromLatest(held *heldLock, batch []*operation, isFresh bool) {
	mustRewrite := held.needsRewrite || slices.ContainsFunc(batch, func(op *operation) bool { return op.needsRewrite(held.latest) })
	if mustRewrite && !held.latest.HasData() {
		if err := k.loadLatest(held, batch); err != nil {
			failOperations(batch, err)
			return
		}
	}
	switch {
	case mustRewrite:
		k.startCommit(held, k.newRewrite(held, batch), batch, 0)
	case isFresh:
		k.answerOperations(held, held.latest, batch)
	default:
		k.validateLatest(held, batch)
	}
}

// newRewrite returns the next revision of a key that no write has changed.
func (k *keyState) newRewrite(held *heldLock, batch []*operation) *record.State {
	next := *held.latest
	if slices.ContainsFunc(batch, func(op *operation) bool { return op.Kind == forward.Rewrite && op.VersionID == next.Version.ID }) {
		next = *next.AddCurrentEntry(held.drawStamp)
	}
	if next.Revision.IsZero() {
		next.MarkAsAbsence(held.importedAt)
	}
	return &next
}

func (k *keyState) refuseIfExpired(op *operation) bool {
	isExpired := op.Kind == forward.Write && protocol.IsTicketExpired(op.ExpiresAt, k.holder.clock.Now())
	if isExpired {
		op.fail(errcode.TicketExpired)
	}
	return isExpired
}

// refuseIfFull is the only way in which record.ErrFull reaches a client, so it means that nothing was sent.
// A revision that has reached even one disk may be chosen by a recovery.
func (k *keyState) refuseIfFull(op *operation) bool {
	isRefused := op.needsFreeSpace() && k.set.IsFull()
	if isRefused {
		op.fail(record.ErrFull)
	}
	return isRefused
}

// answerWithoutRevision answers op, and reports true, if the key's revision does not matter to it.
func (k *keyState) answerWithoutRevision(held *heldLock, op *operation) bool {
	switch {
	case op.Kind == forward.Prepare:
		k.reserveForWrite()
		op.answer(k.newReply(held, nil), nil)
	case op.Kind == forward.Write && !op.Ticket.Authorizes(held.token):
		k.reserveForWrite()
		op.answer(k.newReply(held, errcode.TicketExpired), nil)
	case op.dependsOnVersioning() && op.Write.Versioning.IsOutdatedBy(held.versioning):
		op.fail(record.ErrVersioningOutdated)
	case held.isUndecided() && !op.isBlindWrite():
		held.isBroken.Store(true)
		op.fail(errUndecidable)
	case op.Kind == forward.Write && !op.isDeletion() && k.holder.replicas.IsScopeClosed(k.key):
		op.fail(record.ErrScopeClosed)
	default:
		return false
	}
	return true
}

// applyWrites evaluates the writes of batch in order, and returns the result of those whose conditions hold.
// It stops early if the head has no room for the entries of a further write.
func (k *keyState) applyWrites(held *heldLock, batch []*operation) (next *record.State, appliedCount, evaluatedCount int) {
	base := held.latest
	if held.isUndecided() {
		// The requests in the undecodable revision are unknown.
		base = &record.State{Requests: protocol.RequestList{FirstToken: held.token}}
	}
	history := record.History{AbsenceToken: held.absenceToken, ImportedAt: time.UnixMilli(held.importedAt), IsUndecided: held.isUndecided()}
	if base.Head != nil {
		history.Base, history.Rows = k.findBase(held), &rowReader{key: k, ctx: fair.WithOwner(context.Background(), batch[0].getOwner())}
	}
	next = base
	for index, op := range batch {
		if op.Kind != forward.Write {
			continue
		}
		if appliedCount > 0 && !hasRoomFor(op, next, history.Base) {
			return next, appliedCount, index
		}
		k.consumeReservation()
		var applied record.State
		if applied, op.result, op.conditionErr = record.Apply(next, history, k.newChange(held, op)); op.conditionErr != nil {
			continue
		}
		held.dependsOnVersioning = held.dependsOnVersioning || op.dependsOnVersioning()
		storeResult(applied.Head, op)
		if appliedCount == 0 {
			next = &record.State{Requests: k.holder.ended.listPending(base, batch, held.token)}
		}
		applied.Requests = next.Requests
		applied.Requests.IDs = append(applied.Requests.IDs, op.Identity.RequestID)
		*next = applied
		history.HasAppliedWrite = true
		appliedCount++
	}
	return next, appliedCount, len(batch)
}

func (k *keyState) newChange(held *heldLock, op *operation) record.Change {
	change := record.Change{Write: op.Write, Predecessor: op.Predecessor, MinAge: op.MinAge, Now: k.set.Now(), Clock: k.set, DrawStamp: held.drawStamp}
	if op.Write.ResetsScope {
		change.ScopeMinToken = k.set.View.AllocateToken(k.set.Transport.Self())
	}
	return change
}
