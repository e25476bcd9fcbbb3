package membership_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/membership"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestFullClusterMovesToLargerDisks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		c := testnode.Start(t, testnode.Options{ServerCount: groupSize, Configure: func(node *server.NodeOptions) {
			if node.Self < groupSize {
				node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull)
			} else {
				node.Store.FS = faultfs.WithDiskUsage(node.Store.FS, func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: 3 << 30, AvailBytes: 3 << 30} })
			}
		}})
		isFull.Store(true)
		c.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Sets[0].Outage == health.NoSpace })
		c.AddServers(groupSize, 1)
		c.WaitUntilSettled()
		require.Equal(t, []int{topology.SlotCount / 4, topology.SlotCount * 3 / 4}, c.Nodes[0].Layout.Current().CountSlots())
		require.NoError(t, c.RemoveServers(0, 1, 2, 3))
		settleEmptyCluster(t, c)
		c.WaitUntilHealthy()
	})
}

func TestRemovalNeedsRoomAndQuorum(t *testing.T) {
	initial, request := testnode.GrowConfig(t, testnode.NewConfig(t, testnode.Options{ServerCount: groupSize}), groupSize, 1)
	layout := initial.Topology.NewDraft()
	require.NoError(t, layout.AddServers(request.Machines))
	layout.ActivateJoining()
	describeSet := func(usedBytes, freeBytes uint64) health.SetSpace {
		return health.SetSpace{VotingCount: groupSize, Capacity: health.Capacity{CapacityBytes: 1000, UsedBytes: usedBytes, FreeBytes: freeBytes}}
	}
	removeFirstGroup := func(removed, remaining health.SetSpace) error {
		return membership.RemoveServers(layout.NewDraft(), layout.ListGroup(0), map[int]health.SetSpace{0: removed, 1: remaining})
	}
	assert.NoError(t, removeFirstGroup(describeSet(500, 500), describeSet(400, 600)))
	assert.ErrorContains(t, removeFirstGroup(describeSet(501, 499), describeSet(400, 600)), "would hold 901 B, and has room for 900 B")
	assert.ErrorContains(t, removeFirstGroup(describeSet(200, 800), describeSet(100, 150)), "has room for 250 B", "other files use the filesystem")
	assert.ErrorContains(t, removeFirstGroup(health.SetSpace{VotingCount: 2}, describeSet(0, 1000)), "set 0 has 2 voting disks")
}
