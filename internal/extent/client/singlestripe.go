package client

import (
	"context"
	"fmt"
	"net"

	"skerry/internal/extent"
)

// WriteSingleStripe stores data as one extent in which each data shard holds consecutive bytes, so that most ranges are
// on one disk. len(data) must be a multiple of the write quorum. It ignores request.Body, request.Size and request.OmitsSpare.
//
// The code combines the bytes at equal offsets of the shards, whatever the size of a unit. So the bytes are sent
// in the usual stripes, interleaved, and only the returned description has the larger unit.
func (c *Client) WriteSingleStripe(ctx context.Context, request WriteRequest, data []byte) (extent.Extent, error) {
	dataShards := c.geometry.WriteQuorum()
	shardSize := len(data) / dataShards
	if len(data)%dataShards != 0 || shardSize == 0 || shardSize > extent.MaxUnitSize || len(data) > extent.MaxSize {
		panic(fmt.Sprintf("size=%d does not fill one stripe of dataShards=%d", len(data), dataShards))
	}
	planned := extent.Extent{Size: int64(len(data)), DataShards: dataShards, Coding: c.newCoding(request.Set)}
	var units net.Buffers
	for offset := 0; offset < len(data); {
		unit := planned.LocateBytes(offset)
		units = append(units, data[unit.Index*shardSize+unit.Offset:][:unit.Length])
		offset += unit.Length
	}
	request.Body, request.Size, request.OmitsSpare = &units, planned.Size, true
	written, err := c.Write(ctx, request)
	if err != nil {
		return extent.Extent{}, err
	}
	e := written[0]
	isInterleaved := shardSize > planned.UnitSize
	if len(written) > 1 || isInterleaved && (e.DataShards != dataShards || e.UnitSize != planned.UnitSize) {
		c.Discard(request.Set, written)
		return extent.Extent{}, fmt.Errorf("write %v: a fault changed its shape to extentCount=%d, dataShards=%d, unitSize=%d: %w",
			e, len(written), e.DataShards, e.UnitSize, extent.ErrUnavailable)
	}
	if isInterleaved {
		e.UnitSize = extent.DivideRoundingUp(shardSize, extent.BlockSize) * extent.BlockSize
	}
	return e, nil
}
