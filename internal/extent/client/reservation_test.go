package client

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

const (
	encodedStripeSize = testextent.DiskCount * testextent.UnitSize
	fullStripeSize    = (testextent.DataShards - spareShardCount) * testextent.UnitSize
	threeRunsSize     = 3 * maxStripesInFlight * encodedStripeSize
)

func TestBurstOfUploadsReceivesWholeRuns(t *testing.T) {
	runCluster(t, 2*threeRunsSize, func(c *testCluster) {
		data := testbytes.Generate(0, maxStripesInFlight*fullStripeSize)
		bodies := make([]*bytes.Reader, 10)
		for index := range bodies {
			bodies[index] = bytes.NewReader(data)
		}
		var receivedSizes [10]atomic.Int64
		c.setDisksHung(true)
		time.AfterFunc(300*time.Millisecond, func() {
			defer c.setDisksHung(false)
			completeCount := 0
			for index := range receivedSizes {
				if size := receivedSizes[index].Load(); size == int64(len(data)) {
					completeCount++
				} else {
					assert.Less(t, size, int64(fullStripeSize), "index=%d", index)
				}
			}
			assert.Equal(t, 3, completeCount)
		})
		uploads := make([][]extent.Extent, len(bodies))
		worker.RunConcurrently(bodies, len(bodies), func(index int, body *bytes.Reader) {
			var err error
			uploads[index], err = c.writeBody(streamFunc(func(b []byte) (int, error) {
				time.Sleep(time.Millisecond)
				size, err := body.Read(b)
				receivedSizes[index].Add(int64(size))
				return size, err
			}), len(data))
			assert.NoError(t, err)
		})
		for _, extents := range uploads {
			c.requireSurvivesLoss(extents, data)
		}
		time.Sleep(time.Second)
		require.True(t, c.gateway.writeMemory.fullStripes.TryAcquire(threeRunsSize))
	})
}

func TestStalledClientLosesItsReservation(t *testing.T) {
	runCluster(t, 2*threeRunsSize, func(c *testCluster) {
		data, budget := testbytes.Generate(0, 2*maxStripesInFlight*fullStripeSize), c.gateway.writeMemory.fullStripes
		extents, err := c.writeBody(newInterruptedReader(data, fullStripeSize/2, func() {
			const unusedSize = threeRunsSize - encodedStripeSize
			require.False(t, budget.TryAcquire(unusedSize))
			time.Sleep(minReservationTime + time.Millisecond)
			require.True(t, budget.TryAcquire(unusedSize))
			budget.Release(unusedSize)
		}), len(data))
		require.NoError(t, err)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestUploadThatStartsSlowlyWaitsForAFullStripe(t *testing.T) {
	runCluster(t, 2*threeRunsSize, func(c *testCluster) {
		data, budget := testbytes.Generate(0, 3*fullStripeSize), c.gateway.writeMemory.fullStripes
		require.True(t, budget.TryAcquire(threeRunsSize))
		time.AfterFunc(2*slowStripeDuration, func() { budget.Release(threeRunsSize) })
		extents, err := c.writeBody(newInterruptedReader(data, 1000, func() { time.Sleep(slowStripeDuration) }), len(data))
		require.NoError(t, err)
		require.Equal(t, testextent.UnitSize, extents[0].UnitSize)
		c.requireSurvivesLoss(extents, data)
	})
}
