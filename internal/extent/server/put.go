package server

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

// tryServePlaceholder answers a put of a placeholder on the transport's read loop. Most disks of a
// narrow extent get one, and a goroutine would cost more than the entry.
func (s *Server) tryServePlaceholder(request *transport.Request) bool {
	body := wire.NewDecoder(request.Payload.Bytes)
	set, viewDigest, err := quorum.ReadPrefix(body, s.sets)
	header := message.ReadWriteHeader(body)
	if err != nil || len(body.Bytes()) > 0 || body.Err() != nil {
		return false
	}
	state, err := s.findDiskState(set.Index)
	epochs := set.View.LocalEpochs()
	if err != nil || state.store.PutPlaceholder(header.ID, header.Parent) != nil {
		return false
	}
	request.Reply(set.AppendReplyPrefix(nil, viewDigest, epochs, errcode.OK))
	return true
}

func servePut(request diskRequest) []byte {
	epochs := request.Set.View.LocalEpochs()
	shard := disk.WholeShard{NewShard: message.ReadWriteHeader(request.body).NewShard, Data: request.body.Bytes()}
	shard.Owner = request.Owner
	err := request.body.Err()
	if err == nil {
		err = request.Store.PutExtents(disk.Bulk, shard)
	}
	return request.Set.AppendReplyPrefix(nil, request.viewDigest, epochs, message.ClassifyError(err))
}
