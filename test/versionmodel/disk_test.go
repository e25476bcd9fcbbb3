package versionmodel

import (
	"cmp"
	"maps"
	"slices"
)

// rowKey names the row of a version, or with a dataID the row by which garbage collection finds that version.
type rowKey struct{ id, dataID int }

// row is a fact about a version as of revision. A zero version is a removal.
type row struct {
	revision int
	version  version
}

type rowMap map[rowKey]row

// mergeRows keeps the row with the highest revision of each key.
func (r rowMap) mergeRows(other rowMap) {
	for key, added := range other {
		if added.revision > r[key].revision {
			r[key] = added
		}
	}
}

// head is one revision of the key's record. It is immutable once it has been sent.
type head struct {
	revision, set int
	// baseRevision is the newest head that the writer knew to be committed.
	baseRevision int
	current      version
	nullID       int
	// entries are rows that are not known to be on a write quorum. Their revision is that of their change.
	entries rowMap
	// isVersioned means that the key may have rows. It stays set until the head is purged.
	isVersioned bool
	// hasUnversionedWrite means that the head adds to its base a write that was made without versioning.
	hasUnversionedWrite bool
	isSpeculative       bool

	// These fields belong to the checker.
	step   *step
	defect string
}

func (h *head) isTombstone() bool {
	return h.current.id == 0 && len(h.entries) == 0
}

type storedHead struct {
	*head
	isMarked bool
}

// mergeHeads returns the newest marked head of both lists and the unmarked ones above it, oldest first.
func mergeHeads(first []storedHead, second ...storedHead) (merged []storedHead) {
	all := slices.Concat(first, second)
	slices.SortStableFunc(all, func(a, b storedHead) int { return cmp.Compare(a.revision, b.revision) })
	for _, h := range all {
		if h.isMarked {
			merged = append(merged[:0], h)
		} else if len(merged) == 0 || merged[len(merged)-1].head != h.head {
			merged = append(merged, h)
		}
	}
	return merged
}

type disk struct {
	set, incarnation       int
	heads                  []storedHead // replaced, never modified
	rows                   rowMap
	fenceToken             int
	purgeEpoch, purgeFloor int
	// hasVersioning is the state in the disk's scope record.
	hasVersioning, isVoting bool
}

func (d *disk) getNewestRevision() int {
	if len(d.heads) == 0 {
		return 0
	}
	return d.heads[len(d.heads)-1].revision
}

// reply is a disk's state at the moment of its answer.
type reply struct {
	disk
	source *disk
}

type replies []reply

// runRound asks the disks of set in random order until quorum of them have accepted, and returns nil if too few do.
func (m *model) runRound(set, quorum int, handle func(*disk) (isAccepted bool)) (accepted replies) {
	purgeFloor := 0
	for _, position := range m.Random.Perm(m.diskCount) {
		m.DelayStep()
		d := m.disks[set][position]
		if m.DrawPercent(m.lossPercent) || !handle(d) {
			continue
		}
		received := reply{disk: *d, source: d}
		received.rows = maps.Clone(d.rows)
		purgeFloor = max(purgeFloor, d.purgeFloor)
		accepted = slices.DeleteFunc(append(accepted, received), func(r reply) bool {
			return r.incarnation != r.source.incarnation || r.purgeEpoch < purgeFloor
		})
		if len(accepted) == quorum {
			return accepted
		}
	}
	return nil
}

func isVoting(d *disk) bool { return d.isVoting }

func (r replies) mergeHeads() (merged []storedHead) {
	for _, received := range r {
		merged = mergeHeads(merged, received.heads...)
	}
	return merged
}

func (r replies) mergeRows() rowMap {
	merged := rowMap{}
	for _, received := range r {
		merged.mergeRows(received.rows)
	}
	return merged
}

func (r replies) countHolders(h *head) (holderCount int) {
	for _, received := range r {
		if slices.ContainsFunc(received.heads, func(stored storedHead) bool { return stored.head == h }) {
			holderCount++
		}
	}
	return holderCount
}

func (r replies) findLowestPurgeEpoch() int {
	return slices.MinFunc(r, func(a, b reply) int { return cmp.Compare(a.purgeEpoch, b.purgeEpoch) }).purgeEpoch
}

func (r replies) hasVersioning() bool {
	return slices.ContainsFunc(r, func(received reply) bool { return received.hasVersioning })
}

func (m *model) grantLock(d *disk, token int) bool {
	if !d.isVoting || d.set != m.phase.getOwner() || token != 0 && token <= d.fenceToken {
		return false
	}
	d.fenceToken = max(d.fenceToken, token)
	return true
}

// acceptCommit appends rows and then h. A crash can keep the rows alone.
func (m *model) acceptCommit(d *disk, h *head, rows rowMap, purgeEpoch int) bool {
	if d.set != m.phase.getOwner() || h.revision/tokenStep < d.fenceToken || m.refusesUnversionedWrite(d, h) {
		return false
	}
	isPurged := purgeEpoch < d.purgeFloor
	if !isPurged || !m.HasRule(rowsObeyPurgeEpoch) {
		d.rows.mergeRows(rows)
	}
	if isPurged || m.DrawPercent(m.lossPercent/4) {
		return false
	}
	d.fenceToken = h.revision / tokenStep
	d.heads = mergeHeads(d.heads, storedHead{head: h})
	return true
}

func (m *model) refusesUnversionedWrite(d *disk, h *head) bool {
	hasVersionedHead := slices.ContainsFunc(d.heads, func(stored storedHead) bool { return stored.isVersioned })
	switch {
	case !h.hasUnversionedWrite:
		return false
	case !d.isVoting:
		return true // The disk may have lost its scope record, or a head.
	case h.isSpeculative && hasVersionedHead && m.HasRule(diskRefusesSpeculation) && m.HasRule(refusalReplacesDiscard):
		return true
	}
	return d.hasVersioning && m.HasRule(diskChecksVersioningState)
}

// wipeDisk returns once d votes again. It copies rows and heads in separate rounds, as it would copy separate keys.
func (m *model) wipeDisk(d *disk) {
	m.lastToken++
	*d = disk{set: d.set, incarnation: d.incarnation + 1, rows: rowMap{}, fenceToken: m.lastToken, purgeEpoch: d.purgeFloor, purgeFloor: d.purgeFloor}
	readPeers := func() (peers replies) {
		for peers == nil {
			peers = m.runRound(d.set, m.getWriteQuorum(), isVoting)
		}
		return peers
	}
	d.rows.mergeRows(readPeers().mergeRows())
	peers := readPeers()
	for _, h := range peers.mergeHeads() {
		if mayBeCommitted := peers.countHolders(h.head)+m.parityCount >= m.getWriteQuorum(); h.isMarked || mayBeCommitted {
			d.heads = mergeHeads(d.heads, h)
		}
	}
	d.hasVersioning = d.hasVersioning || peers.hasVersioning()
	d.isVoting = true
	m.counts["wipes"]++
}
