package movemodel

import "skerry/internal/testutil/interleave"

// The records of one key. The mover visits them in this order.
const (
	partRecord = iota
	objectRecord
	recordCount
)

const objectSetCount = 2

type extent struct {
	set                 int
	isFenced, isRemoved bool
}

// record is a committed revision. It is a tombstone if it has no extent.
type record struct {
	extent *extent
	// isRecovered marks a write that was never acknowledged, and that a reader has made visible.
	isRecovered bool
	// generation is that of the bucket whose scope admitted the write.
	generation int
}

// scope is a set's copy of the bucket's state.
type scope struct {
	epoch, generation int
	isOpen            bool
}

// objectModel assumes linearizable records, and follows the extents and the bucket of one key.
type objectModel struct {
	*interleave.Scheduler
	layouts layoutHistory
	records [objectSetCount][recordCount]*record
	tokens  [recordCount]int
	// failedWrite is an object revision on so few disks of the set of its extent that any round may miss it.
	failedWrite *record
	extents     []*extent

	bucket    scope
	isDeleted bool
	scopes    [objectSetCount]scope
}

func runObjectModel(s *interleave.Scheduler) (epochCount int) {
	const endTime = 3000
	open := scope{isOpen: true}
	m := &objectModel{Scheduler: s, layouts: layoutHistory{{setCount: objectSetCount}}, bucket: open, scopes: [objectSetCount]scope{open}}
	for _, step := range []func(){
		func() { m.uploadData(objectRecord) },
		func() { m.uploadData(partRecord) },
		func() { m.commitRecord(objectRecord, m.takeToken(objectRecord), record{}) },
		m.completeUpload, m.recoverFailedWrite, m.collectExtent, m.deleteOrCreateBucket, m.advanceMove, m.advanceMove,
	} {
		s.StartLoop(endTime, 50<<s.Random.IntN(6), step)
	}
	s.RunActors(m.checkInvariants)
	return len(m.layouts)
}

func (m *objectModel) checkInvariants() {
	for name := range recordCount {
		current := m.getRecord(name)
		if current == nil || current.extent == nil {
			continue
		}
		isHealed := false
		for _, local := range m.records[current.extent.set] {
			isHealed = isHealed || local != nil && local.extent == current.extent
		}
		switch {
		case current.extent.isRemoved:
			m.ReportViolation("record=%d references a removed extent", name)
		case !isHealed && !current.isRecovered:
			m.ReportViolation("no record of set=%d references the extent of record=%d, so nothing heals it", current.extent.set, name)
		case name == objectRecord && (m.isDeleted || current.generation != m.bucket.generation):
			m.ReportViolation("an object of the deleted bucket generation=%d exists", current.generation)
		}
	}
}

func (m *objectModel) getRecord(name int) *record {
	current := m.layouts.getNewest()
	if m.records[current.owner][name] == nil && current.phase == importing {
		return m.records[current.getSource()][name]
	}
	return m.records[current.owner][name]
}

func (m *objectModel) getExtent(name int) *extent {
	if current := m.getRecord(name); current != nil {
		return current.extent
	}
	return nil
}

func (m *objectModel) takeToken(name int) int {
	m.tokens[name]++
	return m.tokens[name]
}

func (m *objectModel) commitRecord(name, token int, next record) bool {
	owner := m.layouts.getNewest().owner
	if token != m.tokens[name] {
		return false
	}
	if name == objectRecord && next.extent != nil && !m.scopes[owner].isOpen {
		m.writeScope(owner, m.bucket)
		return false
	}
	m.records[owner][name] = &next
	if name == objectRecord {
		m.failedWrite = nil
	}
	return true
}

func (m *objectModel) rewriteRecord(name int) bool {
	var next record
	if current := m.getRecord(name); current != nil {
		next = *current
	}
	return m.commitRecord(name, m.takeToken(name), next)
}

func (m *objectModel) writeExtent() *extent {
	e := &extent{set: m.layouts.getNewest().owner}
	m.extents = append(m.extents, e)
	m.DelayStep()
	return e
}

// confirmExtent takes the token under which e may be committed to a record, or returns 0.
func (m *objectModel) confirmExtent(name int, e *extent, isAllowedElsewhere func() bool) (token int) {
	token = m.takeToken(name)
	owner := m.layouts.getNewest().owner
	m.DelayStep()
	if e.isFenced || e.isRemoved || e.set != owner && !isAllowedElsewhere() {
		return 0
	}
	m.DelayStep()
	return token
}

func (m *objectModel) newRecord(e *extent) record {
	return record{extent: e, generation: m.scopes[m.layouts.getNewest().owner].generation}
}

