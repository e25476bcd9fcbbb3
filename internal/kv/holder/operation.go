package holder

import (
	"errors"
	"fmt"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// operation is a forwarded request at its holder.
type operation struct {
	forward.Request
	caller       *transport.Request // nil for a flush that the holder has started
	result       record.Result      // of a write that has applied
	conditionErr error              // of a write, from its latest evaluation
}

// fail refuses an operation that has had no effect.
func (op *operation) fail(err error) { op.answer(forward.Reply{Err: err}, nil) }

func failOperations(batch []*operation, err error) {
	for _, op := range batch {
		op.fail(err)
	}
}

// wrapUnavailable makes a gateway retry, whatever error code cause may contain.
func wrapUnavailable(cause error) error { return fmt.Errorf("%w: %w", record.ErrUnavailable, cause) }

// answer replies with state, if it is not nil.
func (op *operation) answer(reply forward.Reply, state *record.State) {
	if op.caller == nil {
		return
	}
	var data []byte
	if state != nil && op.needsData(state) {
		data = state.Data
	}
	head := reply.Encode(buffer.Get(forward.HeadBufferSize)[:0], state, op.WithHead, data)
	op.caller.Reply(head, data)
	buffer.Put(head)
}

func (op *operation) needsData(state *record.State) bool {
	return op.WithData && op.CachedRevision != state.Revision
}

func (op *operation) isForced() bool { return op.IsForced }

func (op *operation) getOwner() (owner fair.Owner) {
	if op.caller != nil {
		owner = op.caller.Owner
	}
	return owner
}

func (op *operation) isDeletion() bool { return op.Kind == forward.Write && op.Write.MayDeleteRecord() }

func (op *operation) dependsOnVersioning() bool {
	return op.Kind == forward.Write && op.Write.DependsOnVersioning() && op.Key.Scope() != ""
}

func (op *operation) needsFreeSpace() bool {
	return op.Kind == forward.Write && !op.Write.MayUseReserve(op.Key)
}

// isBlindWrite reports whether op replaces whatever revision its key has.
func (op *operation) isBlindWrite() bool {
	if op.Kind != forward.Write || op.Write.Versioning.Mode != protocol.VersioningOff || len(op.Write.Removals) > 0 {
		return false
	}
	return op.Write.Condition == record.Condition{} && op.Predecessor == nil
}

// evaluateAsRead reports whether current, once validated, answers op.
func (op *operation) evaluateAsRead(current *record.State) bool {
	if op.Kind == forward.Write {
		op.conditionErr = op.Write.Condition.Check(current)
		return op.conditionErr != nil
	}
	return op.Kind == forward.Read
}

// getMinToken returns the lowest token of a lock that serves op. 0 admits a read lock.
func (op *operation) getMinToken() uint64 {
	switch op.Kind {
	case forward.Read:
		return 0
	case forward.Resolve:
		return op.Ticket.MaxToken + 1
	default:
		return max(op.Ticket.MinToken, 1)
	}
}

// needsNewLock reports whether op cannot be served under held, which may be nil.
func (op *operation) needsNewLock(held *heldLock) bool {
	switch {
	case held == nil, held.token < op.getMinToken(), op.Kind == forward.Rewrite:
		return true
	case op.Kind == forward.Write && op.Write.ResetsScope:
		// The replies of a majority reveal every token under which the scope's keys were written.
		return true
	case op.dependsOnVersioning() && held.versioning.IsOutdatedBy(op.Write.Versioning):
		// The token of a later lock is above that of every speculative write that enough disks can have accepted.
		return true
	case op.isDeletion() && op.Write.Versioning.Mode == protocol.VersioningPreparing && held.dataSet != op.Key.Set:
		// A change of versioning may have ended since the export, without a scope in this set.
		// A live revision needs that scope, and the exact ticket of a write with extents would never match a new lock.
		return true
	}
	// Further disks may have returned since a recovery could not decide.
	return held.isUndecided() && op.Kind != forward.Prepare && !op.isBlindWrite()
}

// needsRewrite reports whether op needs a newer revision than latest.
func (op *operation) needsRewrite(latest *record.State) bool {
	if op.Kind == forward.Flush {
		return len(latest.Head.GetEntries()) > 0
	}
	return op.Kind == forward.Rewrite || op.Kind == forward.Resolve && latest.Revision.Token <= op.Ticket.MaxToken
}

func (k *keyState) newReply(held *heldLock, err error) forward.Reply {
	return forward.Reply{
		Err: err, Token: held.token, HighestToken: k.set.View.HighestToken(), AbsenceToken: held.absenceToken, ImportedAt: held.importedAt,
	}
}

// answerOperations answers batch from a committed revision that was the newest at some time after they arrived.
func (k *keyState) answerOperations(held *heldLock, state *record.State, batch []*operation) {
	for _, op := range batch {
		switch {
		case op.Kind == forward.Read && !op.VersionID.IsZero():
			k.answerVersionRead(held, state, op)
		case op.needsData(state) && !state.HasData():
			k.holder.workers.Go(func() { k.loadAndAnswer(held, state, op) })
		default:
			k.answerOperation(held, state, op)
		}
	}
}

func (k *keyState) answerOperation(held *heldLock, state *record.State, op *operation) {
	reply := k.newReply(held, nil)
	reply.FirstListedToken = state.Requests.FirstToken
	switch {
	case op.Kind == forward.Resolve:
		reply.Outcome = protocol.ResolveOutcome(op.Identity.RequestID, op.Ticket, state.Revision, state.Requests)
		reply.Result = state.Head.FindResult(op.Identity.RequestID)
	case op.Kind == forward.Write && op.conditionErr != nil:
		reply.Err, reply.Result.Outcomes = op.conditionErr, op.result.Outcomes
		isOverwritten := errors.Is(reply.Err, record.ErrPreconditionFailed) && state.Overwritten.Contains(op.Write.Condition.IfRevision)
		// The write would have added a version, which no overwrite could have replaced.
		if isOverwritten && op.Write.Versioning.Mode != protocol.VersioningEnabled {
			reply.Err = errcode.RevisionOverwritten
		}
	case op.Kind == forward.Write:
		reply.Outcome, reply.Result = protocol.Applied, op.result
	case !state.Exists:
		reply.Err = record.ErrNotFound
	}
	isBodyRead := op.Kind == forward.Read && op.needsData(state)
	if op.hasLostUpdate() {
		k.answerConflict(op, reply, state)
	} else {
		op.answer(reply, state)
	}
	if isBodyRead {
		k.countBodyRead(state)
	}
}
