package catchup

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

// Source tells the peers what one incarnation of a disk has stored, and exchanges DiskReports with them.
type Source struct {
	localDisk
	layout *topology.Tracker
	missed *MissedWrites

	reports atomic.Pointer[DiskReports]
	queries queryHistory
}

// NewSource returns the Source of the disk of v, which must store its revisions through missed.
func NewSource(v *voter.Voter, missed *MissedWrites, layout *topology.Tracker) *Source {
	return &Source{localDisk: newLocalDisk(v), layout: layout, missed: missed}
}

// ListHandlers returns the methods that a Source serves. A handler either returns an error or is responsible for the reply.
func ListHandlers() map[rpc.Method]func(*Source, voter.Call, []byte) error {
	return map[rpc.Method]func(*Source, voter.Call, []byte) error{
		rpc.PollChanges:   (*Source).handlePoll,
		rpc.ScanLog:       (*Source).handleScanLog,
		rpc.ConfirmWrites: (*Source).handleConfirmWrites,
	}
}

func (s *Source) handlePoll(c voter.Call, body []byte) error {
	request := &catchuppb.PollRequest{}
	if proto.Unmarshal(body, request) != nil || c.Sender < 0 {
		return errcode.Malformed
	}
	// Its incarnation would supersede that of its copy, which holds the position now.
	if s.layout.Current().Servers[c.Request.From].IsDiskReplaced(request.DiskId) {
		return errcode.NotVoting
	}
	s.voter.Serve(c, func() ([]byte, error) {
		if err := s.voter.RecordPeerIncarnation(context.Background(), c.Sender, diskset.Incarnation(request.Incarnation)); err != nil {
			return nil, err
		}
		state := []byte{byte(s.voter.GetSourceState())}
		reply, err := s.readLog(c.Request.Context(), c.Sender, request)
		reply.report = s.buildReport()
		return reply.append(state), err
	})
	return nil
}

func (s *Source) readLog(ctx context.Context, peer int, request *catchuppb.PollRequest) (reply pollReply, err error) {
	head := s.store.Head()
	reply = pollReply{tokenCeiling: s.voter.GetTokenCeiling(), headPosition: head.Position, next: head}
	if request.Mode == catchuppb.PollRequest_NO_CHANGES {
		return reply, nil
	}
	if after, isUsable := s.store.Resolve(decodeCursor(request.Cursor)); isUsable {
		if request.Mode == catchuppb.PollRequest_MISSED_CHANGES {
			var isFiltered bool
			reply.changes, reply.next.Position, isFiltered = s.missed.readMissed(peer, after, changePageSize)
			if isFiltered {
				reply.hasMore = len(reply.changes) == changePageSize
				return reply, nil
			}
		}
		if request.AvoidsDisk {
			reply.next.Position = after
			return reply, nil
		}
		reply.changes, reply.next.Position, err = s.store.ReadChanges(ctx, after, changePageSize)
		if !errors.Is(err, disk.ErrTrimmed) {
			reply.hasMore = reply.next.Position < head.Position
			reply.remainingChangeCount = s.store.EstimateChangeCount(reply.next.Position)
			return reply, err
		}
	}
	reply.isReset = true
	reply.hasMore = true
	// The new cursor precedes every write of this incarnation that is still uncommitted.
	reply.next.Position = s.missed.getStartPosition()
	if _, isUsable := s.store.Resolve(reply.next); !isUsable {
		reply.next = head // damage has trimmed the change log since then
	}
	return reply, nil
}

func (s *Source) handleScanLog(c voter.Call, body []byte) error {
	request := &catchuppb.ScanLogRequest{}
	if proto.Unmarshal(body, request) != nil {
		return errcode.Malformed
	}
	s.voter.Serve(c, func() ([]byte, error) {
		keys, nextPosition, isLast, err := s.store.ScanLog(c.Request.Context(), request.Position, comparePageSize, disk.Heal)
		reply := &catchuppb.ScanLogReply{NextPosition: nextPosition, IsLast: isLast}
		for _, key := range keys {
			reply.Keys = append(reply.Keys, []byte(key))
		}
		return wire.AppendMessage(nil, reply), err
	})
	return nil
}
