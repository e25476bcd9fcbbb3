package client

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestRandomRangesAcrossExtents(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 3*testextent.StripeSize)
		const split = 2*testextent.StripeSize + 12345
		extents := slices.Concat(c.writeData(data[:split]), c.writeData(data[split:split+3]), c.writeData(data[split+3:]))
		random := rand.New(rand.NewPCG(1, 2))
		readRanges := func() {
			for range 100 {
				offset := random.IntN(len(data))
				c.requireRange(extents, data, offset, min(len(data)-offset, 1+random.IntN(1<<random.IntN(22))))
			}
		}
		readRanges()
		require.Zero(c, c.gateway.fetcher.Stats().DegradedReadCount)
		c.requireSurvivesLoss(extents, data)
		readRanges()
		require.Error(c, c.gateway.Read(c.Context(), 0, extents, 1, int64(len(data)), io.Discard))
	})
}

func TestRangeReadsOnlyCoveringBlocks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		extents := c.writeData(data)
		c.requireRange(extents, data, 0, len(data))
		for offset, blockCount := range map[int]int{extent.BlockSize: 1, extent.BlockSize + 1: 2, testextent.UnitSize - 1: 2, testextent.StripeSize - 1: 2} {
			before := c.countReadBytes()
			c.requireRange(extents, data, offset, extent.BlockSize)
			require.Equal(c, blockCount*extent.StoredBlockSize, c.countReadBytes()-before, "offset=%d", offset)
		}
	})
}

func TestDownloadSurvivesDiskFault(t *testing.T) {
	data := testbytes.Generate(0, maxEagerSize+1)
	for name, injectFault := range testextent.ListFaults() {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				extents := c.writeData(data)
				position := max(1, extents[0].FindPosition(3, testextent.DiskCount))
				var actual []byte
				startedAt := time.Now()
				require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, extent.SumSizes(extents), streamFunc(func(b []byte) (int, error) {
					if actual == nil {
						injectFault(c.Cluster, position)
					}
					actual = append(actual, b...)
					return len(b), nil
				})))
				require.True(c, slices.Equal(data, actual))
				require.Less(c, time.Since(startedAt), message.LagTimeout, "virtual time")
				require.Positive(c, c.gateway.fetcher.Stats().DegradedReadCount)
			})
		})
	}
}

func TestSmallRangeIsHedgedAndThenAvoidsPausedServer(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, testextent.StripeSize)
		extents := c.writeData(data)
		position := max(1, extents[0].FindPosition(0, testextent.DiskCount))
		offset := extents[0].FindShardIndex(position, testextent.DiskCount) * testextent.UnitSize
		c.Network.Pause(c.Nodes[position].Address)

		startedAt := time.Now()
		c.requireRange(extents, data, offset, extent.BlockSize)
		require.Less(c, time.Since(startedAt), message.PollInterval, "virtual time")
		time.Sleep(time.Second)
		c.requireRange(extents, data, offset, extent.BlockSize)
		require.EqualValues(c, 1, c.gateway.fetcher.Stats().HedgedReadCount)
		require.EqualValues(c, 2, c.gateway.fetcher.Stats().DegradedReadCount)
	})
}

func TestDamagedShardIsNeverReturnedAndIsReported(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		other := c.writeData(make([]byte, len(data)))[0]
		for name, damage := range map[string]func(e extent.Extent, stored []byte) []byte{
			"flipped bit":  func(_ extent.Extent, stored []byte) []byte { stored[70_000] ^= 1; return stored },
			"truncated":    func(_ extent.Extent, stored []byte) []byte { return stored[:extent.StoredBlockSize] },
			"other shard":  func(e extent.Extent, _ []byte) []byte { return c.LoadShard(c.FindNode(e, 1), e) },
			"other extent": func(extent.Extent, []byte) []byte { return c.LoadShard(c.FindNode(other, 0), other) },
			"moved block": func(_ extent.Extent, stored []byte) []byte {
				copy(stored, stored[extent.StoredBlockSize:])
				return stored
			},
		} {
			extents := c.writeData(data)
			e, holder := extents[0], c.FindNode(extents[0], 0)
			c.StoreShard(holder, e, damage(e, c.LoadShard(holder, e)))

			c.requireRange(extents, data, 0, len(data))
			reported := holder.Replicas.RepairQueue(0).List(repairqueue.CorruptShard)
			require.Contains(c, repairqueue.ListKeys(reported), string(e.ID[:]), name)
			_, err := holder.VerifyShard(c.Context(), e, nil)
			require.ErrorIs(c, err, disk.ErrCorrupt, name)
		}
	})
}

func TestReadFailsBeyondParity(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		e := c.StoreExtent(testbytes.Generate(0, testextent.StripeSize), testextent.DataShards, 0)
		for shardIndex := range 3 {
			c.CorruptShard(c.FindNode(e, shardIndex), e)
		}
		require.ErrorIs(c, c.gateway.Read(c.Context(), 0, []extent.Extent{e}, 0, e.Size, io.Discard), extent.ErrUnavailable)
		err := c.FindNode(e, 0).Reconstructor.RepairShard(c.Context(), c.FindNode(e, 0).Disk, e)
		require.ErrorIs(c, err, extent.ErrUnavailable)
	})
}

func TestAbandonedDownloadIsPinnedThenStopsReading(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, maxEagerSize+1))
		dataID, before := extent.GetDataID(extents[0].ID), c.countReadBytes()
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		err := c.gateway.Read(ctx, 0, extents, 0, extent.SumSizes(extents), streamFunc(func(b []byte) (int, error) {
			time.Sleep(2 * pinDelay)
			_, err := lockData(ctx, c.clients[3], dataID)
			require.ErrorIs(c, err, lock.ErrConflict)
			cancel()
			return len(b), nil
		}))
		require.ErrorIs(c, err, context.Canceled)

		time.Sleep(time.Second)
		require.Less(c, c.countReadBytes()-before, 2*testextent.UnitSize)
		release, err := lockData(c.Context(), c.clients[3], dataID)
		require.NoError(c, err)
		release()
	})
}
