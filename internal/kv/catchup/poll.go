package catchup

import (
	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

// cursor is the position of a disk in a peer's change log.
type cursor struct {
	disk.Cursor
	// acknowledged is the peer's encoding of a spanList. A disk with a backlog thus never reads the writes that it has accepted since.
	acknowledged string
}

// pollReply is a decoded catchuppb.PollReply.
type pollReply struct {
	tokenCeiling uint64
	headPosition uint64
	next         cursor
	isReset      bool
	hasMore      bool
	changes      []revisioned.Change
	report       *catchuppb.DiskReport

	remainingChangeCount, skippedBytes uint64
	versioningStates                   []byte
}

// findGapStart returns the position from which a reset has moved the cursor, or 0 if the peer's log has no such position.
func (r *pollReply) findGapStart() uint64 {
	if r.skippedBytes == 0 {
		return 0
	}
	return subtractOrZero(r.next.Position, r.skippedBytes)
}

func encodeCursor(c cursor) *catchuppb.Cursor {
	return &catchuppb.Cursor{Run: c.Run, Position: c.Position, AcknowledgedSpans: []byte(c.acknowledged)}
}

func decodeCursor(c *catchuppb.Cursor) cursor {
	return cursor{Cursor: disk.Cursor{Run: c.GetRun(), Position: c.GetPosition()}, acknowledged: string(c.GetAcknowledgedSpans())}
}

func (r *pollReply) append(b []byte) []byte {
	return wire.AppendMessage(b, &catchuppb.PollReply{
		TokenCeiling: r.tokenCeiling, HeadPosition: r.headPosition, Next: encodeCursor(r.next),
		IsReset: r.isReset, HasMore: r.hasMore, Changes: message.AppendChanges(nil, r.changes), Report: r.report,
		RemainingChangeCount: r.remainingChangeCount, SkippedBytes: r.skippedBytes, VersioningStates: r.versioningStates,
	})
}

func decodePollReply(body []byte) (pollReply, error) {
	d := wire.NewDecoder(body)
	message.ReadSourceState(d)
	var encoded catchuppb.PollReply
	if err := proto.Unmarshal(d.Rest(), &encoded); err != nil {
		return pollReply{}, err
	}
	d = wire.NewDecoder(encoded.Changes)
	reply := pollReply{
		tokenCeiling: encoded.TokenCeiling, headPosition: encoded.HeadPosition, next: decodeCursor(encoded.Next),
		isReset: encoded.IsReset, hasMore: encoded.HasMore, changes: message.ReadChanges(d), report: encoded.Report,
		remainingChangeCount: encoded.RemainingChangeCount, skippedBytes: encoded.SkippedBytes, versioningStates: encoded.VersioningStates,
	}
	return reply, d.Err()
}
