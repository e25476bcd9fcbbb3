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
	runEnd, isKnownRun := m.store.Resolve(disk.Cursor{Run: requested.Run, Position: math.MaxUint64})
	if !isKnownRun {
		return m.resetCursor(peer, head), nil
	}
	after := min(requested.Position, runEnd)
	acknowledged := decodeSpans([]byte(requested.acknowledged)).clip(after, runEnd)
	// A peer that has restarted may have lost writes that it acknowledged, but then it has also lost their spans.
	isFiltered := request.Mode == catchuppb.PollRequest_MISSED_CHANGES
	if isFiltered {
		acknowledged = mergeSpans(acknowledged, m.listAcknowledgedSpans(peer))
	}
	unread := acknowledged.findUnread(after)
	if _, isRetained := m.store.Resolve(disk.Cursor{Run: head.Run, Position: unread.Start}); !isRetained {
		return m.resetCursor(peer, head), nil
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
			return m.resetCursor(peer, head), nil
		}
		reply.hasMore = reply.next.Position < head.Position
		reply.skippedBytes = unread.Start - after
		reply.remainingChangeCount = m.store.EstimateChangeCount(reply.next.Position)
	}
	reply.next.acknowledged = string(acknowledged.clip(reply.next.Position, math.MaxUint64).keepLargest(maxSpanCount).encode())
	return reply, err
}

// resetCursor returns the reply to a cursor that is unusable. Unless damage has trimmed the change log,
// the new one precedes every write of this incarnation that is still uncommitted.
func (m *MissedWrites) resetCursor(peer int, head disk.Cursor) pollReply {
	reply := pollReply{headPosition: head.Position, next: cursor{Cursor: head}, isReset: true, hasMore: true}
	for _, position := range m.listResetPositions(peer) {
		if _, isRetained := m.store.Resolve(disk.Cursor{Run: head.Run, Position: position}); isRetained {
			reply.next.Position = position
			break
		}
	}
	return reply
}
