package testextent

import (
	"slices"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/format/diskset"
	"skerry/internal/storage/disk"
)

// StoreExtent writes the shards of data directly to the disks.
func (c *Cluster) StoreExtent(data []byte, dataShards int, members diskset.Mask) extent.Extent {
	e := extent.Extent{
		ID: extent.NewExtentID(extent.DataID{}), Size: int64(len(data)), DataShards: dataShards,
		Coding: extent.Coding{Code: extent.CodeReedSolomon, UnitSize: UnitSize, Members: members},
	}
	codec := extent.NewCodecs(DiskCount).Get(e)
	shards := make([][]byte, e.GetMembers(DiskCount).Count())
	for stripe := range slices.Chunk(data, dataShards*UnitSize) {
		units, _ := codec.Encode(stripe, dataShards)
		for index := range shards {
			shards[index] = append(shards[index], units[index]...)
		}
	}
	for index, shard := range shards {
		c.StoreShard(c.FindNode(e, index), e, extent.CopyToStoredForm(e.ID, index, 0, shard))
	}
	return e
}

// FindNode returns the node that stores a shard.
func (c *Cluster) FindNode(e extent.Extent, shardIndex int) *Node {
	return c.Nodes[e.FindPosition(shardIndex, DiskCount)]
}

// LoadShard returns a shard with its checksums.
func (c *Cluster) LoadShard(node *Node, e extent.Extent) []byte {
	stored := make([]byte, e.StoredShardSize())
	_, err := node.Store.ReadExtent(c.Context(), e.ID, stored, 0, disk.Client)
	require.NoError(c, err)
	return stored
}

// StoreShard replaces a shard.
func (c *Cluster) StoreShard(node *Node, e extent.Extent, stored []byte) {
	require.NoError(c, node.Store.PutExtent(e.ID, []byte(Parent), stored, disk.Client))
}

// CorruptShard flips one bit of a shard.
func (c *Cluster) CorruptShard(node *Node, e extent.Extent) {
	stored := c.LoadShard(node, e)
	stored[len(stored)/2] ^= 1
	c.StoreShard(node, e, stored)
}

// CountShards returns the number of shards and placeholders on all disks.
func (c *Cluster) CountShards() int {
	return c.SumOverNodes(func(node *Node) int {
		infos, err := node.Store.ScanExtents(disk.ExtentID{}, 1000)
		require.NoError(c, err)
		return len(infos)
	})
}

// CountOpenWriters returns the number of uncommitted shards on all disks.
func (c *Cluster) CountOpenWriters() int {
	return c.SumOverNodes(func(node *Node) int { return node.Server.Stats().OpenWriterCount })
}

// PartSize makes the shards of a part too large for the log.
const PartSize = 1800 << 10

// StoreParts is StoreExtent for each PartSize bytes of data, with one spare shard.
func (c *Cluster) StoreParts(data []byte) (extents []extent.Extent) {
	for part := range slices.Chunk(data, PartSize) {
		extents = append(extents, c.StoreExtent(part, DataShards-1, 0))
	}
	return extents
}
