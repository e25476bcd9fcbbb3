package versionmodel

import (
	"maps"
	"slices"
)

// version is one version of the object. The zero value is none.
type version struct {
	id             int
	tags           int
	dataID         int // 0 without extents
	isNull, isHeld bool
}

// step is the state of the specification after one operation. No protocol code reads it.
type step struct {
	previous *step
	index    int
	versions map[int]version // by ID; never modified
	// speculativeRevision is set if a recovery has chosen a speculative write, which may follow any unversioned state.
	speculativeRevision int
}

// replaceVersion returns the step in which id has value, or does not exist if that is zero.
func (s *step) replaceVersion(id int, value version) *step {
	versions := map[int]version{}
	maps.Copy(versions, s.versions)
	if value.isNull {
		maps.DeleteFunc(versions, func(_ int, other version) bool { return other.isNull })
	}
	if versions[id] = value; value.id == 0 {
		delete(versions, id)
	}
	return &step{previous: s, index: s.index + 1, versions: versions}
}

func findNewest(versions map[int]version) version {
	if len(versions) == 0 {
		return version{}
	}
	return versions[slices.Max(slices.Collect(maps.Keys(versions)))]
}

func (s *step) findNull() version {
	for _, v := range s.versions {
		if v.isNull {
			return v
		}
	}
	return version{}
}

func (s *step) referencesData(dataID int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.versions)), func(v version) bool { return v.dataID == dataID })
}

func (s *step) descendsFrom(ancestor *step) bool {
	for s.index > ancestor.index {
		s = s.previous
	}
	return s == ancestor
}

func (s *step) hasSpeculativeWriteFrom(revision int) bool {
	return s != nil && (s.speculativeRevision >= revision || s.previous.hasSpeculativeWriteFrom(revision))
}

// orderSpeculativeWrite puts a recovered speculative write in the history of s behind the
// revision that has reached its write quorum since that recovery.
func (m *model) orderSpeculativeWrite(s *step) {
	if s.previous == nil {
		return
	}
	isOverwritten := len(m.committed.versions) == 1 && m.committed.findNull().id != 0
	if s.speculativeRevision >= m.committedRevision && isOverwritten {
		s.previous = m.committed
	} else {
		m.orderSpeculativeWrite(s.previous)
	}
	s.index = s.previous.index + 1
}

// recordCommit runs at the moment at which a write quorum has h.
func (m *model) recordCommit(h *head) {
	m.orderSpeculativeWrite(h.step)
	switch {
	case h.revision < m.committedRevision:
		isOverwritten := !h.isVersioned && m.committed.hasSpeculativeWriteFrom(h.revision)
		if !isOverwritten && !m.committed.descendsFrom(h.step) {
			m.ReportViolation("revision=%d commits after revision=%d, which does not contain it", h.revision, m.committedRevision)
		}
		return
	case h.defect != "":
		m.ReportViolation("revision=%d commits a wrong decision: %s", h.revision, h.defect)
	case !h.step.descendsFrom(m.committed):
		m.ReportViolation("revision=%d loses a write of revision=%d", h.revision, m.committedRevision)
	}
	m.committed, m.committedRevision = h.step, h.revision
	m.counts["commits"]++
	m.checkData()
}

func (m *model) checkData() {
	for _, v := range m.committed.versions {
		if m.removedData[v.dataID] {
			m.ReportViolation("the extents of version=%+v are collected", v)
		}
	}
}

// checkRead requires that selectVersion returned actual at some moment since a read began, at which firstIndex was acknowledged.
func (m *model) checkRead(name string, firstIndex int, actual version, selectVersion func(*step) version) {
	m.counts[name]++
	for s := m.committed; s != nil && s.index >= firstIndex; s = s.previous {
		if selectVersion(s) == actual {
			return
		}
	}
	m.ReportViolation("%s returned version=%+v, expected %+v", name, actual, selectVersion(m.committed))
}
