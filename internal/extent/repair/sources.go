package repair

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// FetchParent returns the WriteRequest.Parent of an extent from any disk that holds a shard. It returns
// nil, and no error, if a write quorum lacks the extent, which is then not part of any object.
func (r *Reconstructor) FetchParent(ctx context.Context, set int, id disk.ExtentID) ([]byte, error) {
	diskErrors := []error{extent.ErrUnavailable}
	absentCount := 0
	for position := range r.sets.Get(set).ResponsivePositions().Positions() {
		callContext, cancel := context.WithTimeout(ctx, message.LagTimeout)
		parent, err := r.caller.CallDisk(callContext, set, position, transport.Small, rpc.GetExtentParent, r.caller.NewRequest(set), id[:])
		cancel()
		if err == nil {
			return parent, nil
		}
		diskErrors = append(diskErrors, message.DescribeDiskError(position, err))
		if errors.Is(err, disk.ErrNotFound) {
			absentCount++
		}
	}
	if absentCount >= r.sets.Get(set).WriteQuorum() {
		return nil, nil
	}
	return nil, fmt.Errorf("fetch parent of extent id=%x: %w", id[:], errors.Join(diskErrors...))
}

// ListShards is disk.Store.ListExtents for the disk at position. It sets only ID, Size and Parent, and
// may return fewer than limit shards before the end.
func (r *Reconstructor) ListShards(ctx context.Context, set, position int, cursor string, limit int) (infos []disk.ExtentInfo, next string, err error) {
	ctx, cancel := context.WithTimeout(ctx, message.QuorumTimeout)
	defer cancel()
	request := wire.AppendInt(wire.AppendString(r.caller.NewRequest(set), cursor), min(limit, message.MaxBatchSize))
	reply, err := r.caller.CallDisk(ctx, set, position, transport.Heal, rpc.ListExtents, request)
	if err != nil {
		return nil, "", message.DescribeDiskError(position, err)
	}
	d := wire.NewDecoder(reply)
	infos = make([]disk.ExtentInfo, d.Int(message.MaxBatchSize))
	for index := range infos {
		infos[index] = disk.ExtentInfo{ID: message.ReadExtentID(d), Size: int64(d.Int(disk.MaxExtentSize)), Parent: d.Bytes()}
	}
	return infos, d.Text(), d.Err()
}
