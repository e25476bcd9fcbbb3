package movemodel

import "slices"

// tokenStep leaves room for a number that makes each token unique.
const tokenStep = 1 << 16

type heldLock struct {
	set          int
	token        int // 0 for a read lock
	purgeEpoch   int
	sequence     int
	current      revision
	needsRewrite bool
}

// holder serves one request at a time, and keeps its lock for the next.
type holder struct {
	process
	*recordModel
	lock *heldLock
}

// fenceEpoch makes a write quorum of set act on epoch or a later one.
func (m *recordModel) fenceEpoch(sender *process, set, epoch int) bool {
	if m.HasRule(tokenFloorsAreTransitive) {
		sender.views[set].merge(view{highestToken: sender.layout.tokenFloors[set]})
	}
	return m.runRound(sender, set, writeQuorum, func(d *disk) bool {
		m.learnLayout(&d.process, epoch)
		d.getView().merge(view{layoutEpoch: epoch})
		return true
	}).isComplete
}

func (h *holder) prepareImports(move layout) bool {
	if h.HasRule(holderFencesSource) && !h.fenceEpoch(&h.process, move.getSource(), move.epoch) {
		return false
	}
	if h.HasRule(tokensExceedSource) {
		h.views[move.owner].merge(view{highestToken: h.views[move.getSource()].highestToken})
	}
	return !h.HasRule(holderFencesDestination) || h.fenceEpoch(&h.process, move.owner, move.epoch)
}

func (m *recordModel) allocateToken(v *view, minToken int) int {
	m.lastID++
	v.highestToken = (max(v.highestToken, minToken)/tokenStep+1)*tokenStep + m.lastID
	return v.highestToken
}

// acquireLock takes a read lock if minToken is 0 and no recovery is needed.
func (h *holder) acquireLock(set, minToken int) bool {
	h.lock = nil
	used := h.layout
	if used.owner != set || used.phase == importing && !h.prepareImports(used) {
		return false
	}
	held := &heldLock{set: set}
	exportQuorum := validationQuorum
	if minToken > 0 {
		held.token = h.allocateToken(&h.views[set], max(minToken, used.tokenFloors[set]))
		exportQuorum = lockQuorum
	}
	exportKey := func() roundResult {
		return h.runRound(&h.process, used.getSource(), exportQuorum, func(d *disk) bool { return h.isExporter(d, used) })
	}
	var exported roundResult
	if used.phase == importing && !h.HasRule(lateImportsFail) {
		exported = exportKey()
	}
	found := h.runRound(&h.process, set, lockQuorum, func(d *disk) bool { return h.grantLock(d, held.token) })
	if !found.isComplete || used.epoch < h.views[set].layoutEpoch && h.HasRule(holderChecksEpoch) {
		return false
	}
	held.purgeEpoch = found.purgeEpoch
	held.current.firstToken = max(found.purgeEpoch, used.tokenFloors[set])
	isImport := len(found.revisions) == 0 && used.phase == importing
	if isImport {
		if h.HasRule(lateImportsFail) {
			exported = exportKey()
		}
		if !exported.isComplete {
			return false
		}
		found = exported
		held.current.firstToken = max(found.purgeEpoch, used.tokenFloors[used.getSource()])
	}
	// One copy decodes, as it does for a record without Data, so recovery always chooses the newest revision.
	if len(found.revisions) > 0 {
		held.current = found.revisions[len(found.revisions)-1]
		held.needsRewrite = !held.current.isMarked && (!isImport || h.HasRule(importRewritesUnmarked))
	}
	if isImport && !h.HasRule(importKeepsRequests) {
		held.current.requests = nil
	}
	if held.needsRewrite && held.token == 0 {
		return h.acquireLock(set, 1)
	}
	h.lock = held
	return !held.needsRewrite || h.commitRevision(held.current)
}

func (h *holder) ensureLock(set, minToken int) bool {
	return h.lock != nil && h.lock.set == set && h.lock.token >= minToken || h.acquireLock(set, minToken)
}

func (h *holder) commitRevision(next revision) bool {
	held := h.lock
	held.sequence++
	next.token = held.token
	next.sequence = held.sequence
	next.isMarked = false
	if !h.runRound(&h.process, held.set, writeQuorum, func(d *disk) bool { return h.acceptWrite(d, next, held.purgeEpoch) }).isComplete {
		h.lock = nil
		return false
	}
	for _, id := range next.requests {
		h.committedRequests[id] = true
	}
	next.isMarked = true
	held.current = next
	for _, d := range h.disks[held.set] {
		hasRevision := slices.ContainsFunc(d.revisions, func(v revision) bool { return v.compare(next) == 0 })
		if hasRevision && !h.DrawPercent(h.lossPercent) {
			d.revisions = mergeRevisions(d.revisions, next)
		}
	}
	return true
}

func (h *holder) readKey(set int) (value int, isAnswered bool) {
	held := h.lock
	isCached := held != nil && held.set == set &&
		h.runRound(&h.process, set, validationQuorum, func(d *disk) bool { return h.validateRevision(d, held) }).isComplete
	if !isCached && !h.acquireLock(set, 0) {
		return 0, false
	}
	return h.lock.current.value, true
}

func (h *holder) rewriteKey(set, minToken int) bool {
	return h.acquireLock(set, minToken) && h.commitRevision(h.lock.current)
}

type writeRequest struct {
	id, value          int
	set                int
	minToken, maxToken int
}

type outcome int

const (
	unknown outcome = iota
	applied
	notApplied
)

func (h *holder) writeKey(request writeRequest) outcome {
	if !h.ensureLock(request.set, max(request.minToken, 1)) || h.lock.token > request.maxToken {
		return notApplied
	}
	next := h.lock.current
	// A long request list starts again with a new token.
	if next.token != 0 && next.token != h.lock.token && h.DrawPercent(10) {
		next.firstToken = next.token + 1
		next.requests = nil
	}
	next.value = request.value
	next.requests = append(slices.Clip(next.requests), request.id)
	if h.commitRevision(next) {
		return applied
	}
	return unknown
}

func (h *holder) resolveWrite(set int, request writeRequest) (result outcome, isAnswered bool) {
	switch {
	case !h.rewriteKey(set, request.maxToken+1):
		return unknown, false
	case slices.Contains(h.lock.current.requests, request.id):
		return applied, true
	case h.lock.current.firstToken <= request.minToken:
		return notApplied, true
	}
	return unknown, true
}
