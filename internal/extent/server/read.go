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
	var reply []byte
	switch ctx := request.Context(); request.Class {
	case transport.Heal:
		reply = request.ReadRanges(ctx, reads, disk.Heal) // Healing needs to know what the disk has.
	case transport.Bulk:
		reply = s.cache.ReadRanges(ctx, reads, disk.Bulk, request.readBulkRanges)
	default:
		reply = s.cache.ReadRanges(ctx, reads, disk.Client, func(missing []message.RangeRead) []byte {
			return request.ReadRanges(ctx, missing, disk.Client)
		})
	}
	for _, read := range reads {
		s.reportDamage(request, read.Extent, read.Err)
		reply = message.AppendStatus(reply, read.Err)
	}
	return wire.AppendBool(reply, request.Store.IsRotating()), nil
}

func (r diskRequest) readBulkRanges(reads []message.RangeRead) []byte {
	ctx := r.Context()
	if err := r.state.bulkReads.Acquire(ctx, 1); err != nil {
		for index := range reads {
			reads[index].Err = err
		}
		return nil
	}
	defer r.state.bulkReads.Release(1)
	return r.ReadRanges(ctx, reads, disk.Bulk)
}
