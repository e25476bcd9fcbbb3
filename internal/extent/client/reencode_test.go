package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/extent"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

// stallUploads lets idle clients hold all stripe buffers but one. Any other extent then ends in its second stripe.
func (c *testCluster) stallUploads() {
	const stalledCount = 2
	c.gateway.writeMemory = newUploadMemory((stalledCount + 1) * testextent.DiskCount * testextent.UnitSize)
	data := testbytes.Generate(1, testextent.StripeSize)
	var uploads errgroup.Group
	for range stalledCount {
		uploads.Go(func() error {
			_, err := c.writeBody(newInterruptedReader(data, len(data)/2, func() { <-c.Context().Done() }), len(data))
			return err
		})
	}
	c.Cleanup(func() { require.Error(c, uploads.Wait()) })
	time.Sleep(2 * slowStripeDuration)
}

func (c *testCluster) requireCompleteCopy(extents []extent.Extent, data []byte) {
	c.Helper()
	require.EqualValues(c, len(data), extent.SumSizes(extents))
	require.Greater(c, len(extents), 1, "the copy did not end early")
	require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
	c.requireSurvivesLoss(extents, data)
}

func TestWriteKeepsAllBytesOfAReencodedExtentThatEndsEarly(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 5*testextent.StripeSize+5)
		extents, err := c.writeBody(newInterruptedReader(data, len(data), func() {
			c.stallUploads()
			c.DetachDisk(5)
			c.DetachDisk(6)
		}), len(data))
		require.NoError(c, err)
		c.requireCompleteCopy(extents, data)
	})
}

func TestReencodeKeepsAllBytesOfACopyThatEndsEarly(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 5*testextent.StripeSize+5)
		original := c.writeData(data)
		require.Len(c, original, 1)
		c.stallUploads()
		c.DetachDisk(5)
		c.DetachDisk(6)
		extents, err := c.gateway.Reencode(c.Context(), 0, original, []byte(testextent.Parent))
		require.NoError(c, err)
		c.requireCompleteCopy(extents, data)
	})
}
