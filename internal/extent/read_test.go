package extent

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/lock"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
)

func TestRandomRangesAcrossExtents(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 3*testStripeSize)
		const split = 2*testStripeSize + 12345
		extents := slices.Concat(c.writeData(data[:split]), c.writeData(data[split:split+3]), c.writeData(data[split+3:]))
		random := rand.New(rand.NewPCG(1, 2))
		readRanges := func() {
			for range 100 {
				offset := random.IntN(len(data))
				c.requireRange(extents, data, offset, min(len(data)-offset, 1+random.IntN(1<<random.IntN(22))))
			}
		}
		readRanges()
		require.Zero(c, c.gateway.Stats().DegradedReadCount)
		c.requireSurvivesLoss(extents, data)
		readRanges()
		require.Error(c, c.gateway.Read(c.Context(), 0, extents, 1, int64(len(data)), io.Discard))
	})
}

func TestRangeReadsOnlyCoveringBlocks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testStripeSize)
		extents := c.writeData(data)
		c.requireRange(extents, data, 0, len(data))
		for offset, blockCount := range map[int]int{blockSize: 1, blockSize + 1: 2, testUnitSize - 1: 2, testStripeSize - 1: 2} {
			before := c.countReadBytes()
			c.requireRange(extents, data, offset, blockSize)
			require.Equal(c, blockCount*storedBlockSize, c.countReadBytes()-before, "offset=%d", offset)
		}
	})
}

func TestDownloadSurvivesDiskFault(t *testing.T) {
	data := testbytes.Generate(0, maxEagerSize+1)
	for name, injectFault := range listFaults() {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				extents := c.writeData(data)
				position := max(1, extents[0].findPosition(3, testDiskCount))
				var actual []byte
				startedAt := time.Now()
				require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, SumSizes(extents), streamFunc(func(b []byte) (int, error) {
					if actual == nil {
						injectFault(c, position)
					}
					actual = append(actual, b...)
					return len(b), nil
				})))
				require.True(c, slices.Equal(data, actual))
				require.Less(c, time.Since(startedAt), stallTimeout, "virtual time")
				require.Positive(c, c.gateway.Stats().DegradedReadCount)
			})
		})
	}
}

func TestSmallRangeIsHedgedAndThenAvoidsPausedServer(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, testStripeSize)
		extents := c.writeData(data)
		position := max(1, extents[0].findPosition(0, testDiskCount))
		offset := extents[0].findShardIndex(position, testDiskCount) * testUnitSize
		c.network.Pause(c.servers[position].address)

		startedAt := time.Now()
		c.requireRange(extents, data, offset, blockSize)
		require.Less(c, time.Since(startedAt), pollInterval, "virtual time")
		time.Sleep(time.Second)
		c.requireRange(extents, data, offset, blockSize)
		require.EqualValues(c, 1, c.gateway.Stats().HedgedReadCount)
		require.EqualValues(c, 2, c.gateway.Stats().DegradedReadCount)
	})
}

func TestReadDoesNotDecodeWhenAllDisksAppearStalled(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, testStripeSize)
		extents := c.writeData(data)
		for position := range testDiskCount {
			c.gateway.sets.Get(0).Health[position].RecordStall()
		}
		before := c.countReadBytes()
		c.requireRange(extents, data, 0, blockSize)
		require.Equal(c, storedBlockSize, c.countReadBytes()-before)
	})
}

func TestDamagedShardIsNeverReturnedAndIsReported(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testStripeSize)
		other := c.writeData(make([]byte, len(data)))[0]
		for name, damage := range map[string]func(e Extent, stored []byte) []byte{
			"flipped bit":  func(_ Extent, stored []byte) []byte { stored[70_000] ^= 1; return stored },
			"truncated":    func(_ Extent, stored []byte) []byte { return stored[:storedBlockSize] },
			"other shard":  func(e Extent, _ []byte) []byte { return c.loadShard(c.findHolder(e, 1), e) },
			"other extent": func(Extent, []byte) []byte { return c.loadShard(c.findHolder(other, 0), other) },
			"moved block":  func(_ Extent, stored []byte) []byte { copy(stored, stored[storedBlockSize:]); return stored },
		} {
			extents := c.writeData(data)
			e, holder := extents[0], c.findHolder(extents[0], 0)
			c.storeShard(holder, e, damage(e, c.loadShard(holder, e)))

			c.requireRange(extents, data, 0, len(data))
			reported := holder.replicas.RepairQueue(0).List(repairqueue.CorruptShard)
			require.Contains(c, repairqueue.ListKeys(reported), string(e.ID[:]), name)
			_, err := holder.VerifyShard(c.Context(), 0, e, nil)
			require.ErrorIs(c, err, disk.ErrCorrupt, name)
		}
	})
}

func TestReadFailsBeyondParity(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		e := c.writeData(testbytes.Generate(0, testStripeSize))[0]
		for shardIndex := range 3 {
			c.corruptShard(c.findHolder(e, shardIndex), e)
		}
		require.ErrorIs(c, c.gateway.Read(c.Context(), 0, []Extent{e}, 0, e.Size, io.Discard), ErrUnavailable)
		_, err := c.findHolder(e, 0).RepairShard(c.Context(), 0, e, nil, nil)
		require.ErrorIs(c, err, ErrUnavailable)
	})
}

func TestAbandonedDownloadIsPinnedThenStopsReading(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, maxEagerSize+1))
		dataID, before := GetDataID(extents[0].ID), c.countReadBytes()
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		err := c.gateway.Read(ctx, 0, extents, 0, SumSizes(extents), streamFunc(func(b []byte) (int, error) {
			time.Sleep(2 * pinDelay)
			_, err := c.servers[3].LockData(ctx, 0, dataID)
			require.ErrorIs(c, err, lock.ErrConflict)
			cancel()
			return len(b), nil
		}))
		require.ErrorIs(c, err, context.Canceled)

		time.Sleep(time.Second)
		require.Less(c, c.countReadBytes()-before, 2*testUnitSize)
		release, err := c.servers[3].LockData(c.Context(), 0, dataID)
		require.NoError(c, err)
		release()
	})
}
