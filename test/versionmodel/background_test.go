package versionmodel

import (
	"maps"
	"slices"
)

// phase is the progress of the key's move from source to destination.
type phase int

const (
	stable phase = iota
	importing
	moved
	dropped
)

const (
	source      = 0
	destination = 1
)

func (p phase) getOwner() int { return min(int(p), destination) }

// enableVersioning is PutBucketVersioning.
func (m *model) enableVersioning() {
	m.hasEnablingBegun = true
	for set := range m.disks {
		for m.runRound(set, m.getWriteQuorum(), func(d *disk) bool { d.hasVersioning = true; return true }) == nil {
			m.DelayStep()
		}
	}
	m.isEnabled = true
}

// moveKey runs one of several movers. Its copies travel in a commit of the head, whose fence and purge epoch then cover them.
func (h *holder) moveKey() {
	h.phase = max(h.phase, importing)
	for h.phase == importing {
		exported := h.runRound(source, h.getValidationQuorum(), h.servesRows)
		if h.DelayStep(); exported == nil || !h.acquireLock(true) || h.lock.phase != importing && h.HasRule(copyNeedsRunningMove) {
			continue
		}
		next, copies := h.beginHead(), exported.mergeRows()
		if !h.HasRule(copyKeepsRevision) {
			for key, copied := range copies {
				copies[key] = row{revision: next.revision, version: copied.version}
			}
		}
		if h.commitHead(next, copies) {
			h.phase = max(h.phase, moved)
			h.counts["moves"]++
		}
	}
	h.SleepUpTo(endTime / 4)
	h.phase = dropped
	for _, d := range h.disks[source] {
		d.heads, d.rows = nil, rowMap{}
	}
}

// healDisk copies the rows and the marked head of one disk to another.
func (m *model) healDisk() {
	disks := m.disks[m.phase.getOwner()]
	from, to := *disks[m.Random.IntN(m.diskCount)], disks[m.Random.IntN(m.diskCount)]
	from.rows = maps.Clone(from.rows)
	if m.DelayStep(); from.isVoting && from.purgeEpoch >= to.purgeFloor && to.set == m.phase.getOwner() {
		to.copyFrom(&from)
	}
}

func (d *disk) copyFrom(other *disk) {
	d.rows.mergeRows(other.rows)
	if len(other.heads) > 0 && other.heads[0].isMarked {
		d.heads = mergeHeads(d.heads, other.heads[0])
	}
}

// purgeTombstones removes the removals and the tombstone that all disks have, in the two phases of package purge.
func (m *model) purgeTombstones() {
	if m.phase == importing && m.HasRule(purgeSkipsMovingKey) {
		return
	}
	disks := m.disks[m.phase.getOwner()]
	first := *disks[m.Random.IntN(m.diskCount)]
	removals := maps.Clone(first.rows)
	maps.DeleteFunc(removals, func(_ rowKey, stored row) bool { return stored.version.id != 0 })
	var tombstone *head
	if len(first.heads) > 0 && first.heads[0].isMarked && first.heads[0].isTombstone() {
		tombstone = first.heads[0].head
	}
	if len(first.heads) > 0 && first.heads[0].isMarked && first.heads[0].current.id == 0 && !m.HasRule(tombstoneFollowsLastRemoval) {
		tombstone = first.heads[0].head
	}
	if len(removals) == 0 && tombstone == nil {
		return
	}
	first.rows = removals
	m.lastToken++
	epoch := m.lastToken
	for _, d := range disks {
		m.DelayStep()
		d.copyFrom(&first)
		d.purgeEpoch = epoch
	}
	for _, d := range disks {
		m.DelayStep()
		d.purgeFloor = epoch
		maps.DeleteFunc(d.rows, func(key rowKey, stored row) bool { return removals[key] == stored })
		d.heads = slices.DeleteFunc(slices.Clone(d.heads), func(h storedHead) bool { return h.head == tombstone })
	}
	m.counts["purges"]++
}

// createData returns the ID of newly written extents, or 0.
func (m *model) createData() int {
	if m.DrawPercent(50) {
		return 0
	}
	m.lastDataID++
	return m.lastDataID
}

// confirmData runs under the write's token, and returns 0 if the write must not reference dataID.
func (m *model) confirmData(dataID int) int {
	if m.quarantinedData[dataID] {
		return 0
	}
	return dataID
}

// collectData removes dataID unless a version references it, and returns false if it cannot tell.
func (h *holder) collectData(dataID int) (isDecided bool) {
	h.quarantinedData[dataID] = true
	var rows rowMap
	if !h.HasRule(collectorRewritesFirst) && h.lock != nil {
		rows = h.readRows(h.lock)
	}
	if !h.acquireLock(true) {
		return false
	}
	held, next := h.lock, h.beginHead()
	if !h.commitHead(next, nil) {
		return false
	}
	if rows == nil {
		rows = h.readRows(held)
	}
	if rows == nil {
		return false
	}
	maps.Copy(rows, next.entries)
	isReferenced := next.current.dataID == dataID
	for key, stored := range rows {
		isReferenced = isReferenced || key.dataID == dataID && stored.version.id != 0
	}
	if !isReferenced {
		h.removedData[dataID] = true
		h.counts["collections"]++
		h.checkData()
	}
	return true
}
