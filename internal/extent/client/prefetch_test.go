package client

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/storage/container"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func (c *testCluster) writeParts(data []byte) (extents []extent.Extent) {
	dataID := extent.NewDataID()
	for part := range slices.Chunk(data, testextent.PartSize) {
		extents = append(extents, c.writePart(dataID, len(extents)+1, part)...)
	}
	return extents
}

func TestRangeOfAdjacentPartsReadsEachHardDiskOnce(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, container.GroupLength*testextent.PartSize)
		extents := c.writeParts(data)
		time.Sleep(time.Second)
		c.markDisksRotating()
		readCount := c.CountReads()
		require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, extent.SumSizes(extents), io.Discard))
		require.Equal(c, testextent.DataShards-spareShardCount, c.CountReads()-readCount)

		c.markDisksRotating()
		c.requireSurvivesLoss(extents, data)
	})
}

func TestGroupsOfPartsLoadAllDisksEqually(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		dataID, data := extent.NewDataID(), testbytes.Generate(0, 1<<20)
		var dataShardCounts [testextent.DiskCount]int
		for group := range testextent.DiskCount {
			e := c.writePart(dataID, 1+group*container.GroupLength, data)[0]
			for shardIndex := range e.DataShards {
				dataShardCounts[e.FindPosition(shardIndex, testextent.DiskCount)]++
			}
		}
		require.Equal(c, slices.Min(dataShardCounts[:]), slices.Max(dataShardCounts[:]))
	})
}

func TestOnlyAnOpenEndedRangeStartsWithLittleReadAhead(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const length = maxEagerSize + 1
		extents := c.writeData(testbytes.Generate(0, length+1))
		countBytesBeforeFirstWrite := func(offset int64) (byteCount int) {
			before := c.countReadBytes()
			err := c.gateway.Read(c.Context(), 0, extents, offset, length, streamFunc(func([]byte) (int, error) {
				time.Sleep(100 * time.Millisecond)
				byteCount = c.countReadBytes() - before
				return 0, io.ErrClosedPipe
			}))
			require.ErrorIs(c, err, io.ErrClosedPipe)
			return byteCount
		}
		require.GreaterOrEqual(c, countBytesBeforeFirstWrite(0), length)
		require.Less(c, countBytesBeforeFirstWrite(1), 2*testextent.UnitSize)
	})
}
