package repair_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/extent/repair"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestBatchedRepairReadsEachSourceOnce(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		extents := c.StoreParts(testbytes.Generate(0, 4*testextent.PartSize))
		infos, next, err := c.Nodes[0].Reconstructor.ListShards(c.Context(), 0, 3, "", 100)
		require.NoError(c, err)
		require.Empty(c, next)
		var items []repair.Item
		var expected [][]byte
		for index, e := range extents {
			require.Equal(c, disk.ExtentInfo{ID: e.ID, Size: e.StoredShardSize(), Parent: []byte(testextent.Parent)}, infos[index])
			items = append(items, repair.Item{Extent: e, Parent: infos[index].Parent})
			expected = append(expected, c.LoadShard(c.Nodes[0], e))
		}
		require.NoError(c, c.Nodes[0].Store.RemoveExtents(extent.ListIDs(extents)...))

		readCount := c.CountReads()
		syncCount := c.Nodes[0].Store.Stats().Fsyncs
		require.Equal(c, make([]error, len(items)), c.Nodes[0].Reconstructor.RepairShards(c.Context(), c.Nodes[0].Disk, items, repair.Options{}))
		require.Equal(c, testextent.DataShards-1, c.CountReads()-readCount)
		require.EqualValues(c, 2, c.Nodes[0].Store.Stats().Fsyncs-syncCount, "the container and the log")

		// The first extent is beyond repair, and the second needs every other source.
		require.NoError(c, c.Nodes[0].Store.RemoveExtents(extent.ListIDs(extents)...))
		c.CorruptShard(c.Nodes[1], extents[0])
		c.CorruptShard(c.Nodes[2], extents[0])
		c.CorruptShard(c.Nodes[3], extents[0])
		c.CorruptShard(c.Nodes[2], extents[1])
		c.CorruptShard(c.Nodes[3], extents[1])
		errs := c.Nodes[0].Reconstructor.RepairShards(c.Context(), c.Nodes[0].Disk, items, repair.Options{})
		require.ErrorIs(c, errs[0], extent.ErrUnavailable)
		for index := 1; index < len(extents); index++ {
			require.NoError(c, errs[index])
			require.True(c, bytes.Equal(expected[index], c.LoadShard(c.Nodes[0], extents[index])))
		}
	})
}

func TestRepairStopsReadingADiskThatLacksShardsToo(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		e := c.StoreParts(testbytes.Generate(0, testextent.PartSize))[0]
		other := c.Nodes[3]
		require.NoError(c, other.Store.RemoveExtents(e.ID))
		for range 20 {
			err := c.Nodes[0].Reconstructor.RepairShard(c.Context(), c.Nodes[0].Disk, e)
			require.NoError(c, err)
		}
		require.LessOrEqual(c, other.Server.Stats().DamagedShardCount, uint64(1))
	})
}
