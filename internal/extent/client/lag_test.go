package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func (c *testCluster) pauseServer(position int, duration time.Duration) {
	c.Network.Pause(c.Nodes[position].Address)
	time.AfterFunc(duration, func() { c.Network.Resume(c.Nodes[position].Address) })
}

func TestUploadDoesNotDependOnOneDisk(t *testing.T) {
	data := testbytes.Generate(0, 8*testextent.StripeSize)
	for name, injectFault := range testextent.ListFaults() {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				startedAt := time.Now()
				extents, err := c.writeBody(newInterruptedReader(data, len(data)/2, func() { injectFault(c.Cluster, 5) }), len(data))
				require.NoError(c, err)
				require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
				require.Less(c, time.Since(startedAt), 3*stragglerTimeout, "virtual time")
				require.Zero(c, c.gateway.Stats().ReencodedCount)
				c.requireSurvivesLoss(extents, data)

				next := c.writeData(data)[0]
				require.False(c, next.HasShardAt(5))
				require.Equal(c, testextent.DataShards-1-spareShardCount, next.DataShards)
			})
		})
	}
}

func TestUploadKeepsASpareWhileAServerIsAway(t *testing.T) {
	data := testbytes.Generate(0, 8*testextent.StripeSize)
	for _, partNumber := range []int{0, 1} {
		runCluster(t, 0, func(c *testCluster) {
			c.Network.Pause(c.Nodes[4].Address)
			time.Sleep(3 * time.Second)
			extents, err := c.gateway.Write(c.Context(), WriteRequest{
				Parent: []byte(testextent.Parent), PartNumber: partNumber, Size: int64(len(data)),
				Body: newInterruptedReader(data, len(data)/2, func() { c.Network.Pause(c.Nodes[5].Address) }),
			})
			require.NoError(c, err)
			require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
			require.Zero(c, c.gateway.Stats().ReencodedCount)
			c.requireSurvivesLoss(extents, data)
		})
	}
}

func TestUploadWaitsForAShortPauseOfARequiredDisk(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 8*testextent.StripeSize)
		extents, err := c.writeBody(newInterruptedReader(data, len(data)/2, func() {
			c.DetachDisk(4)
			c.pauseServer(5, 600*time.Millisecond)
		}), len(data))
		require.NoError(c, err)
		require.Zero(c, c.gateway.Stats().ReencodedCount)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestUploadSlowsDownForARequiredDiskThatAdvances(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 6*testextent.StripeSize)
		for _, node := range c.Nodes[4:6] {
			slowLink := memnet.Link{Delay: time.Millisecond, BytesPerSecond: 2 * testextent.UnitSize}
			c.Network.SetLink(c.Nodes[0].Address, node.Address, slowLink)
		}
		extents := c.writeData(data)
		require.Zero(c, c.gateway.Stats().ReencodedCount)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestExtentInMemoryIsRewrittenWithoutReads(t *testing.T) {
	for _, size := range []int{1 << 20, 2 * testextent.StripeSize, 5 * testextent.StripeSize} {
		for _, memoryBytes := range []int64{0, testMinMemoryBytes} {
			runCluster(t, memoryBytes, func(c *testCluster) {
				data := testbytes.Generate(0, size)
				c.DetachDisk(4)
				c.DetachDisk(5)
				extents := c.writePart(extent.NewDataID(), 1, data)
				require.Equal(c, Stats{WrittenBytes: uint64(size), ReencodedCount: 1}, c.gateway.Stats())
				require.Equal(c, testextent.DiskCount-2, c.CountShards())
				require.True(c, c.gateway.writeMemory.fullStripes.TryAcquire(c.gateway.writeMemory.capacity))
				c.requireSurvivesLoss(extents, data)
			})
		}
	}
}

func TestUploadFallsBackToDisksThatSeemedUnresponsive(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const pauseDuration = time.Second
		for index := range testextent.DiskCount - testextent.DataShards {
			c.pauseServer(1+index, pauseDuration)
		}
		time.Sleep(pauseDuration - time.Millisecond)
		data := testbytes.Generate(0, 1<<20)
		extents, err := c.writeBody(newInterruptedReader(data, len(data)/2, func() {
			time.Sleep(pauseDuration)
			c.DetachDisk(testextent.DiskCount - 1)
		}), len(data))
		require.NoError(c, err)
		require.EqualValues(c, 1, c.gateway.Stats().ReencodedCount)
		c.requireSurvivesLoss(extents, data)
	})
}
