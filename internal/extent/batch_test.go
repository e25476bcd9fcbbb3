package extent

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/container"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
)

const testPartSize = 1800 << 10

func (c *testCluster) writeParts(data []byte) (extents []Extent) {
	dataID := NewDataID()
	for part := range slices.Chunk(data, testPartSize) {
		extents = append(extents, c.writePart(dataID, len(extents)+1, part)...)
	}
	return extents
}

func (c *testCluster) countReads() int {
	return c.sumOverServers(func(server *testServer) int { return int(server.store.Stats().Reads) })
}

func TestBatchedRepairReadsEachSourceOnce(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeParts(testbytes.Generate(0, 4*testPartSize))
		infos, next, err := c.gateway.ListShards(c.Context(), 0, 3, "", 100)
		require.NoError(c, err)
		require.Empty(c, next)
		var items []RepairItem
		var expected [][]byte
		for index, e := range extents {
			require.Equal(c, disk.ExtentInfo{ID: e.ID, Size: e.storedShardSize(), Owner: []byte(testOwner)}, infos[index])
			items = append(items, RepairItem{Extent: e, Owner: infos[index].Owner})
			expected = append(expected, c.loadShard(c.gateway, e))
		}
		require.NoError(c, c.gateway.store.RemoveExtents(listIDs(extents)...))

		readCount := c.countReads()
		syncCount := c.gateway.store.Stats().Fsyncs
		require.Equal(c, make([]error, len(items)), c.gateway.RepairShards(c.Context(), 0, items, nil))
		require.Equal(c, testDataShards-spareShardCount, c.countReads()-readCount)
		require.EqualValues(c, 2, c.gateway.store.Stats().Fsyncs-syncCount, "the container and the log")

		// The first extent is beyond repair, and the second needs every other source.
		require.NoError(c, c.gateway.store.RemoveExtents(listIDs(extents)...))
		c.corruptShard(c.servers[1], extents[0])
		c.corruptShard(c.servers[2], extents[0])
		c.corruptShard(c.servers[3], extents[0])
		c.corruptShard(c.servers[2], extents[1])
		c.corruptShard(c.servers[3], extents[1])
		errs := c.gateway.RepairShards(c.Context(), 0, items, nil)
		require.ErrorIs(c, errs[0], ErrUnavailable)
		for index := 1; index < len(extents); index++ {
			require.NoError(c, errs[index])
			require.True(c, bytes.Equal(expected[index], c.loadShard(c.gateway, extents[index])))
		}
	})
}

func TestVerifyShardsFindsExactlyTheDamagedOnes(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeParts(testbytes.Generate(0, 4*testPartSize+(900<<10)))
		c.writeData(testbytes.Generate(1, 200_000))
		flipped, logged, truncated := extents[1], extents[4], extents[2]
		c.corruptShard(c.gateway, flipped)
		c.corruptShard(c.gateway, logged)
		c.storeShard(c.gateway, truncated, c.loadShard(c.gateway, truncated)[:storedBlockSize+3])

		var damaged []disk.ExtentID
		callCount := 0
		for result := (VerifyResult{}); callCount == 0 || result.NextCursor != ""; callCount++ {
			var err error
			result, err = c.gateway.VerifyShards(c.Context(), 0, result.NextCursor, 300_000)
			require.NoError(c, err)
			for _, info := range result.Damaged {
				damaged = append(damaged, info.ID)
			}
		}
		require.ElementsMatch(c, []disk.ExtentID{flipped.ID, logged.ID, truncated.ID}, damaged)
		require.Equal(c, 4, callCount, "one for each shard in the container, and one for those in the log")
	})
}

func TestRangeOfAdjacentPartsReadsEachHardDiskOnce(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, container.GroupLength*testPartSize)
		extents := c.writeParts(data)
		time.Sleep(time.Second)
		c.gateway.rotatingDisks.At(0).Store(1<<testDiskCount - 1)
		readCount := c.countReads()
		require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, SumSizes(extents), io.Discard))
		require.Equal(c, testDataShards-spareShardCount, c.countReads()-readCount)

		c.gateway.rotatingDisks.At(0).Store(1<<testDiskCount - 1)
		c.requireSurvivesLoss(extents, data)
	})
}
