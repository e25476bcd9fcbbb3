package client

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func (c *testCluster) writePart(dataID extent.DataID, partNumber int, data []byte) []extent.Extent {
	extents, err := c.gateway.Write(c.Context(), WriteRequest{
		DataID: dataID, Parent: []byte(testextent.Parent), PartNumber: partNumber, Body: bytes.NewReader(data), Size: int64(len(data)),
	})
	require.NoError(c, err)
	time.Sleep(50 * time.Millisecond) // for the spare shard
	return extents
}

func TestObjectMixesExtentsOfBothFormats(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		// An extent of format version 1 has a shard on every disk, units of 512 KiB and no Coding.
		c.gateway.unitSize = extent.Extent{}.GetUnitSize()
		extents := c.writePart(extent.NewDataID(), 2, data[:testextent.StripeSize])
		require.Zero(c, extents[0].Members)
		extents[0].Coding = extent.Coding{}

		c.gateway.unitSize = testextent.UnitSize
		extents = append(extents, c.writeData(data[testextent.StripeSize:])...)
		c.requireSurvivesLoss(extent.ReadExtents(wire.NewDecoder(extent.AppendExtents(nil, extents))), data)

		extents[1].Set = 1
		require.ErrorIs(c, c.gateway.Read(c.Context(), 0, extents, 0, 1, io.Discard), wire.ErrMalformed)
	})
}

func TestNarrowExtentSurvivesLossOfAnyDisks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.UnitSize)
		for first := range testextent.DiskCount {
			for second := range first {
				extents := c.writeData(data)
				e := extents[0]
				require.Equal(c, 5, e.Members.Count())
				for _, server := range c.Nodes {
					require.NoError(c, server.CheckShard(e))
				}
				// The spare shard is not required for a commit.
				require.NoError(c, c.FindNode(e, first%5).Store.RemoveExtents(e.ID))
				require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
				require.NoError(c, c.Nodes[first].Store.RemoveExtents(e.ID))
				require.NoError(c, c.Nodes[second].Store.RemoveExtents(e.ID))
				c.requireRange(extents, data, 0, len(data))
			}
		}
	})
}

func TestPlaceholdersDoNotCountAsShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, 200_000))
		for shardIndex := range 2 {
			require.NoError(c, c.FindNode(extents[0], shardIndex).Store.SetQuarantine(true, extents[0].ID))
		}
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), extent.ErrQuarantined)
		holders, _ := c.gateway.Locate(c.Context(), 0, []disk.ExtentID{extents[0].ID})
		require.Equal(c, extents[0].Members, holders[0])
	})
}

func TestPartIsConfirmedWithoutOneServerButNotTwo(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 1<<20)
		extents := c.writePart(extent.NewDataID(), 1, data)
		c.Network.Pause(c.Nodes[5].Address)
		require.NoError(c, c.Nodes[5].Store.RemoveExtents(extents[0].ID))
		time.Sleep(3 * time.Second)
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))

		c.Network.Pause(c.Nodes[6].Address)
		time.Sleep(3 * time.Second)
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), extent.ErrNotDurable)
		c.Network.Resume(c.Nodes[6].Address)
		time.Sleep(3 * time.Second)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestDataShardCountGrowsWithSize(t *testing.T) {
	geometry := topology.Geometry{DiskCount: 16, ParityCount: 4}
	for size, expected := range map[int]int{1: 4, 512 << 10: 4, 513 << 10: 5, 1 << 20: 8, 1536 << 10: 12} {
		require.Equal(t, expected, chooseDataShards(geometry, size, true), "part size=%d", size)
	}
	for size, expected := range map[int]int{1: 2, 640 << 10: 2, 641 << 10: 3, 1 << 20: 4, 3 << 20: 4, 4 << 20: 6, 8 << 20: 11} {
		require.Equal(t, expected, chooseDataShards(geometry, size, false), "object size=%d", size)
	}
}
