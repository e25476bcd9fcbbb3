package client

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/extent/server"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestWriteAndReadAtBoundarySizes(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		for _, size := range []int{0, 1, extent.BlockSize + 1, 300_001, testextent.StripeSize - 1, testextent.StripeSize, testextent.StripeSize + 1, 2*testextent.StripeSize + 77} {
			data := testbytes.Generate(0, size)
			for _, declaredSize := range []int{size, -1} {
				extents, err := c.writeBody(iotest.HalfReader(bytes.NewReader(data)), declaredSize)
				require.NoError(c, err)
				require.EqualValues(c, size, extent.SumSizes(extents))
				require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
				c.requireRange(extents, data, 0, size)
				c.requireSurvivesLoss(extents, data)
			}
		}
		require.Zero(c, c.gateway.Stats().ReencodedCount)
	})
}

func TestWriteCutsExtentsAtMaxSize(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		tail := testbytes.Generate(0, 2000)
		unspecified := streamFunc(func(b []byte) (int, error) { return len(b), nil })
		extents, err := c.writeBody(io.MultiReader(io.LimitReader(unspecified, extent.MaxSize-1000), bytes.NewReader(tail)), -1)
		require.NoError(c, err)
		require.Len(c, extents, 2)
		require.EqualValues(c, extent.MaxSize, extents[0].Size)

		var actual bytes.Buffer
		require.NoError(c, c.gateway.Read(c.Context(), 0, extents, extent.MaxSize-1000, 2000, &actual))
		require.Equal(c, tail, actual.Bytes())
	})
}

func TestSmallExtentTakesOneRoundTripDespitePausedServer(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.Network.Pause(c.Nodes[5].Address)
		data, startedAt := testbytes.Generate(0, 130<<10), time.Now()
		extents, err := c.writeBody(bytes.NewReader(data), len(data))
		require.NoError(c, err)
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
		require.Less(c, time.Since(startedAt), message.PollInterval)
		c.requireSurvivesLoss(extents, data)
	})
}

func TestUploadSurvivesFaultsBeyondItsSpare(t *testing.T) {
	data := testbytes.Generate(0, 4*testextent.StripeSize+5)
	for name, injectFault := range testextent.ListFaults() {
		for stage, offset := range map[string]int{"early": 100, "before commit": len(data)} {
			t.Run(name+"/"+stage, func(t *testing.T) {
				runCluster(t, 0, func(c *testCluster) {
					startedAt := time.Now()
					extents, err := c.writeBody(newInterruptedReader(data, offset, func() {
						injectFault(c.Cluster, 5)
						injectFault(c.Cluster, 6)
					}), -1)
					require.NoError(c, err)
					require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
					require.Less(c, time.Since(startedAt), 2*message.LagTimeout, "virtual time")
					for _, e := range extents {
						require.Equal(c, testextent.DataShards-2, e.DataShards)
					}
					c.requireRange(extents, data, 0, len(data))
					c.requireSurvivesLoss(extents, data)
				})
			})
		}
	}
}

func TestWriteWithoutQuorumFailsAndLeavesNothing(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		for _, position := range []int{3, 4, 5} {
			c.DetachDisk(position)
		}
		_, err := c.writeBody(bytes.NewReader(testbytes.Generate(0, 4*testextent.StripeSize)), -1)
		require.ErrorIs(c, err, extent.ErrUnavailable)
		require.ErrorIs(c, err, disk.ErrOffline)
		time.Sleep(time.Second)
		require.Zero(c, c.CountShards())
		require.Zero(c, c.CountOpenWriters())
	})
}

func TestInvalidBodyFailsAndLeavesNothing(t *testing.T) {
	runCluster(t, testMinMemoryBytes, func(c *testCluster) {
		data, errChecksum := testbytes.Generate(0, 2*testextent.StripeSize), errors.New("checksum mismatch")

		_, err := c.writeBody(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(errChecksum)), len(data))
		require.ErrorIs(c, err, errChecksum)
		_, err = c.writeBody(io.MultiReader(bytes.NewReader(data[1:]), iotest.ErrReader(io.ErrUnexpectedEOF)), -1)
		require.ErrorIs(c, err, io.ErrUnexpectedEOF)
		_, err = c.writeBody(bytes.NewReader(data), len(data)+1)
		require.ErrorIs(c, err, io.ErrUnexpectedEOF)
		_, err = c.writeBody(bytes.NewReader(data), len(data)-1)
		require.ErrorContains(c, err, "exceeds its declared size")

		time.Sleep(time.Second)
		require.Zero(c, c.CountShards())
		require.Zero(c, c.CountOpenWriters())
		require.True(c, c.gateway.writeMemory.fullStripes.TryAcquire(testMinMemoryBytes/2))
	})
}

func TestIdleUploadExpiresAndCannotCommitWithMissingStripes(t *testing.T) {
	const idleTimeout = 5 * time.Second
	testextent.RunWithOptions(t, server.Options{UploadIdleTimeout: idleTimeout}, func(cluster *testextent.Cluster) {
		c := startClients(cluster, 0)
		body := newInterruptedReader(testbytes.Generate(0, 2*testextent.StripeSize), testextent.StripeSize+100, func() {
			time.Sleep(time.Second)
			require.Equal(c, testextent.DiskCount, c.CountOpenWriters())
			time.Sleep(idleTimeout)
			require.Zero(c, c.CountOpenWriters())
		})
		_, err := c.writeBody(body, -1)
		require.ErrorIs(c, err, extent.ErrUnavailable)
		require.Zero(c, c.CountShards())
	})
}

func TestConcurrentCopiesCompleteWithMinimalMemory(t *testing.T) {
	runCluster(t, testMinMemoryBytes, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize+1)
		source, copies := c.writeData(data), make([][]extent.Extent, 4)
		var group errgroup.Group
		for index := range copies {
			reader, writer := io.Pipe()
			group.Go(func() error {
				return writer.CloseWithError(c.gateway.Read(c.Context(), 0, source, 0, extent.SumSizes(source), writer))
			})
			group.Go(func() (err error) {
				copies[index], err = c.writeBody(reader, len(data))
				return err
			})
		}
		require.NoError(c, group.Wait())
		for _, extents := range copies {
			c.requireRange(extents, data, 0, len(data))
		}
		require.True(c, c.gateway.writeMemory.fullStripes.TryAcquire(testMinMemoryBytes/2))
		require.True(c, c.gateway.readMemory.TryAcquire(testMinMemoryBytes/2))
	})
}
