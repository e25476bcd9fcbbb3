package replica

import (
	"context"
	"errors"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

// changePageSize bounds the changes in one poll reply.
const changePageSize = 1024

type pollMode uint8

const (
	pollNoChanges pollMode = iota
	pollMissedChanges
	pollAllChanges
)

// pollRequest records the sender's incarnation on a peer and reads the peer's change log.
type pollRequest struct {
	incarnation quorum.Incarnation
	mode        pollMode
	cursor      disk.Cursor
}

func (r pollRequest) append(b []byte) []byte {
	return appendCursor(append(wire.AppendUint64(b, uint64(r.incarnation)), byte(r.mode)), r.cursor)
}

type pollReply struct {
	tokenCeiling uint64
	headPosition uint64
	next         disk.Cursor
	isReset      bool // the cursor was unusable, so changes before next were not reported
	hasMore      bool
	changes      []disk.Change
}

func (r *pollReply) append(b []byte) []byte {
	b = appendCursor(wire.AppendUvarint(wire.AppendUvarint(b, r.tokenCeiling), r.headPosition), r.next)
	return appendChanges(wire.AppendBool(wire.AppendBool(b, r.isReset), r.hasMore), r.changes)
}

func decodePollReply(body []byte) (pollReply, error) {
	d := wire.NewDecoder(body)
	readSourceState(d)
	reply := pollReply{d.Uvarint(), d.Uvarint(), readCursor(d), d.Bool(), d.Bool(), readChanges(d)}
	return reply, d.Err()
}

func (r *replica) handlePoll(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := pollRequest{quorum.Incarnation(d.Uint64()), pollMode(d.Byte()), readCursor(d)}
	if d.Err() != nil || c.sender < 0 {
		return errcode.Malformed
	}
	r.serve(c, func() ([]byte, error) {
		if err := r.recordPeerIncarnation(context.Background(), c.sender, request.incarnation); err != nil {
			return nil, err
		}
		state := r.appendSourceState(nil)
		reply, err := r.readLog(c.sender, request)
		return reply.append(state), err
	})
	return nil
}

func (r *replica) readLog(peer int, request pollRequest) (reply pollReply, err error) {
	head := r.store.Head()
	reply = pollReply{tokenCeiling: r.tokenCeiling.Load(), headPosition: head.Position, next: head}
	if request.mode == pollNoChanges {
		return reply, nil
	}
	if after, isUsable := r.store.Resolve(request.cursor); isUsable {
		if request.mode == pollMissedChanges {
			var isFiltered bool
			if reply.changes, reply.next.Position, isFiltered = r.missed.readMissed(peer, after, changePageSize); isFiltered {
				reply.hasMore = len(reply.changes) == changePageSize
				return reply, nil
			}
		}
		reply.changes, reply.next.Position, err = r.store.ReadChanges(after, changePageSize)
		if !errors.Is(err, disk.ErrTrimmed) {
			reply.hasMore = reply.next.Position < head.Position
			return reply, err
		}
	}
	// The new cursor precedes every write of this incarnation that is still uncommitted.
	reply.isReset, reply.hasMore, reply.next.Position = true, true, r.missed.getStartPosition()
	if _, isUsable := r.store.Resolve(reply.next); !isUsable {
		reply.next = head // damage has trimmed the change log since then
	}
	return reply, nil
}
