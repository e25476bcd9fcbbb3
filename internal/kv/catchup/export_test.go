package catchup

import (
	"context"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/storage/disk"
)

// CopyLogPage makes a blank disk copy record from a page that position 1 has read at purgeEpoch.
func (f *Follower) CopyLogPage(ctx context.Context, key string, record revisioned.Record, purgeEpoch uint64) error {
	reply := &catchuppb.ScanLogReply{MarkedRecords: appendMarkedRecord(nil, disk.ShardRef{Key: key, Record: record})}
	page, err := decodeLogPage(wire.AppendMessage(nil, reply), 1, purgeEpoch)
	if err != nil {
		return err
	}
	f.isBlank = true
	defer f.source.missed.endUnreportedCopies()
	copier := f.copier.newPacedCopier()
	f.startMarkedCopies(ctx, copier, page)
	return copier.wait()
}

// PollMissedChanges returns the reply to a voting peer.
func (m *MissedWrites) PollMissedChanges(ctx context.Context, after disk.Cursor) (next disk.Cursor, changeCount int, isGap bool, err error) {
	reply, err := m.readChangePage(ctx, 1, &catchuppb.PollRequest{Mode: missedChanges, Cursor: encodeCursor(cursor{Cursor: after})})
	return reply.next.Cursor, len(reply.changes), reply.isReset, err
}
