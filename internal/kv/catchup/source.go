package catchup

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/voter"
)

// Source tells the peers what one incarnation of a disk has stored, and exchanges DiskReports with them.
type Source struct {
	localDisk
	layout *topology.Tracker
	missed *MissedWrites
	// listings are indexed by the position of the peer.
	listings [diskset.MaxDiskCount]logListing

	reports atomic.Pointer[DiskReports]
	queries queryHistory
}

// NewSource returns the Source of the disk of v, which must store its revisions through missed.
func NewSource(v *voter.Voter, missed *MissedWrites, layout *topology.Tracker, workers *worker.Pool) *Source {
	s := &Source{localDisk: newLocalDisk(v), layout: layout, missed: missed}
	for peer := range s.listings {
		s.listings[peer] = logListing{store: s.store, workers: workers, limits: missed.limits}
	}
	return s
}

// stopListings ends the scans that run ahead of the peers' requests.
func (s *Source) stopListings() {
	for peer := range s.listings {
		s.listings[peer].reset()
	}
}

// ListHandlers returns the methods that a Source serves. A handler either returns an error or is responsible for the reply.
func ListHandlers() map[rpc.Method]func(*Source, voter.Call, []byte) error {
	return map[rpc.Method]func(*Source, voter.Call, []byte) error{
		rpc.PollChanges:   (*Source).handlePoll,
		rpc.CompareRanges: (*Source).handleCompareRanges,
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
		tokenCeiling := s.voter.GetTokenCeiling()
		reply, err := s.missed.readChangePage(c.Request.Context(), c.Sender, request)
		reply.tokenCeiling = tokenCeiling
		reply.report = s.buildReport()
		if request.Mode == catchuppb.PollRequest_NO_CHANGES {
			reply.versioningStates = s.voter.EncodeVersioningStates()
		}
		return reply.append(state), err
	})
	return nil
}
