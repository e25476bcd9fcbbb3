package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestSlowUploadsThatExhaustShortStripeMemoryComplete(t *testing.T) {
	runCluster(t, testMinMemoryBytes, func(c *testCluster) {
		const uploadCount, shortStripeBytes = 4, testextent.DiskCount * extent.BlockSize
		c.gateway.writeMemory.receivedStripes = semaphore.NewWeighted(uploadCount * shortStripeBytes)
		c.gateway.writeMemory.slowBytes.Store(testMinMemoryBytes) // No upload gets a full stripe.
		data := testbytes.Generate(0, testextent.StripeSize)
		var uploads errgroup.Group
		for range 2 * uploadCount {
			uploads.Go(func() error {
				rest := bytes.NewReader(data)
				_, err := c.writeBody(streamFunc(func(b []byte) (int, error) {
					time.Sleep(time.Millisecond)
					return rest.Read(b)
				}), len(data))
				return err
			})
		}
		time.Sleep(time.Minute)
		require.EqualValues(c, 2*uploadCount*len(data), c.gateway.Stats().WrittenBytes)
		require.NoError(c, uploads.Wait())
		require.True(c, c.gateway.writeMemory.receivedStripes.TryAcquire(uploadCount*shortStripeBytes))
	})
}

func TestIdleUploadReleasesTheStripesThatItHasSent(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data, memory := testbytes.Generate(0, 4*testextent.StripeSize), c.gateway.writeMemory
		var isRestFree bool
		extents, err := c.writeBody(newInterruptedReader(data, 3*testextent.StripeSize, func() {
			time.Sleep(2 * slowStripeDuration)
			restBytes := memory.capacity - memory.slowBytes.Load()
			if isRestFree = memory.fullStripes.TryAcquire(restBytes); isRestFree {
				memory.fullStripes.Release(restBytes)
			}
		}), len(data))
		require.NoError(c, err)
		require.True(c, isRestFree)
		require.Len(c, extents, 1)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestUploadOutlastsTheIdleTimeoutOfItsShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		extents, err := c.writeBody(newInterruptedReader(data, len(data)*3/4, func() { time.Sleep(message.UploadIdleTimeout + time.Second) }), len(data))
		require.NoError(c, err)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestExtentIsCommittedOnceADiskDisconnects(t *testing.T) {
	const stripeSize = (testextent.DataShards - spareShardCount) * testextent.UnitSize
	data := testbytes.Generate(0, 3*stripeSize)
	for _, offset := range []int{stripeSize + 100, 2*stripeSize - 100, 2 * stripeSize, len(data)} {
		runCluster(t, 0, func(c *testCluster) {
			var committedCount int
			extents, err := c.writeBody(newInterruptedReader(data, offset, func() {
				time.Sleep(time.Second)
				c.Network.ResetConnections(c.Nodes[0].Address, c.Nodes[5].Address)
				time.Sleep(time.Second)
				committedCount = c.CountShards()
			}), len(data))
			require.NoError(c, err, "offset=%d", offset)
			require.GreaterOrEqual(c, committedCount, testextent.DiskCount-1, "offset=%d", offset)
			require.EqualValues(c, len(data), extent.SumSizes(extents))
			c.requireSurvivesLoss(extents, data)
			require.Zero(c, c.gateway.writeMemory.slowBytes.Load())
			require.True(c, c.gateway.writeMemory.fullStripes.TryAcquire(c.gateway.writeMemory.capacity))
		})
	}
}

func TestIdleUploadSurvivesADisconnectionOfItsGateway(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		extents, err := c.writeBody(newInterruptedReader(data, len(data)*3/4, func() {
			time.Sleep(time.Second)
			c.pauseServer(0, 2*time.Second)
			for _, node := range c.Nodes[1:] {
				c.Network.ResetConnections(c.Nodes[0].Address, node.Address)
			}
			time.Sleep(10 * time.Second)
		}), len(data))
		require.NoError(c, err)
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
		c.requireSurvivesLoss(extents, data)
	})
}

func TestExtentRestartsWhileItsClientIsIdle(t *testing.T) {
	for _, offset := range []int{testextent.StripeSize, testextent.StripeSize * 3 / 2, 2 * testextent.StripeSize} {
		runCluster(t, 0, func(c *testCluster) {
			data := testbytes.Generate(0, 3*testextent.StripeSize)
			c.DetachDisk(4)
			c.DetachDisk(5)
			extents, err := c.writeBody(newInterruptedReader(data, offset, func() { time.Sleep(time.Second) }), len(data))
			require.NoError(c, err)
			require.Equal(c, Stats{WrittenBytes: uint64(len(data)), ReencodedCount: 1}, c.gateway.Stats())
			c.requireSurvivesLoss(extents, data)
			require.True(c, c.gateway.writeMemory.fullStripes.TryAcquire(c.gateway.writeMemory.capacity))
		})
	}
}

func TestReencodingOmitsDisksThatConfirmationDoesNotCount(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		extents := c.writeData(data)
		for _, node := range c.Nodes[4:6] {
			epochs := node.Set.View.LocalEpochs()
			epochs.Incarnation--
			node.Set.View.SetLocalEpochs(epochs)
		}
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), extent.ErrNotDurable)
		extents, err := c.gateway.Reencode(c.Context(), 0, extents, []byte(testextent.Parent))
		require.NoError(c, err)
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
		c.requireSurvivesLoss(extents, data)
	})
}

func TestExtentIsCommittedOnceAnOmittedServerReturns(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 3*testextent.StripeSize)
		var pause errgroup.Group
		pause.Go(func() error {
			c.pauseServer(5, 4*time.Second)
			return nil
		})
		time.Sleep(2 * time.Second)
		var countDuringPause, countAfterPause int
		extents, err := c.writeBody(newInterruptedReader(data, len(data)/2, func() {
			time.Sleep(time.Second)
			countDuringPause = c.CountShards()
			time.Sleep(5 * time.Second)
			countAfterPause = c.CountShards()
		}), len(data))
		require.NoError(c, pause.Wait())
		require.NoError(c, err)
		require.Zero(c, countDuringPause)
		require.GreaterOrEqual(c, countAfterPause, testextent.DiskCount-1)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestUploadSurvivesAStallInWhichItsGatewayIsDisconnected(t *testing.T) {
	data := testbytes.Generate(0, 8*testextent.StripeSize)
	// With a delay, the disks apply writes whose replies are lost.
	for _, resetDelay := range []time.Duration{0, 1500 * time.Microsecond} {
		runCluster(t, 0, func(c *testCluster) {
			extents, err := c.writeBody(newInterruptedReader(data, len(data)/2, func() {
				time.Sleep(time.Second)
				time.AfterFunc(resetDelay, func() {
					stalls := c.Nodes[0].Transport.Clock().Stalls()
					stalls.AdvanceTo(stalls.Now() + 7*time.Second)
					for _, node := range c.Nodes[1:] {
						c.Network.ResetConnections(c.Nodes[0].Address, node.Address)
					}
				})
			}), len(data))
			require.NoError(c, err)
			time.Sleep(time.Second)
			require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
			c.requireSurvivesLoss(extents, data)
		})
	}
}
