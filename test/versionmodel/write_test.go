package versionmodel

import (
	"fmt"
	"maps"
)

const (
	maxBatchSize       = 3
	maxCommitsInFlight = 3
)

// writeBatch applies random operations in one commit.
func (h *holder) writeBatch() {
	wasEnabled := h.isEnabled
	if h.hasVersioning = h.hasVersioning || h.hasEnablingBegun && h.DrawPercent(20); !h.hasVersioning && h.phase == stable && h.DrawPercent(50) {
		h.writeSpeculatively()
		return
	}
	dataID := h.createData()
	if !h.ensureWriteLock() || h.lock.pendingCount >= maxCommitsInFlight {
		return
	}
	next := h.beginHead()
	if !h.hasVersioning && !next.isVersioned {
		h.overwriteObject(next, dataID, wasEnabled)
	} else if !h.applyOperations(next, dataID) {
		return
	}
	if next.current != findNewest(next.step.versions) || next.nullID != next.step.findNull().id {
		next.defect = fmt.Sprintf("head has current=%+v and nullID=%d", next.current, next.nullID)
	}
	if send := h.startCommit(next, nil); h.isPipelined {
		h.StartActor(func() { send() })
	} else {
		send()
	}
}

func (h *holder) overwriteObject(next *head, dataID int, wasEnabled bool) {
	next.current = version{id: next.revision, dataID: h.confirmData(dataID), isNull: true}
	next.nullID, next.hasUnversionedWrite = next.revision, true
	next.step = next.step.replaceVersion(next.revision, next.current)
	if wasEnabled {
		next.defect = "a write that began after PutBucketVersioning is unversioned"
	}
}

// applyOperations returns false if a read of rows fails.
func (h *holder) applyOperations(next *head, dataID int) bool {
	if !next.isVersioned && next.current.id != 0 {
		h.setEntries(next, version{}, next.current)
	}
	next.isVersioned = true
	for index := range h.Random.IntN(maxBatchSize + 1) {
		view, isRead := h.readVersions(next)
		if !isRead {
			return false
		}
		target := view[h.drawVersionID()]
		if !maps.Equal(view, next.step.versions) {
			next.defect = fmt.Sprintf("the holder sees versions=%v, expected %v", view, next.step.versions)
		}
		changed := target
		switch choice := h.Random.IntN(100); {
		case choice < h.putPercent:
			added := version{id: next.revision + index, dataID: h.confirmData(dataID), isNull: h.DrawPercent(h.suspendedPercent)}
			h.addVersion(next, view, added)
			dataID = 0
			continue
		case target.id == 0:
			continue
		case choice < 80 && !target.isHeld:
			changed = version{}
		case choice < 90:
			changed.tags, changed.isHeld = next.revision+index, !target.isHeld && !target.isNull
		default:
			changed.dataID, dataID = h.confirmData(dataID), 0 // A move or the transcoder has copied the extents.
		}
		h.replaceVersion(next, view, target, changed)
	}
	return true
}

// readVersions returns the versions that a write into next must see. The product would read only those that it needs.
func (h *holder) readVersions(next *head) (view map[int]version, isRead bool) {
	held := h.lock
	base := held.committed // The commits in flight may complete during the read.
	rows := h.readRows(held)
	if rows == nil {
		return nil, false
	}
	if h.HasRule(writeSeesRowsInFlight) {
		maps.Copy(rows, base.listRows())
	}
	return next.listVersions(rows), true
}

func (h *holder) addVersion(next *head, view map[int]version, added version) {
	if added.isNull && next.nullID != 0 {
		before := next.step
		h.replaceVersion(next, view, view[next.nullID], version{})
		next.step = before // The specification replaces the null version in one step.
	}
	h.replaceVersion(next, view, version{}, added)
	h.versionIDs = append(h.versionIDs, added.id)
}

// replaceVersion changes next and view. One of before and after may be zero.
func (h *holder) replaceVersion(next *head, view map[int]version, before, after version) {
	id := max(before.id, after.id)
	if view[id] = after; after.id == 0 {
		delete(view, id)
	}
	h.setEntries(next, before, after)
	isRemovalOfCurrent := after.id == 0 && id == next.current.id
	next.current = findNewest(view)
	if isRemovalOfCurrent && !h.HasRule(currentVersionLeavesRemoval) {
		delete(next.entries, rowKey{id: id})
	}
	if before.isNull || after.isNull {
		next.nullID = after.id
	}
	next.step = next.step.replaceVersion(id, after)
}

func (m *model) setEntries(next *head, before, after version) {
	id := max(before.id, after.id)
	next.entries[rowKey{id: id}] = row{revision: next.revision, version: after}
	if before.dataID != 0 && (after.id == 0 || m.HasRule(relocationRemovesReference)) {
		next.entries[rowKey{id: id, dataID: before.dataID}] = row{revision: next.revision}
	}
	if after.dataID != 0 {
		next.entries[rowKey{id: id, dataID: after.dataID}] = row{revision: next.revision, version: after}
	}
}

// drawVersionID prefers recent versions, and may name one that was never committed.
func (m *model) drawVersionID() int {
	if live := findNewest(m.committed.versions); m.DrawPercent(40) || len(m.versionIDs) == 0 {
		return live.id
	}
	return m.versionIDs[len(m.versionIDs)-1-m.Random.IntN(min(len(m.versionIDs), 1<<m.Random.IntN(5)))]
}
