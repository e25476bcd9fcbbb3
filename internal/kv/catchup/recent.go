package catchup

import (
	"slices"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

// recentWrites is what MissedWrites knew at one time about the writes up to endPosition.
type recentWrites struct {
	endPosition uint64
	// lagging peers may lack more writes than a query can name, and targets may lack fewer.
	lagging, targets diskset.Mask
	// A target holds the writes up to its startPosition. It may lack its missed writes, and any of pending.
	startPositions [diskset.MaxDiskCount]uint64
	missed         [diskset.MaxDiskCount][]*trackedWrite
	pending        []*trackedWrite
}

// listRecentWrites ignores the writes up to each peer's queriedPosition. A newer revision stands for those that it has
// superseded. The result does not grow with a peer's backlog, which is only counted up to maxConfirmCount.
func (m *MissedWrites) listRecentWrites(queriedPositions [diskset.MaxDiskCount]uint64) (recent recentWrites) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advance(time.Now())
	recent.endPosition = m.classifiedPosition
	for _, write := range m.pending {
		recent.endPosition = write.position
		if !write.isClassified || write.lacking != 0 {
			recent.pending = append(recent.pending, write)
		}
	}
	for peer := range m.peers.Positions() {
		if !m.hasPolled.Has(peer) || m.confirmed[peer] < m.lastUntracked[peer] {
			recent.lagging |= diskset.MaskOf(peer)
			continue
		}
		recent.startPositions[peer] = max(m.confirmed[peer], queriedPositions[peer])
		recent.missed[peer] = appendUnconfirmed(nil, m.findMissedAfter(recent.startPositions[peer]), peer, recent.startPositions[peer])
		if len(recent.missed[peer]) > maxConfirmCount {
			recent.lagging |= diskset.MaskOf(peer)
		} else if len(recent.missed[peer])+len(recent.pending) > 0 {
			recent.targets |= diskset.MaskOf(peer)
		}
	}
	return recent
}

// isAcknowledgedBy requires MissedWrites.mutex.
func (w *trackedWrite) isAcknowledgedBy(peers diskset.Mask) bool {
	return w.isClassified && !w.isSuperseded && w.lacking&peers == 0
}

// appendUnconfirmed appends the writes above startPosition that peer may lack, until unconfirmed exceeds maxConfirmCount.
func appendUnconfirmed(unconfirmed, writes []*trackedWrite, peer int, startPosition uint64) []*trackedWrite {
	for _, write := range writes {
		if len(unconfirmed) > maxConfirmCount {
			break
		}
		if write.position > startPosition && !write.isAcknowledgedBy(diskset.MaskOf(peer)) {
			unconfirmed = append(unconfirmed, write)
		}
	}
	return unconfirmed
}

// dropAcknowledged removes the pending writes whose marks name all targets, and counts those that still await a mark.
func (m *MissedWrites) dropAcknowledged(recent *recentWrites) (unmarkedCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recent.pending = slices.DeleteFunc(recent.pending, func(write *trackedWrite) bool {
		if !write.isClassified {
			unmarkedCount++
		}
		return write.isAcknowledgedBy(recent.targets)
	})
	return unmarkedCount
}

// listUnconfirmed returns the recent writes that neither a mark nor a cursor has confirmed by now, for the peers that are not lagging.
func (m *MissedWrites) listUnconfirmed(recent *recentWrites) (changes [diskset.MaxDiskCount][]revisioned.Change, lagging diskset.Mask) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lagging = recent.lagging
	for peer := range recent.targets.Positions() {
		startPosition := max(recent.startPositions[peer], m.confirmed[peer])
		writes := appendUnconfirmed(appendUnconfirmed(nil, recent.missed[peer], peer, startPosition), recent.pending, peer, startPosition)
		if len(writes) > maxConfirmCount {
			lagging |= diskset.MaskOf(peer)
			continue
		}
		for _, write := range writes {
			changes[peer] = append(changes[peer], write.Change)
		}
	}
	return changes, lagging
}
