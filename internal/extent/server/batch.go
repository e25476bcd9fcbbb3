package server

import (
	"cmp"
	"math"

	"skerry/internal/base/wire"
	"skerry/internal/extent/message"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

func (s *Server) serveBatch(request diskRequest) []byte {
	epochs := request.Set.View.LocalEpochs()
	a, ids := message.ReadBatch(request.body)
	if request.body.Err() != nil {
		return request.Set.AppendReplyPrefix(nil, request.viewDigest, epochs, errcode.Malformed)
	}
	actionErr := s.applyAction(request, a, ids)
	var reports []byte
	for _, id := range ids {
		info, err := request.Store.StatExtent(id)
		err = cmp.Or(actionErr, err)
		reports = message.ShardReport{Status: message.ClassifyError(err), Quarantined: info.Quarantined, StoredSize: info.Size}.AppendTo(reports)
	}
	return append(request.Set.AppendReplyPrefix(nil, request.viewDigest, epochs, 0), reports...)
}

func (s *Server) applyAction(request diskRequest, a message.Action, ids []disk.ExtentID) error {
	switch a {
	case message.ActionQuarantine, message.ActionUnquarantine:
		return request.Store.SetQuarantine(a == message.ActionQuarantine, ids...)
	case message.ActionRemoveQuarantined:
		return request.Store.RemoveQuarantined(ids...)
	case message.ActionAbort:
		request.state.abortUploads(ids)
	case message.ActionDiscard:
		request.state.abortUploads(ids)
		return request.Store.RemoveExtents(ids...)
	}
	return nil
}

func serveGetParent(request diskRequest) ([]byte, error) {
	id := message.ReadExtentID(request.body)
	if request.body.Err() != nil {
		return nil, request.body.Err()
	}
	info, err := request.Store.StatExtent(id)
	return append([]byte(nil), info.Parent...), err
}

func serveList(request diskRequest) ([]byte, error) {
	cursor := request.body.Text()
	limit := request.body.Int(message.MaxBatchSize)
	if err := request.body.Err(); err != nil {
		return nil, err
	}
	infos, next, err := request.Store.ListExtents(cursor, limit, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	reply := wire.AppendInt(nil, len(infos))
	for _, info := range infos {
		reply = wire.AppendInt(append(reply, info.ID[:]...), int(info.Size))
		reply = wire.AppendBytes(reply, info.Parent)
	}
	return wire.AppendString(reply, next), nil
}
