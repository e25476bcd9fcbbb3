package record

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/cluster/transport"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/disk"
)

var errUndecidable = errors.New("a version may be committed, but too few disks have its shards")

// runBatch answers every operation in batch with at most one lock acquisition and one commit.
func (k *keyState) runBatch(batch []*operation) {
	held := k.lock
	if !k.isUsable(held) {
		held = nil
	}
	isFresh := slices.ContainsFunc(batch, func(op *operation) bool { return op.needsNewLock(held) })
	if isFresh {
		var err error
		if held, err = k.acquireLockFor(batch); err != nil {
			failOperations(batch, err)
			return
		}
	}
	batch = slices.DeleteFunc(batch, func(op *operation) bool { return k.answerWithoutVersion(held, op) })
	if len(batch) == 0 {
		return
	}
	base := cmp.Or(held.current, held.recovered)
	if base == nil {
		base = &snapshot{requests: requestList{firstToken: held.token}}
	}
	next, appliedCount := k.applyWrites(held, base, batch)
	mustCommit := appliedCount > 0 || held.current == nil || slices.ContainsFunc(batch, func(op *operation) bool { return op.needsRewrite(held) })
	if !next.hasData() && (mustCommit || slices.ContainsFunc(batch, func(op *operation) bool { return op.needsData(next) })) {
		var err error
		if next, err = k.service.fetchData(context.Background(), k.key, next, transport.Small); err != nil {
			held.isBroken.Store(true)
			failOperations(batch, err)
			return
		}
		if !mustCommit {
			k.setCurrent(held, next)
		}
	}
	switch {
	case mustCommit:
		k.commitBatch(held, *next, batch, appliedCount == 0)
		k.service.counters.committedWrites.Add(uint64(appliedCount))
	case isFresh: // the whole batch arrived before the lock was requested
		k.answerOperations(held, next, batch)
	default:
		k.validate(held, next, batch...)
	}
}

func failOperations(batch []*operation, err error) {
	for _, op := range batch {
		op.fail(err)
	}
}

// needsNewLock reports whether op cannot be served under held, which may be nil.
// A write under a token never takes a new lock: it may have waited in the socket buffer of a paused holder.
func (op *operation) needsNewLock(held *heldLock) bool {
	if op.kind == writeOperation && op.ticket.token != 0 {
		return false
	}
	if held == nil || op.kind == rewriteOperation {
		return true
	}
	return held.isUndecided() && op.kind != prepareOperation || op.kind != readOperation && held.token <= op.ticket.token
}

// needsRewrite reports whether op needs a newer version than held.current. Settling
// a creation always does, because a purge that is under way may remove an older tombstone.
func (op *operation) needsRewrite(held *heldLock) bool {
	return op.kind == rewriteOperation || op.kind == settleOperation && (op.ticket.token == 0 || held.current.Version.Token != held.token)
}

func (k *keyState) acquireLockFor(batch []*operation) (*heldLock, error) {
	mode, requiredCount, withData, isForced := lock.Read, k.set.LockQuorum(), false, false
	for _, op := range batch {
		if op.kind != readOperation {
			mode, requiredCount = lock.Write, k.set.WriteQuorum()
		}
		withData, isForced = withData || op.withData || op.kind == settleOperation, isForced || op.isForced
	}
	if k.service.isDraining.Load() || !isForced && k.set.ResponsivePositions().Count() < requiredCount {
		return nil, errDeclined
	}
	// Data that is cached under the previous lock is usually still current.
	var previous *snapshot
	if k.lock != nil && !k.lock.isBroken.Load() && k.lock.current != nil && len(k.lock.current.Data) > 0 {
		previous, withData = k.lock.current, false
	}
	held, err := k.acquireLock(mode, withData)
	if err == nil && previous != nil && held.current != nil && held.current.Version == previous.Version {
		k.setCurrent(held, previous)
	}
	return held, err
}

// answerWithoutVersion answers op, and reports true, if the key's version does not matter to it.
func (k *keyState) answerWithoutVersion(held *heldLock, op *operation) bool {
	var err error
	switch {
	case op.kind == prepareOperation:
	case held.isUndecided() && (op.kind != writeOperation || op.write.Condition != Condition{}):
		held.isBroken.Store(true)
		op.fail(errUndecidable)
		return true
	case op.kind != writeOperation:
		return false
	case !k.isAuthorized(held, op.ticket, op.ticketLifetime):
		err = errNotAuthorized
	case !op.write.Delete && k.service.replicas.IsScopeClosed(k.key.Set, k.key.Name):
		err = ErrScopeClosed
	default:
		k.consumeReservation()
		return false
	}
	if held != nil && held.token != 0 {
		k.reserveForWrite()
	}
	op.answer(reply{err: err, ticket: k.issueTicket(held)}, nil)
	return true
}

