package client

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

// The client is so slow that the health of a disk forgets its failure between two attempts.
func TestSlowUploadSucceedsWithoutParityCountDisks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		for position := range c.gateway.geometry.ParityCount {
			c.DetachDisk(testextent.DiskCount - 1 - position)
		}
		data := testbytes.Generate(0, 5*testextent.StripeSize)
		body := bytes.NewReader(data)
		extents, err := c.writeBody(streamFunc(func(b []byte) (int, error) {
			time.Sleep(12 * time.Second)
			return body.Read(b[:min(len(b), 16*extent.BlockSize)])
		}), len(data))
		require.NoError(c, err)
		c.requireRange(extents, data, 0, len(data))
	})
}

func TestExtentIsCommittedAfterAShortPauseOfAServer(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 6*testextent.StripeSize)
		var pause sync.WaitGroup
		defer pause.Wait()
		var committedCount int
		body := io.MultiReader(
			newInterruptedReader(data[:len(data)/2], testextent.StripeSize+1, func() {
				pause.Go(func() { c.pauseServer(5, time.Second) })
			}),
			newInterruptedReader(data[len(data)/2:], 1, func() {
				time.Sleep(4 * time.Second)
				committedCount = c.CountShards()
			}))
		extents, err := c.writeBody(body, len(data))
		require.NoError(c, err)
		require.GreaterOrEqual(c, committedCount, testextent.DiskCount-1)
		c.requireSurvivesLoss(extents, data)
	})
}
