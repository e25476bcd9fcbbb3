package server

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// maxRotatingHealReads keeps a hard disk busy while one reply is verified. Further requests wait without their buffers.
const maxRotatingHealReads = 3

func (s *Server) serveRead(request diskRequest) ([]byte, error) {
	reads, err := message.DecodeReadRequest(request.body, request.Set.Position, request.Set.DiskCount)
	if err != nil {
		return nil, err
	}
	var reply []byte
	switch ctx := request.Context(); request.Class {
	case transport.Heal:
		reply = request.readHealRanges(reads) // Healing needs to know what the disk has.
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

// readHealRanges is localshard.Disk.ReadRanges within the limit of maxRotatingHealReads.
func (r diskRequest) readHealRanges(ranges []message.RangeRead) []byte {
	if r.Store.IsRotating() {
		if err := r.state.healReads.Acquire(r.Context(), 1); err != nil {
			return failRanges(ranges, err)
		}
		defer r.state.healReads.Release(1)
	}
	return r.ReadRanges(r.Context(), ranges, disk.Heal)
}

// failRanges sets the error of each of ranges, and returns their empty output.
func failRanges(ranges []message.RangeRead, err error) []byte {
	for index := range ranges {
		ranges[index].Err = err
	}
	return nil
}
