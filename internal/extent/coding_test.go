package extent

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
)

func (c *testCluster) writePart(dataID DataID, partNumber int, data []byte) []Extent {
	extents, err := c.gateway.Write(c.Context(), WriteRequest{
		DataID: dataID, Owner: []byte(testOwner), PartNumber: partNumber, Body: bytes.NewReader(data), Size: int64(len(data)),
	})
	require.NoError(c, err)
	time.Sleep(50 * time.Millisecond) // for the spare shard
	return extents
}

func listExtentsWithCodings() []Extent {
	extents := slices.Concat(listSampleExtents(), listSampleExtents())
	extents[0].Coding = Coding{Code: CodeReedSolomon, Set: 300, UnitSize: testUnitSize}
	extents[1].Coding = extents[0].Coding
	extents[2].Coding = Coding{Code: CodeReedSolomon, UnitSize: blockSize, Members: 0b1011_0000_0000_0011}
	return extents
}

func TestExtentListWithCodings(t *testing.T) {
	encoded := AppendExtents(nil, listExtentsWithCodings())
	require.Equal(t, listExtentsWithCodings(), ReadExtents(wire.NewDecoder(encoded)))
	for size := range encoded {
		require.Nil(t, ReadExtents(wire.NewDecoder(encoded[:size])))
	}
	unknown := listExtentsWithCodings()
	unknown[0].Code++
	require.Nil(t, ReadExtents(wire.NewDecoder(AppendExtents(nil, unknown))))
}

func TestObjectMixesExtentsOfBothFormats(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testStripeSize)
		c.gateway.gate = format.NewGate(format.Version1)
		extents := slices.Concat(c.writeData(data[:200_000]), c.writePart(NewDataID(), 1, data[200_000:testStripeSize]))
		require.EqualValues(c, listWithoutCodings, AppendExtents(nil, extents)[0])

		c.gateway.gate.Raise(format.Version2)
		extents = append(extents, c.writeData(data[testStripeSize:])...)
		c.requireSurvivesLoss(ReadExtents(wire.NewDecoder(AppendExtents(nil, extents))), data)

		extents[2].Set = 1
		require.ErrorIs(c, c.gateway.Read(c.Context(), 0, extents, 0, 1, io.Discard), wire.ErrMalformed)
	})
}

func TestNarrowExtentSurvivesLossOfAnyDisks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testUnitSize)
		for first := range testDiskCount {
			for second := range first {
				extents := c.writeData(data)
				e := extents[0]
				require.Equal(c, 5, e.Members.Count())
				for _, server := range c.servers {
					require.NoError(c, server.CheckShard(0, e))
				}
				// The spare shard is not required for a commit.
				require.NoError(c, c.findHolder(e, first%5).store.RemoveExtents(e.ID))
				require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
				require.NoError(c, c.servers[first].store.RemoveExtents(e.ID))
				require.NoError(c, c.servers[second].store.RemoveExtents(e.ID))
				c.requireRange(extents, data, 0, len(data))
			}
		}
	})
}

func TestPlaceholdersDoNotCountAsShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, 200_000))
		for shardIndex := range 2 {
			require.NoError(c, c.findHolder(extents[0], shardIndex).store.SetExtentFences(true, extents[0].ID))
		}
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), ErrFenced)
		holders, _ := c.gateway.Locate(c.Context(), 0, []disk.ExtentID{extents[0].ID})
		require.Equal(c, extents[0].Members, holders[0])
	})
}

func TestPartIsConfirmedWithoutOneServerButNotTwo(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 1<<20)
		extents := c.writePart(NewDataID(), 1, data)
		c.network.Pause(c.servers[5].address)
		require.NoError(c, c.servers[5].store.RemoveExtents(extents[0].ID))
		time.Sleep(3 * time.Second)
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))

		c.network.Pause(c.servers[6].address)
		time.Sleep(3 * time.Second)
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), ErrNotDurable)
		c.network.Resume(c.servers[6].address)
		time.Sleep(3 * time.Second)
		c.requireSurvivesLoss(extents, data)
	})
}
