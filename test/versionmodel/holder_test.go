package versionmodel

import (
	"maps"
	"slices"
)

// tokenStep leaves room for the sequence numbers of a token in one revision number.
const tokenStep = 1000

type heldLock struct {
	token, sequence int // 0 for a read lock
	phase           phase
	purgeEpoch      int
	// committed is the newest head that is known to be committed, and latest the newest that was sent.
	committed, latest *head
	pendingCount      int
	isBroken          bool
}

// holder keeps its lock for its next operation.
type holder struct {
	*model
	lock          *heldLock
	hasVersioning bool
}

// recoverHead is protocol.RecoverRevision, and returns -1 if the key has no head.
func (m *model) recoverHead(grants replies, heads []storedHead) (index int) {
	mayBeCommitted := func(h storedHead) bool { return h.isMarked || len(grants)-grants.countHolders(h.head) <= m.parityCount }
	for index, h := range slices.Backward(heads) {
		isAboveVersionedHead := slices.ContainsFunc(heads[:index], func(older storedHead) bool { return older.isVersioned && mayBeCommitted(older) })
		isDiscarded := h.isSpeculative && !h.isMarked && isAboveVersionedHead && !m.HasRule(refusalReplacesDiscard)
		if mayBeCommitted(h) && !isDiscarded {
			return index
		}
	}
	return -1
}

// newAbsentHead stands for a key without a head, which has no version either.
func (m *model) newAbsentHead() *head {
	absent := &head{step: m.committed}
	if len(m.committed.versions) > 0 {
		absent.defect = "a key with versions has no head"
	}
	return absent
}

// acquireLock returns false unless the lock has a committed head.
func (h *holder) acquireLock(isWrite bool) bool {
	h.lock = nil
	held, quorum := &heldLock{phase: h.phase}, h.getValidationQuorum()
	if isWrite {
		h.lastToken++
		held.token, quorum = h.lastToken, h.getLockQuorum()
	}
	grants := h.runRound(held.phase.getOwner(), quorum, func(d *disk) bool { return h.grantLock(d, held.token) })
	if grants == nil {
		return false
	}
	held.purgeEpoch = grants.findLowestPurgeEpoch()
	h.hasVersioning = h.hasVersioning || grants.hasVersioning() && h.DrawPercent(50)
	destinationHeads := grants.mergeHeads()
	if len(destinationHeads) > 0 && !isWrite && !destinationHeads[len(destinationHeads)-1].isMarked {
		return h.acquireLock(true)
	}
	isImport := held.phase == importing && h.recoverHead(grants, destinationHeads) < 0
	if isImport {
		grants = h.runRound(source, h.getLockQuorum(), isVoting)
	}
	if grants == nil || held.phase != h.phase {
		return false
	}
	return h.adoptHeads(held, grants, isImport && len(destinationHeads) > 0)
}

// adoptHeads makes held the holder's lock, and commits the chosen head again unless it is certain.
func (h *holder) adoptHeads(held *heldLock, grants replies, needsRewrite bool) bool {
	heads := grants.mergeHeads()
	index := h.recoverHead(grants, heads)
	needsRewrite = needsRewrite || len(heads) > 0 && !heads[len(heads)-1].isMarked
	if needsRewrite && held.token == 0 {
		return h.acquireLock(true)
	}
	held.committed, held.latest = &head{}, h.newAbsentHead()
	if index >= 0 {
		held.latest = heads[index].head
	}
	if index < 0 || heads[index].isMarked || !h.HasRule(rowsHoldOnlyCommittedFacts) {
		held.committed = held.latest
	} else if h.HasRule(recoveryResendsRows) {
		held.committed = h.findBase(heads[:index], held.latest)
	}
	if held.latest.step == nil {
		rebased := *held.latest
		rebased.step = h.committed.replaceVersion(rebased.current.id, rebased.current)
		rebased.step.speculativeRevision = rebased.revision
		held.latest = &rebased
	}
	h.lock = held
	if !needsRewrite {
		return true
	}
	next := h.beginHead()
	next.hasUnversionedWrite = false // It may have been acknowledged.
	return h.commitHead(next, nil)
}

// findBase returns the newest head below chosen that is known to be committed. The mark of a later one may have pruned its own base.
func (m *model) findBase(older []storedHead, chosen *head) *head {
	for _, h := range slices.Backward(older) {
		if h.revision == chosen.baseRevision || h.isMarked && m.HasRule(recoveryAcceptsNewerBase) {
			return h.head
		}
	}
	return &head{}
}

func (h *holder) ensureWriteLock() bool {
	return h.lock != nil && h.lock.token != 0 && !h.lock.isBroken || h.acquireLock(true)
}

