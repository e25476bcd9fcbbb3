package client

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/extent/localshard"
	"skerry/internal/format/diskset"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestRepairRestoresDataAndParityShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		for _, size := range []int{200_000, testextent.DataShards*localshard.MaxStepSize + 99} {
			e := c.writeData(testbytes.Generate(0, size))[0]
			lastIndex := e.GetMembers(testextent.DiskCount).Count() - 1
			missing, corrupt := c.FindNode(e, 0), c.FindNode(e, lastIndex)
			expected := map[*testextent.Node][]byte{missing: c.LoadShard(missing, e), corrupt: c.LoadShard(corrupt, e)}
			require.NoError(c, missing.Store.RemoveExtents(e.ID))
			c.CorruptShard(corrupt, e)

			expectedErrors := map[int]error{0: disk.ErrNotFound, lastIndex: disk.ErrCorrupt}
			for _, state := range c.gateway.Inspect(c.Context(), 0, e, true) {
				require.ErrorIs(c, state.Err, expectedErrors[state.ShardIndex])
			}
			for server, stored := range expected {
				err := server.Reconstructor.RepairShard(c.Context(), server.Disk, e)
				require.NoError(c, err)
				require.True(c, bytes.Equal(stored, c.LoadShard(server, e)))
				info, err := server.Store.StatExtent(e.ID)
				require.NoError(c, err)
				require.Equal(c, testextent.Parent, string(info.Parent))
			}
		}
	})
}

func TestConfirmRepairsMissingShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testextent.StripeSize)
		extents := c.writeData(data)
		require.NoError(c, c.Nodes[5].Store.RemoveExtents(extents[0].ID))
		require.NoError(c, c.Nodes[6].Store.RemoveExtents(extents[0].ID))
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
		c.requireSurvivesLoss(extents, data)
	})
}

func TestConfirmDoesNotCountSupersededIncarnation(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents, view := c.writeData(testbytes.Generate(0, testextent.StripeSize)), c.Nodes[0].Replicas.View(0)
		view.RaiseIncarnation(5, view.State().Incarnations[5].Next())
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents), "the spare shard is not required")
		view.RaiseIncarnation(6, view.State().Incarnations[6].Next())
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), extent.ErrNotDurable)
	})
}

func TestReencodeRestoresDurabilityAfterDiskFault(t *testing.T) {
	data := testbytes.Generate(0, 2*testextent.StripeSize)
	for name, injectFault := range testextent.ListFaults() {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				original := slices.Concat([]extent.Extent{c.StoreExtent(data[:1000], 2, 0b11_1110)}, c.writeData(data[1000:]))
				for _, position := range []int{5, 6} { // the spare and one more
					require.NoError(c, c.Nodes[position].Store.RemoveExtents(original[1].ID))
					injectFault(c.Cluster, position)
				}
				require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, original), extent.ErrNotDurable)

				extents, err := c.gateway.Reencode(c.Context(), 0, original, []byte(testextent.Parent))
				require.NoError(c, err)
				require.Equal(c, original[0], extents[0])
				require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
				c.requireSurvivesLoss(extents, data)
			})
		})
	}
}

func TestQuarantineBlocksConfirmAndGuardsRemove(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		ctx, collector := c.Context(), c.clients[3]
		extents := c.writeData(testbytes.Generate(0, 2*testextent.StripeSize))
		ids := extent.ListIDs(extents)

		quarantined, err := collector.Quarantine(ctx, 0, ids)
		require.NoError(c, err)
		require.ErrorIs(c, c.gateway.Confirm(ctx, 0, extents), extent.ErrQuarantined)

		require.NoError(c, collector.Unquarantine(ctx, 0, ids))
		require.NoError(c, collector.Remove(ctx, 0, quarantined))
		require.Equal(c, testextent.DiskCount, c.CountShards())
		require.NoError(c, c.gateway.Confirm(ctx, 0, extents))

		quarantined, err = collector.Quarantine(ctx, 0, ids)
		require.NoError(c, err)
		quarantined[0].Positions &^= diskset.MaskOf(4)
		require.NoError(c, collector.Remove(ctx, 0, quarantined))
		holders, answered := collector.Locate(ctx, 0, ids)
		require.Equal(c, []diskset.Mask{diskset.MaskOf(4)}, holders)
		require.Equal(c, testextent.DiskCount, answered.Count())

		c.gateway.Discard(0, extents)
		time.Sleep(time.Second)
		require.Zero(c, c.CountShards())
	})
}

func TestConfirmationsWaitOnlyOnceForPausedServers(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, 2*testextent.StripeSize))
		measureConfirmation := func(expected error) time.Duration {
			startTime := time.Now()
			require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), expected)
			return time.Since(startTime)
		}
		c.pauseServer(4, 3*time.Second)
		c.pauseServer(5, 3*time.Second)
		require.Greater(c, measureConfirmation(extent.ErrNotDurable), 300*time.Millisecond, "virtual time")
		require.Less(c, measureConfirmation(extent.ErrNotDurable), 10*time.Millisecond, "virtual time")

		time.Sleep(2 * absenceLifetime)
		c.pauseServer(4, 300*time.Millisecond)
		c.pauseServer(5, 300*time.Millisecond)
		measureConfirmation(nil)
	})
}
