package client

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/extent"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

// newSlowReader returns the first fastSize bytes of data at once, and then 64 KiB each second.
func newSlowReader(data []byte, fastSize int) io.Reader {
	rest := bytes.NewReader(data[fastSize:])
	return io.MultiReader(bytes.NewReader(data[:fastSize]), streamFunc(func(b []byte) (int, error) {
		size, err := rest.Read(b[:min(len(b), 64<<10)])
		time.Sleep(time.Duration(size) * time.Second / (64 << 10))
		return size, err
	}))
}

func TestSlowUploadsDoNotDelayFastOnes(t *testing.T) {
	data := testbytes.Generate(0, testextent.DataShards*extent.Extent{}.GetUnitSize()+1000)
	for _, fastSize := range []int{0, 400 << 10} {
		t.Run(fmt.Sprintf("fastSize=%d", fastSize), func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				stripeBytes := testextent.DiskCount * extent.Extent{Coding: c.gateway.newCoding(0)}.GetUnitSize()
				c.gateway.writeMemory = newUploadMemory(int64(2 * stripeBytes))
				uploads := make([][]extent.Extent, 3)
				var group errgroup.Group
				for index := range uploads {
					group.Go(func() (err error) {
						uploads[index], err = c.writeBody(newSlowReader(data, fastSize), len(data))
						return err
					})
				}
				time.Sleep(10 * time.Second)
				startedAt := time.Now()
				c.writeData(data[:200<<10])
				fast := c.writeData(data)
				require.Less(c, time.Since(startedAt), time.Second, "virtual time")

				require.NoError(c, group.Wait())
				for _, extents := range append(uploads, fast) {
					c.requireSurvivesLoss(extents, data)
				}
				require.Zero(c, c.gateway.writeMemory.slowBytes.Load())
			})
		})
	}
}

func TestVerySlowUploadUsesSmallUnits(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		extents, err := c.writeBody(newInterruptedReader(data, 1000, func() { time.Sleep(maxStripeDuration / 3) }), len(data))
		require.NoError(c, err)
		require.Len(c, extents, 1)
		require.Equal(c, extent.BlockSize, extents[0].UnitSize)
		c.requireSurvivesLoss(extents, data)
	})
}

func measureHeapBytes() int {
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestIdleDownloadsHoldAlmostNoMemory(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const downloadCount = 16
		data := testbytes.Generate(0, 4<<20)
		extents := c.writeData(data)
		require.True(c, c.gateway.uncopiedWrites.TryAcquire(maxUncopiedWrites-1))
		time.Sleep(time.Minute)
		initialBytes := measureHeapBytes()
		resume := make(chan struct{})
		var group errgroup.Group
		for range downloadCount {
			remaining := data
			group.Go(func() error {
				return c.gateway.Read(c.Context(), 0, extents, 0, extent.SumSizes(extents), streamFunc(func(b []byte) (int, error) {
					<-resume
					if !bytes.HasPrefix(remaining, b) {
						return 0, fmt.Errorf("wrong bytes at offset=%d", len(data)-len(remaining))
					}
					remaining = remaining[len(b):]
					return len(b), nil
				}))
			})
		}
		time.Sleep(2 * maxBufferingTime)
		idleBytes := measureHeapBytes() - initialBytes
		isBudgetFree := c.gateway.readMemory.TryAcquire(defaultMemoryBytes / 2)
		close(resume)
		require.NoError(c, group.Wait())
		require.EqualValues(c, downloadCount*len(data), c.gateway.Stats().ReadBytes)
		require.True(c, isBudgetFree)
		require.Less(c, idleBytes, downloadCount*(512<<10))
	})
}

func TestDownloadWaitsForItsGatewayToReconnect(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, maxEagerSize+1)
		extents := c.writeData(data)
		var actual []byte
		require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, extent.SumSizes(extents), streamFunc(func(b []byte) (int, error) {
			if actual == nil {
				c.Network.Pause(c.Nodes[0].Address)
				time.Sleep(time.Minute)
				time.AfterFunc(2*reconnectTimeout, func() { c.Network.Resume(c.Nodes[0].Address) })
			}
			actual = append(actual, b...)
			return len(b), nil
		})))
		require.True(c, bytes.Equal(data, actual))
	})
}
