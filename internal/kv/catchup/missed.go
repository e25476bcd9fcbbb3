package catchup

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/log"
)

// markTimeout is how long a write waits for its mark before all peers are assumed to lack it.
const markTimeout = 3 * time.Second

// trackedWrite is one stored revision. It is classified once it is decided which peers may lack it.
type trackedWrite struct {
	revisioned.Change
	position     uint64
	deadline     time.Time
	isClassified bool
	lacking      diskset.Mask // valid once the write is classified
	// isSuperseded means that a newer revision classified the write, so no mark says who holds it.
	isSuperseded bool
	// commit is set for a row. It is the write whose mark classifies the row.
	commit *revisioned.Change
}

// MissedWrites filters the disk's change log down to what each peer may lack. A
// mark names the disks that acknowledged the write, normally all of them, so
// following the logs of 15 peers costs almost nothing while no write is missed.
//
// It lists the missed writes individually, up to a limit. A peer that has missed more reads the
// log, but not the spans in which it has acknowledged every write.
//
// The filter holds only for a peer that has run without interruption since its
// acknowledgments. A peer that has restarted skips only the spans that it has stored.
type MissedWrites struct {
	store  *disk.Store
	peers  diskset.Mask
	limits Limits
	// acceptedCount counts the writes of holders.
	acceptedCount atomic.Int64
	// unreportedEnd follows every copy that a peer may lack although the filter omits it.
	unreportedEnd atomic.Uint64

	mutex              sync.Mutex                            // also orders the store's positions
	pending            []*trackedWrite                       // in log order; the first is unclassified
	latest             map[string]*trackedWrite              // unclassified writes by key
	rows               map[revisioned.Change][]*trackedWrite // unclassified rows by their commit
	missed             []*trackedWrite                       // classified and lacked by some peer, in log order
	classifiedPosition uint64
	// Above a peer's lastUntracked, missed has every classified write that the peer may lack.
	lastUntracked [diskset.MaxDiskCount]uint64
	// Each peer has every write in its acknowledged spans, and from its lastMissed to classifiedPosition.
	acknowledged [diskset.MaxDiskCount]spanList
	lastMissed   [diskset.MaxDiskCount]uint64
	confirmed    [diskset.MaxDiskCount]uint64 // each peer's latest cursor
	hasPolled    diskset.Mask
}

// NewMissedWrites tracks the writes to store, the local disk of set, from the present head of its log.
func NewMissedWrites(set *quorum.Set, store *disk.Store, limits Limits) *MissedWrites {
	m := &MissedWrites{store: store, peers: listPeers(set), limits: limits.applyDefaults(), latest: map[string]*trackedWrite{}}
	m.rows = map[revisioned.Change][]*trackedWrite{}
	m.classifiedPosition = store.Head().Position
	for position := range m.lastUntracked {
		m.lastUntracked[position] = m.classifiedPosition
		m.lastMissed[position] = m.classifiedPosition
	}
	return m
}

