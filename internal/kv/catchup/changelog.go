package catchup

import (
	"context"
	"errors"
	"math"

	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/storage/disk"
)

// readChangePage returns the changes after the cursor of a peer's request, without those that the peer has acknowledged.
func (m *MissedWrites) readChangePage(ctx context.Context, peer int, request *catchuppb.PollRequest) (reply pollReply, err error) {
	head := m.store.Head()
	reply = pollReply{headPosition: head.Position, next: cursor{Cursor: head}}
	if request.Mode == catchuppb.PollRequest_NO_CHANGES {
		return reply, nil
	}
	// A crash may have cut off the end of the cursor's run, and later runs reuse those positions.
	requested := decodeCursor(request.Cursor)
	runEnd, isUsable := m.store.Resolve(disk.Cursor{Run: requested.Run, Position: math.MaxUint64})
	after := min(requested.Position, runEnd)
	if !isUsable {
		return m.resetCursor(peer, head, after), nil
	}
	acknowledged := decodeSpans([]byte(requested.acknowledged)).clip(after, runEnd)
	// A peer that has restarted may have lost writes that it acknowledged, but then it has also lost their spans.
	isFiltered := request.Mode == catchuppb.PollRequest_MISSED_CHANGES
	if isFiltered {
		acknowledged = mergeSpans(acknowledged, m.listAcknowledgedSpans(peer))
	}
	unread := acknowledged.findUnread(after)
	if _, isRetained := m.store.Resolve(disk.Cursor{Run: head.Run, Position: unread.Start}); !isRetained {
		return m.resetCursor(peer, head, after), nil
	}

	var isTracked bool
	if isFiltered {
		reply.changes, reply.next.Position, isTracked = m.readMissed(peer, unread.Start, m.limits.ChangePageSize)
	}
	switch {
	case isTracked:
		reply.hasMore = len(reply.changes) == m.limits.ChangePageSize
		reply.skippedBytes = reply.next.Position - after
	case request.AvoidsDisk:
		reply.next.Position = unread.Start
	default:
		reply.changes, reply.next.Position, err = m.store.ReadChangesIn(ctx, unread, m.limits.ChangePageSize)
		if errors.Is(err, disk.ErrTrimmed) {
			return m.resetCursor(peer, head, after), nil
		}
		reply.hasMore = reply.next.Position < head.Position
		reply.skippedBytes = unread.Start - after
		reply.remainingChangeCount = m.store.EstimateChangeCount(reply.next.Position)
	}
	reply.isReset = isFiltered && after < m.unreportedEnd.Load()
	reply.next.acknowledged = string(acknowledged.clip(reply.next.Position, math.MaxUint64).keepLargest(maxSpanCount).encode())
	return reply, err
}

// resetCursor returns the reply to a cursor that is unusable; after is its position, or 0. Unless damage has trimmed the change log,
// the new one precedes every write of this incarnation that is still uncommitted.
func (m *MissedWrites) resetCursor(peer int, head disk.Cursor, after uint64) pollReply {
	reply := pollReply{headPosition: head.Position, next: cursor{Cursor: head}, isReset: true, hasMore: true}
	for _, position := range m.listResetPositions(peer) {
		if _, isRetained := m.store.Resolve(disk.Cursor{Run: head.Run, Position: position}); isRetained {
			reply.next.Position = position
			break
		}
	}
	if after > 0 {
		reply.skippedBytes = subtractOrZero(reply.next.Position, after)
	}
	return reply
}

// beginUnreportedCopies precedes writes that name all peers as acknowledged without knowing it. A peer
// whose filtered cursor passes them gets a gap, so that it does not count on this disk for them.
func (m *MissedWrites) beginUnreportedCopies() { m.unreportedEnd.Store(math.MaxUint64) }

// endUnreportedCopies follows those writes. Without beginUnreportedCopies it has no effect.
func (m *MissedWrites) endUnreportedCopies() {
	m.unreportedEnd.CompareAndSwap(math.MaxUint64, m.store.Head().Position)
}
