package extent

import (
	"context"
	"math"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// ListShards is disk.Store.ListExtents for the disk at position. It sets only ID, Size and Owner, and
// may return fewer than limit shards before the end.
func (s *Service) ListShards(ctx context.Context, set, position int, cursor string, limit int) (infos []disk.ExtentInfo, next string, err error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	request := wire.AppendInt(wire.AppendString(s.newRequest(set), cursor), min(limit, maxBatchSize))
	reply, err := s.callDisk(ctx, set, position, transport.Heal, rpc.ListExtents, request)
	if err != nil {
		return nil, "", describeDiskError(position, err)
	}
	d := wire.NewDecoder(reply)
	infos = make([]disk.ExtentInfo, d.Int(maxBatchSize))
	for index := range infos {
		infos[index] = disk.ExtentInfo{ID: readExtentID(d), Size: int64(d.Int(disk.MaxExtentSize)), Owner: d.Bytes()}
	}
	return infos, d.Text(), d.Err()
}

func serveList(request diskRequest) ([]byte, error) {
	cursor := request.body.Text()
	limit := request.body.Int(maxBatchSize)
	if err := request.body.Err(); err != nil {
		return nil, err
	}
	infos, next, err := request.store.ListExtents(cursor, limit, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	reply := wire.AppendInt(nil, len(infos))
	for _, info := range infos {
		reply = wire.AppendInt(append(reply, info.ID[:]...), int(info.Size))
		reply = wire.AppendBytes(reply, info.Owner)
	}
	return wire.AppendString(reply, next), nil
}
