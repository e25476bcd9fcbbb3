package replica

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/message"
	"skerry/internal/kv/replica/replicapb"
	"skerry/internal/storage/disk"
)

// changePageSize bounds the changes in one poll reply.
const changePageSize = 1024

// pollReply is a decoded replicapb.PollReply.
type pollReply struct {
	tokenCeiling uint64
	headPosition uint64
	next         disk.Cursor
	isReset      bool
	hasMore      bool
	changes      []disk.Change
	report       *replicapb.DiskReport

	remainingChangeCount uint64
}

func encodeCursor(cursor disk.Cursor) *replicapb.Cursor {
	return &replicapb.Cursor{Run: cursor.Run, Position: cursor.Position}
}

func decodeCursor(cursor *replicapb.Cursor) disk.Cursor {
	return disk.Cursor{Run: cursor.GetRun(), Position: cursor.GetPosition()}
}

func (r *pollReply) append(b []byte) []byte {
	return wire.AppendMessage(b, &replicapb.PollReply{
		TokenCeiling: r.tokenCeiling, HeadPosition: r.headPosition, Next: encodeCursor(r.next),
		IsReset: r.isReset, HasMore: r.hasMore, Changes: message.AppendChanges(nil, r.changes), Report: r.report,
		RemainingChangeCount: r.remainingChangeCount,
	})
}

func decodePollReply(body []byte) (pollReply, error) {
	d := wire.NewDecoder(body)
	message.ReadSourceState(d)
	var encoded replicapb.PollReply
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

func (r *replica) handlePoll(c call, body []byte) error {
	request := &replicapb.PollRequest{}
	if proto.Unmarshal(body, request) != nil || c.sender < 0 {
		return errcode.Malformed
	}
	// Its incarnation would supersede that of its copy, which holds the position now.
	if r.service.options.Layout.Current().Servers[c.request.From].IsDiskReplaced(request.DiskId) {
		return errcode.NotVoting
	}
	r.serve(c, func() ([]byte, error) {
		if err := r.recordPeerIncarnation(context.Background(), c.sender, quorum.Incarnation(request.Incarnation)); err != nil {
			return nil, err
		}
		state := r.appendSourceState(nil)
		reply, err := r.readLog(c.request.Context(), c.sender, request)
		reply.report = r.buildReport()
		return reply.append(state), err
	})
	return nil
}

func (r *replica) readLog(ctx context.Context, peer int, request *replicapb.PollRequest) (reply pollReply, err error) {
	head := r.store.Head()
	reply = pollReply{tokenCeiling: r.tokenCeiling.Load(), headPosition: head.Position, next: head}
	if request.Mode == replicapb.PollRequest_NO_CHANGES {
		return reply, nil
	}
	if after, isUsable := r.store.Resolve(decodeCursor(request.Cursor)); isUsable {
		if request.Mode == replicapb.PollRequest_MISSED_CHANGES {
			var isFiltered bool
			reply.changes, reply.next.Position, isFiltered = r.missed.readMissed(peer, after, changePageSize)
			if isFiltered {
				reply.hasMore = len(reply.changes) == changePageSize
				return reply, nil
			}
		}
		if request.AvoidsDisk {
			reply.next.Position = after
			return reply, nil
		}
		reply.changes, reply.next.Position, err = r.store.ReadChanges(ctx, after, changePageSize)
		if !errors.Is(err, disk.ErrTrimmed) {
			reply.hasMore = reply.next.Position < head.Position
			reply.remainingChangeCount = r.store.EstimateChangeCount(reply.next.Position)
			return reply, err
		}
	}
	reply.isReset = true
	reply.hasMore = true
	// The new cursor precedes every write of this incarnation that is still uncommitted.
	reply.next.Position = r.missed.getStartPosition()
	if _, isUsable := r.store.Resolve(reply.next); !isUsable {
		reply.next = head // damage has trimmed the change log since then
	}
	return reply, nil
}
