package client

import (
	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/format/diskset"
	"skerry/internal/storage/container"
)

// journal/extent-medium-objects.md has the seeks and the space of other values.
const (
	// objectShardSize bounds the shards of an object.
	objectShardSize = 12 * extent.BlockSize
	// Each data shard costs a read one seek, but the first few save most of the parity. So up to
	// smallObjectDataShards, an object gets one for each smallObjectShardSize.
	smallObjectDataShards = 4
	smallObjectShardSize  = 5 * extent.BlockSize
	// minObjectDataShards avoids replication, which would take ParityCount+2 times the space.
	minObjectDataShards = 2
	// wideShardSize applies where space counts more than seeks: to parts, which are most of the bytes.
	wideShardSize = 2 * extent.BlockSize
	// spareShardCount lets a write finish without its slowest disk.
	spareShardCount = 1
	// minDisksForWideSpare excludes the sets in which a spare shard would cost too much space.
	minDisksForWideSpare = 8
)

func (c *Client) newCoding(set int) extent.Coding {
	return extent.Coding{Code: extent.CodeReedSolomon, Set: set, UnitSize: c.unitSize}
}

// computeMaxDataShards leaves ParityCount of the writable disks for parity, and one as a spare. Without
// it, every write would run at the rate of its slowest disk and start again when one pauses, and so would
// the confirmation, which for a part follows hours later.
func computeMaxDataShards(geometry topology.Geometry, writableCount int) int {
	if geometry.DiskCount >= minDisksForWideSpare {
		writableCount -= spareShardCount
	}
	return max(writableCount, geometry.WriteQuorum()) - geometry.ParityCount
}

// OmitsAbsentDisks reports whether all extents that are written while a disk is away are narrow, and so give it only a placeholder.
func (c *Client) OmitsAbsentDisks() bool {
	return c.geometry.DiskCount >= minDisksForWideSpare
}

// chooseDataShards returns the data shard count, before its upper limit, of an extent that is one
// stripe of size bytes.
func chooseDataShards(geometry topology.Geometry, size int, isWide bool) int {
	if isWide {
		return max(geometry.InlineDataShards(), extent.DivideRoundingUp(size, wideShardSize))
	}
	smallCount := min(smallObjectDataShards, extent.DivideRoundingUp(size, smallObjectShardSize))
	largeCount := extent.DivideRoundingUp(size, objectShardSize)
	return max(minObjectDataShards, smallCount, largeCount)
}

// planExtent returns the writer's extent with the shape that a next stripe of size bytes gives it.
// Only the first stripe decides the shape.
func (w *stripeWriter) planExtent(size int, endsBody bool) extent.Extent {
	e := w.extent
	if e.Size > 0 {
		return e
	}
	geometry := w.client.geometry
	e.StartsGroup = w.partNumber%container.GroupLength == 1
	e.DataShards = w.maxDataShards
	if endsBody {
		unitCount := extent.DivideRoundingUp(size, e.GetUnitSize())
		e.DataShards = min(e.DataShards, max(unitCount, chooseDataShards(geometry, size, w.isWide)))
	}
	// The parts of a group share a rotation, so that the shards that are adjacent on a disk are all data or
	// all parity. The data of the next group continues on the next disk, so that a download loads all equally.
	groupIndex := max(0, w.partNumber-1) / container.GroupLength
	e.Rotation = (int(w.dataID[0]) + groupIndex*e.DataShards) % geometry.DiskCount

	shardCount := e.DataShards + geometry.ParityCount + spareShardCount
	if shardCount < geometry.DiskCount && shardCount <= w.writable.Count() {
		for position := e.Rotation; e.Members.Count() < shardCount; position++ {
			e.Members |= w.writable & diskset.MaskOf(position%geometry.DiskCount)
		}
		e.Rotation = e.FindPosition(0, geometry.DiskCount)
		return e
	}
	// A disk that will probably miss its shard gets parity, so that reads need no decoding.
	for position := range (w.client.sets.Get(w.set).AllPositions() &^ w.writable).Positions() {
		e.Rotation = (position + 1) % geometry.DiskCount
	}
	return e
}

// CanShrink reports whether a copy of e, written with WriteRequest.OmitsSpare, would take less space.
// objectSize excludes the objects that have few data shards in order to save seeks.
func CanShrink(geometry topology.Geometry, e extent.Extent, objectSize int64) bool {
	maxDataShards := geometry.WriteQuorum()
	isLargeObject := objectSize > int64(computeMaxDataShards(geometry, geometry.DiskCount)-1)*objectShardSize
	fillsAllShards := chooseDataShards(geometry, int(e.Size), true) >= maxDataShards
	return isLargeObject && fillsAllShards && e.HasExtraParity(geometry)
}