func (m *objectModel) uploadData(name int) {
	e := m.writeExtent()
	token := m.confirmExtent(name, e, func() bool { return !m.HasRule(uploadCommitsInItsSet) })
	isAdmitted := token == m.tokens[name] && m.scopes[e.set].isOpen
	if name == objectRecord && isAdmitted && m.DrawPercent(30) {
		m.failedWrite = new(m.newRecord(e))
		m.failedWrite.isRecovered = true
		return
	}
	m.commitRecord(name, token, m.newRecord(e))
}

// recoverFailedWrite is a read whose round meets failedWrite.
func (m *objectModel) recoverFailedWrite() {
	failed := m.failedWrite
	if failed == nil {
		return
	}
	set := failed.extent.set
	switch {
	case failed.generation < m.scopes[set].generation:
		m.failedWrite = nil
	case !m.scopes[set].isOpen && m.HasRule(importChecksSourceScope):
		m.writeScope(set, m.bucket)
	default:
		m.commitRecord(objectRecord, m.takeToken(objectRecord), *failed)
	}
}

func (m *objectModel) completeUpload() {
	e := m.getExtent(partRecord)
	if e == nil {
		return
	}
	m.DelayStep()
	token := m.confirmExtent(objectRecord, e, func() bool { return m.getExtent(partRecord) == e || !m.HasRule(completionChecksParts) })
	if m.commitRecord(objectRecord, token, m.newRecord(e)) {
		m.DelayStep()
		m.commitRecord(partRecord, m.takeToken(partRecord), record{})
	}
}

// relocateRecord reports whether the record is in the owner, together with its extent.
func (m *objectModel) relocateRecord(name int) bool {
	if !m.rewriteRecord(name) {
		return false
	}
	current := m.getRecord(name)
	if current.extent == nil || current.extent.set == m.layouts.getNewest().owner {
		return true
	}
	next := record{extent: m.writeExtent(), generation: current.generation}
	token := m.confirmExtent(name, next.extent, func() bool { return false })
	isUnchanged := m.getRecord(name) == current || !m.HasRule(relocationChecksRevision)
	return isUnchanged && m.commitRecord(name, token, next)
}

func (m *objectModel) advanceMove() {
	move := m.layouts.getNewest()
	source := &m.records[move.getSource()]
	switch move.phase {
	case stable:
		// The source's locks are of no use in the destination.
		for name := range recordCount {
			m.takeToken(name)
		}
	case importing:
		hasPart := source[partRecord] != nil && source[partRecord].extent != nil
		hasObject := source[objectRecord] != nil && source[objectRecord].extent != nil
		if hasPart && !m.relocateRecord(partRecord) {
			return
		}
		m.DelayStep()
		if (hasObject || hasPart && m.HasRule(moverVisitsObjectOfParts)) && !m.relocateRecord(objectRecord) {
			return
		}
		m.DelayStep()
		isCurrent := move == m.layouts.getNewest()
		if isCurrent && m.failedWrite != nil && m.failedWrite.extent.set != move.owner {
			m.failedWrite = nil
		}
	case dropping:
		clear(source[:])
		for _, e := range m.extents {
			e.isRemoved = e.isRemoved || e.set != move.owner && !m.HasRule(onlyCollectorRemovesExtents)
		}
	}
	m.layouts.publishNextPhase(move, 0)
}

func (m *objectModel) collectExtent() {
	if len(m.extents) == 0 {
		return
	}
	e := m.extents[len(m.extents)-1-m.Random.IntN(min(len(m.extents), 4))]
	e.isFenced = true
	for name := range recordCount {
		m.DelayStep()
		isReferenced := !m.rewriteRecord(name) || m.getExtent(name) == e
		if !m.HasRule(collectorAsksOwner) {
			isReferenced = m.records[e.set][name] != nil && m.records[e.set][name].extent == e
		}
		if isReferenced {
			e.isFenced = false
			return
		}
	}
	m.DelayStep()
	e.isRemoved = true
}

func (m *objectModel) writeScope(set int, bucket scope) {
	m.DelayStep()
	if bucket.epoch >= m.scopes[set].epoch {
		m.scopes[set] = bucket
	}
}

// countServingSets has the second set join with the first move.
func (m *objectModel) countServingSets() int { return min(len(m.layouts), objectSetCount) }

func (m *objectModel) deleteOrCreateBucket() {
	m.bucket.epoch++
	m.bucket.isOpen = m.isDeleted
	if m.isDeleted {
		m.isDeleted = false
		m.bucket.generation++
		// The other scope stays closed until its first write.
		m.writeScope(m.Random.IntN(m.countServingSets()), m.bucket)
		return
	}
	closedCount := m.countServingSets()
	if !m.HasRule(deletionRefreshesLayout) {
		closedCount = 1
	}
	for set := range closedCount {
		m.writeScope(set, m.bucket)
	}
	m.DelayStep()
	isEmpty := m.getExtent(objectRecord) == nil
	m.DelayStep()
	m.bucket.epoch++
	m.bucket.isOpen = !isEmpty
	m.isDeleted = isEmpty
}