// PutRecord stores a revision, and tracks it until it is known which peers lack it.
func (m *MissedWrites) PutRecord(key string, record revisioned.Record, shard []byte, acknowledged diskset.Mask, done func(error)) error {
	now := time.Now()
	write := &trackedWrite{Change: revisioned.Change{Key: key, Revision: record.Revision, Flags: record.Flags}, deadline: now.Add(markTimeout)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var err error
	if write.position, err = m.store.Put(key, record, shard, done); err != nil {
		return err
	}
	if done != nil {
		m.acceptedCount.Add(1)
	}
	m.pending = append(m.pending, write)
	if record.Flags&revisioned.Marked != 0 {
		m.classifyWrite(write, m.peers&^acknowledged)
	} else {
		// A peer that gets the newer revision does not need the older one.
		if older := m.latest[key]; older != nil && older.Revision.Compare(write.Revision) <= 0 {
			older.isClassified = true
			older.isSuperseded = true
		}
		m.latest[key] = write
	}
	m.advance(now)
	return nil
}

// PutRow stores a row, and tracks it until the mark of commit tells which peers lack it.
func (m *MissedWrites) PutRow(key string, record revisioned.Record, shard []byte, commit revisioned.Change) (err error) {
	write := &trackedWrite{
		Change: revisioned.Change{Key: key, Revision: record.Revision, Flags: record.Flags}, deadline: time.Now().Add(markTimeout), commit: &commit,
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if write.position, err = m.store.Put(key, record, shard, nil); err != nil {
		return err
	}
	m.pending = append(m.pending, write)
	m.rows[commit] = append(m.rows[commit], write)
	return nil
}

// RecordMark classifies the writes that mark refers to.
func (m *MissedWrites) RecordMark(mark message.MarkRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if mark.Subject != message.MarksRevision {
		for _, row := range m.rows[revisioned.Change{Key: mark.Key, Revision: mark.Revision}] {
			m.classifyWrite(row, m.peers&^mark.Acknowledged)
		}
	}
	if write := m.latest[mark.Key]; write != nil && write.Revision == mark.Revision && mark.Subject != message.MarksOnlyRows {
		write.Flags |= revisioned.Marked
		m.classifyWrite(write, m.peers&^mark.Acknowledged)
	}
}

func (m *MissedWrites) classifyWrite(write *trackedWrite, lacking diskset.Mask) {
	write.isClassified, write.lacking = true, lacking
	if write.commit != nil {
		delete(m.rows, *write.commit)
	} else if m.latest[write.Key] == write {
		delete(m.latest, write.Key)
	}
}

// advance moves classifiedPosition over the writes that are classified or have timed out.
func (m *MissedWrites) advance(now time.Time) {
	for len(m.pending) > 0 {
		write := m.pending[0]
		if !write.isClassified {
			if now.Before(write.deadline) {
				return
			}
			m.classifyWrite(write, m.peers)
		}
		if write.lacking != 0 {
			m.addMissed(write)
		}
		m.pending[0], m.pending, m.classifiedPosition = nil, m.pending[1:], write.position
	}
}

// addMissed adds the write that follows classifiedPosition.
func (m *MissedWrites) addMissed(write *trackedWrite) {
	for peer := range write.lacking.Positions() {
		spans := &m.acknowledged[peer]
		if m.lastMissed[peer] < m.classifiedPosition {
			*spans = append(*spans, log.Span{Start: m.lastMissed[peer], End: m.classifiedPosition})
		}
		if len(*spans) == 2*maxSpanCount {
			*spans = spans.clip(m.confirmed[peer], write.position).keepLargest(maxSpanCount)
		}
		m.lastMissed[peer] = write.position
	}
	if m.missed = append(m.missed, write); len(m.missed) > m.limits.MissedWriteCount {
		m.evictMissed()
	}
}

// evictMissed halves missed. It drops the writes that the peers have read, and then those of the peers
// that lack the most. A peer that is absent or slow thus displaces no write of the others.
func (m *MissedWrites) evictMissed() {
	for peer := range (m.peers & m.hasPolled).Positions() {
		m.lastUntracked[peer] = max(m.lastUntracked[peer], min(m.confirmed[peer], m.lastMissed[peer]))
	}
	for {
		var counts [diskset.MaxDiskCount]int
		m.missed = slices.DeleteFunc(m.missed, func(write *trackedWrite) bool {
			isTracked := false
			for peer := range write.lacking.Positions() {
				if write.position > m.lastUntracked[peer] {
					counts[peer]++
					isTracked = true
				}
			}
			return !isTracked
		})
		if len(m.missed) <= m.limits.MissedWriteCount/2 {
			return
		}
		slowest := slices.Index(counts[:], slices.Max(counts[:]))
		m.lastUntracked[slowest] = m.lastMissed[slowest]
	}
}

// listAcknowledgedSpans returns the spans in which peer lacks no write. The last may be empty.
func (m *MissedWrites) listAcknowledgedSpans(peer int) spanList {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advance(time.Now())
	return append(slices.Clone(m.acknowledged[peer]), log.Span{Start: m.lastMissed[peer], End: m.classifiedPosition})
}

// findMissedAfter returns the part of missed above position.
func (m *MissedWrites) findMissedAfter(position uint64) []*trackedWrite {
	first := sort.Search(len(m.missed), func(index int) bool { return m.missed[index].position > position })
	return m.missed[first:]
}

// readMissed returns the writes after a peer's cursor that it may lack, and records
// the cursor. It reports ok=false if the filter does not reach back to the cursor.
func (m *MissedWrites) readMissed(peer int, after uint64, limit int) (changes []revisioned.Change, next uint64, ok bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advance(time.Now())
	m.confirmed[peer], m.hasPolled = after, m.hasPolled|diskset.MaskOf(peer)
	if after < m.lastUntracked[peer] {
		return nil, 0, false
	}
	for _, write := range m.findMissedAfter(after) {
		if !write.lacking.Has(peer) {
			continue
		}
		if changes = append(changes, write.Change); len(changes) == limit {
			return changes, write.position, true
		}
	}
	return changes, max(after, m.classifiedPosition), true
}

// listResetPositions returns the positions, in ascending order, from which peer can follow without reading the log.
func (m *MissedWrites) listResetPositions(peer int) []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return []uint64{m.lastUntracked[peer], m.classifiedPosition}
}
