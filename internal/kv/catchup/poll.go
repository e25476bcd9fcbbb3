package catchup

import (
	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

// changePageSize bounds the changes in one poll reply.
const changePageSize = 1024

// pollReply is a decoded catchuppb.PollReply.
type pollReply struct {
	tokenCeiling uint64
	headPosition uint64
	next         disk.Cursor
	isReset      bool
	hasMore      bool
	changes      []revisioned.Change
	report       *catchuppb.DiskReport

	remainingChangeCount uint64
}

func encodeCursor(cursor disk.Cursor) *catchuppb.Cursor {
	return &catchuppb.Cursor{Run: cursor.Run, Position: cursor.Position}
}

func decodeCursor(cursor *catchuppb.Cursor) disk.Cursor {
	return disk.Cursor{Run: cursor.GetRun(), Position: cursor.GetPosition()}
}

func (r *pollReply) append(b []byte) []byte {
	return wire.AppendMessage(b, &catchuppb.PollReply{
		TokenCeiling: r.tokenCeiling, HeadPosition: r.headPosition, Next: encodeCursor(r.next),
		IsReset: r.isReset, HasMore: r.hasMore, Changes: message.AppendChanges(nil, r.changes), Report: r.report,
		RemainingChangeCount: r.remainingChangeCount,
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
		remainingChangeCount: encoded.RemainingChangeCount,
	}
	return reply, d.Err()
}
