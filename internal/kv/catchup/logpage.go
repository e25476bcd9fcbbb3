package catchup

import (
	"context"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

// logPage is a decoded catchuppb.ScanLogReply.
type logPage struct {
	*catchuppb.ScanLogReply
	// marked has one candidate for each key. purgeEpoch is that of the peer before it read them.
	marked     []*message.ScannedKey
	purgeEpoch uint64
}

// decodeLogPage refuses a revision that is not marked, which only a round of all sources may copy.
func decodeLogPage(body []byte, peer int, purgeEpoch uint64) (logPage, error) {
	page := logPage{ScanLogReply: &catchuppb.ScanLogReply{}, purgeEpoch: purgeEpoch}
	if err := proto.Unmarshal(body, page.ScanLogReply); err != nil {
		return logPage{}, err
	}
	d := wire.NewDecoder(page.MarkedRecords)
	for d.Len() > 0 {
		key := &message.ScannedKey{Key: d.Text()}
		if key.Read(peer, d); len(key.Candidates) != 1 || !key.Candidates[0].IsMarked() {
			d.Fail()
		}
		page.marked = append(page.marked, key)
	}
	return page, d.Err()
}

func appendMarkedRecord(b []byte, marked disk.ShardRef) []byte {
	return message.AppendRevisions(wire.AppendString(b, marked.Key), []revisioned.Record{marked.Record}, nil)
}

func (s *Source) handleScanLog(c voter.Call, body []byte) error {
	request := &catchuppb.ScanLogRequest{}
	if proto.Unmarshal(body, request) != nil || c.Sender < 0 {
		return errcode.Malformed
	}
	scan := func(ctx context.Context, request *catchuppb.ScanLogRequest) (*catchuppb.ScanLogReply, error) {
		return s.scanMarkedRecords(ctx, c.Sender, request)
	}
	if request.ScanBytes == 0 {
		scan = s.scanKeys
	}
	s.voter.Serve(c, func() ([]byte, error) {
		reply, err := scan(c.Request.Context(), request)
		return wire.AppendMessage(nil, reply), err
	})
	return nil
}

// scanMarkedRecords looks the listed keys up again, because their records must follow the purge epoch of the reply.
func (s *Source) scanMarkedRecords(ctx context.Context, peer int, request *catchuppb.ScanLogRequest) (*catchuppb.ScanLogReply, error) {
	keys, nextPosition, isLast, err := s.listings[peer].readPage(ctx, request.Position, min(request.ScanBytes, maxLogPageBytes))
	if err != nil {
		return nil, err
	}
	records, err := s.store.GetMarkedRecords(keys)
	reply := &catchuppb.ScanLogReply{NextPosition: nextPosition, IsLast: isLast}
	for _, marked := range records {
		reply.MarkedRecords = appendMarkedRecord(reply.MarkedRecords, marked)
	}
	return reply, err
}
