package client

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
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

func TestWholeObjectOfFourPartsReadsEachHardDiskOnce(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeParts(testbytes.Generate(0, 4*testextent.PartSize))
		time.Sleep(time.Second)
		c.markDisksRotating()
		readCount := c.CountReads()
		require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, extent.SumSizes(extents), io.Discard))
		require.Equal(c, testextent.DataShards-spareShardCount, c.CountReads()-readCount)
	})
}

func TestRangeOfAdjacentPartsReadsEachHardDiskOnce(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const groupSize = container.GroupLength * testextent.PartSize
		data := testbytes.Generate(0, groupSize+1) // A range up to the end would start with little read-ahead.
		extents := c.writeParts(data)
		time.Sleep(time.Second)
		c.markDisksRotating()
		readCount := c.CountReads()
		require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, groupSize, io.Discard))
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

func TestPrefetchesShareTheMemoryEqually(t *testing.T) {
	r := &rangeReader{client: &Client{readCapacity: 1 << 30}}
	for downloadCount, expectedSize := range map[int64]int{0: 64 << 20, 8: 64 << 20, 9: 32 << 20, 32: 16 << 20, 1000: 8 << 20} {
		r.client.prefetchingCount.Store(downloadCount)
		require.Equal(t, expectedSize, r.choosePrefetchSize(), "downloadCount=%d", downloadCount)
	}
}

func TestConcurrentRangesOfOneObjectShareTheSeeksOfHardDisks(t *testing.T) {
	testextent.RunOnHardDisks(t, func(cluster *testextent.Cluster) {
		const readerCount = container.GroupLength
		c, data := startClients(cluster, 0), testbytes.Generate(0, readerCount*testextent.PartSize)
		extents := c.writeParts(data)
		time.Sleep(time.Second)
		c.markDisksRotating()
		readCount := c.CountReads()
		// The disks stay hung until all requests have arrived, and the client of the oldest waiting one has left.
		c.setDisksHung(true)
		time.AfterFunc(20*time.Millisecond, func() { c.setDisksHung(false) })
		worker.RunConcurrently(extents, readerCount, func(index int, _ extent.Extent) {
			time.Sleep(time.Duration(index) * time.Millisecond)
			ctx, expectedErr := c.Context(), error(nil)
			if index == 2 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, 10*time.Millisecond)
				defer cancel()
				expectedErr = context.DeadlineExceeded
			}
			var actual bytes.Buffer
			err := c.clients[index].Read(ctx, 0, extents, int64(index*testextent.PartSize), testextent.PartSize, &actual)
			if assert.ErrorIs(c, err, expectedErr) && err == nil {
				assert.True(c, bytes.Equal(data[index*testextent.PartSize:][:testextent.PartSize], actual.Bytes()), "index=%d", index)
			}
		})
		// Each disk serves the first two at once, and the others in two slices.
		require.LessOrEqual(c, c.CountReads()-readCount, 4*extents[0].DataShards)
	})
}
