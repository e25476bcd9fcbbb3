package extent

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
)

func TestRepairRestoresDataAndParityShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		for _, size := range []int{200_000, testDataShards*repairStepSize + 99} {
			e := c.writeData(testbytes.Generate(0, size))[0]
			lastIndex := e.getMembers(testDiskCount).Count() - 1
			missing, corrupt := c.findHolder(e, 0), c.findHolder(e, lastIndex)
			expected := map[*testServer][]byte{missing: c.loadShard(missing, e), corrupt: c.loadShard(corrupt, e)}
			require.NoError(c, missing.store.RemoveExtents(e.ID))
			c.corruptShard(corrupt, e)

			expectedErrors := map[int]error{0: disk.ErrNotFound, lastIndex: disk.ErrCorrupt}
			for _, state := range c.gateway.Inspect(c.Context(), 0, e, true) {
				require.ErrorIs(c, state.Err, expectedErrors[state.ShardIndex])
			}
			for server, stored := range expected {
				_, err := server.RepairShard(c.Context(), 0, e, nil, nil)
				require.NoError(c, err)
				require.True(c, bytes.Equal(stored, c.loadShard(server, e)))
				info, err := server.store.StatExtent(e.ID)
				require.NoError(c, err)
				require.Equal(c, testOwner, string(info.Owner))
			}
		}
	})
}

func TestConfirmRepairsMissingShards(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 2*testStripeSize)
		extents := c.writeData(data)
		require.NoError(c, c.servers[5].store.RemoveExtents(extents[0].ID))
		require.NoError(c, c.servers[6].store.RemoveExtents(extents[0].ID))
		require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
		c.requireSurvivesLoss(extents, data)
	})
}

func TestConfirmDoesNotCountSupersededIncarnation(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents, view := c.writeData(testbytes.Generate(0, testStripeSize)), c.gateway.replicas.View(0)
		view.RaiseIncarnation(5, view.State().Incarnations[5].Next())
		require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, extents), ErrNotDurable)
	})
}

func TestReencodeRestoresDurabilityAfterDiskFault(t *testing.T) {
	data := testbytes.Generate(0, 2*testStripeSize)
	for name, injectFault := range listFaults() {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				original := slices.Concat(c.writeData(data[:1000]), c.writeData(data[1000:]))
				require.NoError(c, c.servers[5].store.RemoveExtents(original[1].ID))
				injectFault(c, 5)
				require.ErrorIs(c, c.gateway.Confirm(c.Context(), 0, original), ErrNotDurable)

				extents, err := c.gateway.Reencode(c.Context(), 0, original, []byte(testOwner))
				require.NoError(c, err)
				require.Equal(c, original[0], extents[0])
				require.NoError(c, c.gateway.Confirm(c.Context(), 0, extents))
				c.requireSurvivesLoss(extents, data)
			})
		})
	}
}

func TestFenceBlocksConfirmAndGuardsRemove(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		ctx, collector := c.Context(), c.servers[3]
		extents := c.writeData(testbytes.Generate(0, 2*testStripeSize))
		ids := listIDs(extents)

		fenced, err := collector.Fence(ctx, 0, ids)
		require.NoError(c, err)
		require.ErrorIs(c, c.gateway.Confirm(ctx, 0, extents), ErrFenced)

		require.NoError(c, collector.Unfence(ctx, 0, ids))
		require.NoError(c, collector.Remove(ctx, 0, fenced))
		require.Equal(c, testDiskCount, c.countShards())
		require.NoError(c, c.gateway.Confirm(ctx, 0, extents))

		fenced, err = collector.Fence(ctx, 0, ids)
		require.NoError(c, err)
		fenced[0].Positions &^= quorum.MaskOf(4)
		require.NoError(c, collector.Remove(ctx, 0, fenced))
		holders, answered := collector.Locate(ctx, 0, ids)
		require.Equal(c, []quorum.Mask{quorum.MaskOf(4)}, holders)
		require.Equal(c, testDiskCount, answered.Count())

		c.gateway.Discard(0, extents)
		time.Sleep(time.Second)
		require.Zero(c, c.countShards())
	})
}
