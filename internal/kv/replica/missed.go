package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/storage/disk"
)

const (
	// markTimeout is how long a write waits for its mark before all peers are assumed to lack it.
	markTimeout = 3 * time.Second
	// maxMissedWriteCount bounds memory. A peer that is further behind reads the disk's log.
	maxMissedWriteCount = 1 << 15
)

type trackedWrite struct {
	disk.Change
	position  uint64
	deadline  time.Time
	lacking   quorum.Mask
	isSettled bool
}

// missedWrites filters the disk's change log down to what each peer may lack. A
// mark names the disks that acknowledged the write, normally all of them, so
// following the logs of 15 peers costs almost nothing while no write is missed.
//
// The filter holds only for a peer that has run without interruption since its
// acknowledgments. A peer that has restarted reads the unfiltered log.
type missedWrites struct {
	store *disk.Store
	peers quorum.Mask

	mutex   sync.Mutex               // also orders the store's positions
	pending []*trackedWrite          // in log order; the first is unsettled
	latest  map[string]*trackedWrite // unsettled writes by key
	missed  []*trackedWrite          // settled and lacked by some peer, in log order
	// missed is complete for the positions above startPosition, up to settledPosition.
	startPosition, settledPosition uint64
	// overduePosition ends the writes whose marks AwaitMarks stopped waiting for.
	overduePosition uint64
	// lastMissed is the position of the latest write that each peer may lack.
	lastMissed [quorum.MaxDiskCount]uint64
	confirmed  [quorum.MaxDiskCount]uint64 // each peer's latest cursor
	hasPolled  quorum.Mask
}

func (m *missedWrites) start(store *disk.Store, peers quorum.Mask) {
	m.store, m.peers, m.latest = store, peers, map[string]*trackedWrite{}
	m.startPosition = store.Head().Position
	m.settledPosition = m.startPosition
	for position := range m.lastMissed {
		m.lastMissed[position] = m.startPosition
	}
}

// putRecord stores a version, and tracks it until it is known which peers lack it.
func (m *missedWrites) putRecord(key string, record disk.Record, shard []byte, holders quorum.Mask, done func(error)) error {
	now := time.Now()
	write := &trackedWrite{Change: disk.Change{Key: key, Version: record.Version, Flags: record.Flags}, deadline: now.Add(markTimeout)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var err error
	if write.position, err = m.store.Put(key, record, shard, done); err != nil {
		return err
	}
	m.pending = append(m.pending, write)
	if record.Flags&disk.Marked != 0 {
		m.settleWrite(write, m.peers&^holders)
	} else {
		// A peer that gets the newer version does not need the older one.
		if older := m.latest[key]; older != nil && older.Version.Compare(write.Version) <= 0 {
			older.isSettled = true
		}
		m.latest[key] = write
	}
	m.advance(now)
	return nil
}

func (m *missedWrites) recordMark(mark MarkRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if write := m.latest[mark.Key]; write != nil && write.Version == mark.Version {
		write.Flags |= disk.Marked
		m.settleWrite(write, m.peers&^mark.Acknowledged)
	}
}

func (m *missedWrites) settleWrite(write *trackedWrite, lacking quorum.Mask) {
	write.isSettled, write.lacking = true, lacking
	if m.latest[write.Key] == write {
		delete(m.latest, write.Key)
	}
	for position := range lacking.Positions() {
		m.lastMissed[position] = max(m.lastMissed[position], write.position)
	}
}

// advance moves settledPosition over the writes that are settled or have timed out.
func (m *missedWrites) advance(now time.Time) {
	for len(m.pending) > 0 {
		write := m.pending[0]
		if !write.isSettled {
			if now.Before(write.deadline) {
				return
			}
			m.settleWrite(write, m.peers)
		}
		m.pending[0], m.pending, m.settledPosition = nil, m.pending[1:], write.position
		if write.lacking != 0 {
			m.missed = append(m.missed, write)
		}
		if len(m.missed) > maxMissedWriteCount {
			m.startPosition, m.missed = m.missed[0].position, m.missed[1:]
		}
	}
}

// readMissed returns the writes after a peer's cursor that it may lack, and records
// the cursor. It reports ok=false if the filter does not reach back to the cursor.
func (m *missedWrites) readMissed(peer int, after uint64, limit int) (changes []disk.Change, next uint64, ok bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advance(time.Now())
	m.confirmed[peer], m.hasPolled = after, m.hasPolled|quorum.MaskOf(peer)
	if after < m.startPosition {
		return nil, 0, false
	}
	first, _ := slices.BinarySearchFunc(m.missed, after+1, func(w *trackedWrite, position uint64) int { return cmp.Compare(w.position, position) })
	for _, write := range m.missed[first:] {
		if !write.lacking.Has(peer) {
			continue
		}
		if changes = append(changes, write.Change); len(changes) == limit {
			return changes, write.position, true
		}
	}
	return changes, max(after, m.settledPosition), true
}

func (m *missedWrites) getStartPosition() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.startPosition
}

// getPendingEnd returns the position of the latest write that is not yet settled, or 0.
func (m *missedWrites) getPendingEnd() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.pending) == 0 {
		return 0
	}
	return m.pending[len(m.pending)-1].position
}

// isAwaited reports whether a write up to position is unsettled and deadline has not passed.
func (m *missedWrites) isAwaited(position uint64, deadline time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.advance(now); now.After(deadline) {
		m.overduePosition = max(m.overduePosition, position)
	}
	return position > max(m.settledPosition, m.overduePosition)
}

// findLaggingPeers returns the peers that have not confirmed every write they may lack.
func (m *missedWrites) findLaggingPeers() quorum.Mask {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advance(time.Now())
	if m.settledPosition < m.overduePosition {
		return m.peers
	}
	lagging := m.peers &^ m.hasPolled
	for position := range m.peers.Positions() {
		if m.confirmed[position] < m.lastMissed[position] {
			lagging |= quorum.MaskOf(position)
		}
	}
	return lagging
}
