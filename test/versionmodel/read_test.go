package versionmodel

import (
	"maps"
	"slices"
)

// listVersions returns the versions of h, given rows that were read after it.
func (h *head) listVersions(rows rowMap) map[int]version {
	versions := map[int]version{}
	maps.Copy(rows, h.entries)
	for key, stored := range rows {
		if key.dataID == 0 && stored.version.id != 0 && key.id < h.current.id {
			versions[key.id] = stored.version
		}
	}
	if h.current.id != 0 {
		versions[h.current.id] = h.current
	}
	return versions
}

// readRows returns the rows that complete a head of held, or nil.
func (m *model) readRows(held *heldLock) rowMap {
	found := m.runRound(held.phase.getOwner(), m.getValidationQuorum(), func(d *disk) bool {
		return m.servesRows(d) && (held.purgeEpoch >= d.purgeFloor || !m.HasRule(rowReadObeysPurgeEpoch))
	})
	if found != nil && held.phase == importing && m.HasRule(importMergesRows) {
		exported := m.runRound(source, m.getValidationQuorum(), m.servesRows)
		if exported == nil {
			return nil
		}
		found = append(found, exported...)
	}
	if found == nil {
		return nil
	}
	return found.mergeRows()
}

func (m *model) servesRows(d *disk) bool {
	return d.isVoting && (d.set == destination || m.phase != dropped || !m.HasRule(sourceRefusesDroppedRows))
}

// readHead returns a lock whose committed head was current at some moment of the call, or nil.
func (h *holder) readHead() (held *heldLock, current *head) {
	if held = h.lock; held != nil && !held.isBroken {
		current = held.committed
		validate := func(d *disk) bool {
			newest := d.getNewestRevision()
			hasForeignWrite := newest > current.revision && newest/tokenStep != held.token
			return h.grantLock(d, 0) && !hasForeignWrite && held.purgeEpoch >= d.purgeFloor
		}
		if h.runRound(held.phase.getOwner(), h.getValidationQuorum(), validate) != nil {
			return held, current
		}
	}
	if !h.acquireLock(false) {
		return nil, nil
	}
	return h.lock, h.lock.committed
}

// readHeadAndRows returns nil rows after a failure.
func (h *holder) readHeadAndRows() (current *head, rows rowMap) {
	if !h.HasRule(headPrecedesRows) && h.lock != nil {
		rows = h.readRows(h.lock)
	}
	held, current := h.readHead()
	if held == nil {
		return nil, nil
	}
	if rows == nil {
		rows = h.readRows(held)
	}
	return current, rows
}

// listObjectVersions checks each version by itself, which also stands for a GET by its ID. A listing is no snapshot.
func (h *holder) listObjectVersions() (isAnswered bool) {
	firstIndex := h.acknowledgedIndex
	current, rows := h.readHeadAndRows()
	if rows == nil {
		return false
	}
	listed := current.listVersions(rows)
	h.checkRead("GET", firstIndex, current.current, func(s *step) version { return findNewest(s.versions) })
	for _, id := range slices.Sorted(maps.Keys(mergeVersions(listed, h.committed.versions))) {
		h.checkRead("GET by ID", firstIndex, listed[id], func(s *step) version { return s.versions[id] })
	}
	return true
}

func mergeVersions(first, second map[int]version) map[int]version {
	merged := maps.Clone(first)
	maps.Copy(merged, second)
	return merged
}

// getNullVersion reads the version that the head names as null. Another null version may replace it before its row is read.
func (h *holder) getNullVersion() {
	firstIndex := h.acknowledgedIndex
	for {
		current, rows := h.readHeadAndRows()
		if rows == nil {
			return
		}
		if found := current.listVersions(rows)[current.nullID]; found.id == current.nullID || !h.HasRule(nullReadRepeats) {
			h.checkRead("GET of null", firstIndex, found, (*step).findNull)
			return
		}
		if h.Now > endTime {
			return
		}
	}
}