func (k *keyState) isAuthorized(held *heldLock, t ticket, lifetime time.Duration) bool {
	if held == nil || held.token == 0 {
		return false
	}
	if t.token == 0 {
		return held.current != nil && held.current.Version.IsZero() && held.purgeEpoch <= t.purgeEpoch && t.purgeEpoch <= held.token
	}
	return t.token == held.token && k.service.clock.Now()-t.issuedAt <= lifetime
}

func (k *keyState) issueTicket(held *heldLock) ticket {
	if held == nil {
		return ticket{}
	}
	return ticket{held.token, k.service.clock.Now(), held.purgeEpoch}
}

// applyWrites evaluates the writes of batch in order. It returns base if none applies.
func (k *keyState) applyWrites(held *heldLock, base *snapshot, batch []*operation) (next *snapshot, appliedCount int) {
	next = base
	for _, op := range batch {
		if op.kind != writeOperation {
			continue
		}
		write := op.write
		if op.result = write.Condition.check(next); op.result == nil && op.ticket.token == 0 && next != base {
			op.result = errNotAuthorized // an earlier write of the batch has created the key
		}
		if op.result == nil && op.predecessor != nil && (next != base || !base.Version.IsZero() && base.Version != *op.predecessor || held.isUndecided()) {
			op.result = errReplaced
		}
		if op.result != nil {
			continue
		}
		modTime := next.ModTime
		if !write.KeepModTime || !next.exists {
			modTime = time.Now()
		}
		if appliedCount++; next == base {
			next = &snapshot{requests: k.service.ended.listPending(base, batch, held.token)}
		}
		next.requests.ids = append(next.requests.ids, op.identity.requestID)
		if next.Value, next.exists = (Value{ModTime: modTime}), !write.Delete; next.exists {
			next.ETag, next.Meta, next.HasExtents = write.ETag, write.Meta, write.HasExtents
			next.Data, next.DataSize = write.Data, len(write.Data)
		}
	}
	return next, appliedCount
}

// commitBatch writes next under the lock's token, which is also recovery's rewrite.
func (k *keyState) commitBatch(held *heldLock, next snapshot, batch []*operation, isRewrite bool) {
	held.sequence++
	next.Version = disk.Version{Token: held.token, Sequence: held.sequence}
	if next.ModTime.IsZero() {
		next.ModTime = time.Now()
	}
	err := k.commitVersion(held, &next, isRewrite)
	if err != nil || len(next.requests.ids) >= maxListedRequests {
		held.isBroken.Store(true)
	}
	if err == nil {
		k.answerOperations(held, &next, batch)
		return
	}
	isShared := len(batch) > 1
	for _, op := range batch {
		isApplied := op.kind == writeOperation && op.result == nil
		if isShared && (!isApplied || op.write.Delete) {
			// A full disk or closed scope may concern only another write of the batch.
			op.answer(reply{err: errors.New(err.Error()), mayBeApplied: isApplied}, nil)
		} else {
			op.answer(reply{err: err, mayBeApplied: isApplied}, nil)
		}
	}
}

// answerOperations answers batch from a version that was the newest at some time after they arrived.
func (k *keyState) answerOperations(held *heldLock, value *snapshot, batch []*operation) {
	issued := k.issueTicket(held)
	for _, op := range batch {
		var err error
		switch {
		case op.kind == writeOperation:
			err = op.result
		case op.kind != settleOperation:
			if !value.exists {
				err = ErrNotFound
			}
		case slices.Contains(value.requests.ids, op.identity.requestID):
		case max(op.ticket.token, op.ticket.purgeEpoch) >= value.requests.firstToken:
			err = errNotApplied
		default:
			err = errUnknownOutcome
		}
		if err != nil && op.kind != readOperation {
			op.answer(reply{err: err, ticket: issued}, nil)
		} else if value.Version.IsZero() {
			op.answer(reply{err: err, ticket: issued}, nil)
		} else {
			op.answer(reply{err: err, ticket: issued}, value)
		}
	}
}
