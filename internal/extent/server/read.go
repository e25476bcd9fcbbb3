package server

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

func (s *Server) serveRead(request diskRequest) ([]byte, error) {
	reads, err := message.DecodeReadRequest(request.body, request.Set.Position, request.Set.DiskCount)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	priority := disk.Client
	switch request.Class {
	case transport.Heal:
		priority = disk.Heal
	case transport.Bulk:
		priority = disk.Bulk
		bulkReads := request.state.bulkReads
		if err := bulkReads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer bulkReads.Release(1)
	}
	reply := request.ReadRanges(ctx, reads, priority)
	for _, read := range reads {
		s.reportDamage(request, read.Extent, read.Err)
		reply = message.AppendStatus(reply, read.Err)
	}
	return wire.AppendBool(reply, request.Store.IsRotating()), nil
}