// beginHead returns the successor of the lock's latest head, without any change.
func (h *holder) beginHead() *head {
	held := h.lock
	held.sequence++
	next := *held.latest
	next.revision, next.set, next.isSpeculative = held.token*tokenStep+held.sequence*maxBatchSize, held.phase.getOwner(), false
	next.hasUnversionedWrite = next.hasUnversionedWrite && held.latest != held.committed && h.HasRule(successorInheritsRefusal)
	next.entries = rowMap{}
	maps.Copy(next.entries, held.latest.entries)
	return &next
}

// listRows returns what base knows about the key's versions, and is not known to be in rows.
func (base *head) listRows() rowMap {
	rows := rowMap{}
	maps.Copy(rows, base.entries)
	if base.isVersioned && base.current.id != 0 {
		rows[rowKey{id: base.current.id}] = row{revision: base.revision, version: base.current}
	}
	return rows
}

// takeRows removes from next the entries of base, and returns them as the rows of its commit.
func (m *model) takeRows(next, base *head) rowMap {
	rows := base.listRows()
	delete(rows, rowKey{id: next.current.id}) // Its body is written once more only when it is displaced.
	maps.DeleteFunc(rows, func(key rowKey, _ row) bool { return next.entries[key].revision > base.revision })
	if base.set != next.set && m.HasRule(importKeepsEntries) {
		// A recovery of next would not find this base, and so could not send its rows again.
		maps.Copy(next.entries, rows)
		return nil
	}
	if base.isVersioned {
		maps.DeleteFunc(next.entries, func(_ rowKey, entry row) bool { return entry.revision <= base.revision })
	}
	for key, dropped := range rows {
		rows[key] = row{revision: next.revision, version: dropped.version}
	}
	return rows
}

// startCommit makes next the latest head, and returns the function that sends it together with extraRows.
func (h *holder) startCommit(next *head, extraRows rowMap) (send func() (isAcknowledged bool)) {
	held := h.lock
	next.baseRevision = held.committed.revision
	rows := rowMap{}
	rows.mergeRows(h.takeRows(next, held.committed))
	rows.mergeRows(extraRows)
	if displaced := held.committed.current; !h.HasRule(firstVersionedCommitHasNoRows) && next.isVersioned && displaced.id != 0 {
		rows.mergeRows(rowMap{{id: displaced.id}: {revision: held.committed.revision, version: displaced}})
	}
	held.latest = next
	held.pendingCount++
	return func() bool {
		defer func() { held.pendingCount-- }()
		acknowledgments := h.runRound(next.set, h.getWriteQuorum(), func(d *disk) bool { return h.acceptCommit(d, next, rows, held.purgeEpoch) })
		if acknowledgments != nil {
			h.recordCommit(next)
		}
		if h.DelayStep(); acknowledgments == nil || h.DrawPercent(h.lossPercent) {
			held.isBroken = true
			return false
		}
		if next.revision > held.committed.revision {
			held.committed = next
		}
		h.acknowledgeHead(next)
		return true
	}
}

func (h *holder) commitHead(next *head, extraRows rowMap) bool {
	return h.startCommit(next, extraRows)()
}

// acknowledgeHead lets clients rely on a committed head, and marks it on some of its disks.
func (m *model) acknowledgeHead(committed *head) {
	m.acknowledgedIndex = max(m.acknowledgedIndex, min(committed.step.index, m.committed.index))
	for _, d := range m.disks[committed.set] {
		if (replies{{disk: *d}}).countHolders(committed) > 0 && !m.DrawPercent(m.markLossPercent) {
			d.heads = mergeHeads(d.heads, storedHead{head: committed, isMarked: true})
		}
	}
}

// writeSpeculatively overwrites the key in one round, on the base that one disk has.
func (h *holder) writeSpeculatively() {
	h.lock = nil
	local := *h.disks[source][h.Random.IntN(h.diskCount)]
	isBaseUsable := len(local.heads) == 0 || len(local.heads) == 1 && local.heads[0].isMarked && !local.heads[0].isVersioned
	if !local.isVoting || !isBaseUsable {
		return
	}
	h.lastToken++
	revision := h.lastToken * tokenStep
	next := &head{revision: revision, current: version{id: revision, isNull: true}, nullID: revision, hasUnversionedWrite: true, isSpeculative: true}
	if h.isEnabled {
		next.defect = "a write that began after PutBucketVersioning is unversioned"
	}
	isConfirming := map[*disk]bool{}
	acknowledgments := h.runRound(source, h.getWriteQuorum(), func(d *disk) bool {
		isConfirming[d] = d.getNewestRevision() <= local.getNewestRevision()
		return h.acceptCommit(d, next, nil, local.purgeEpoch)
	})
	if len(slices.DeleteFunc(acknowledgments, func(r reply) bool { return !isConfirming[r.source] })) >= h.getValidationQuorum() {
		next.step = h.committed.replaceVersion(revision, next.current)
		h.recordCommit(next)
		h.DelayStep()
		h.acknowledgeHead(next)
		h.counts["speculative writes"]++
	}
}
