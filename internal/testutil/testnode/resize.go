package testnode

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
)

// GrowConfig returns a copy of cluster with further servers, and the request that adds them to the layout.
func GrowConfig(t testing.TB, cluster *config.Config, serverCount, disksPerServer int) (*config.Config, admin.AddRequest) {
	t.Helper()
	firstID := len(cluster.Servers)
	grown, err := cluster.WithServers([]config.ServerGroup{describeGroup(firstID, serverCount, disksPerServer)})
	require.NoError(t, err)
	return grown, admin.AddRequest{FirstID: firstID, Machines: grown.ListMachines()[firstID:]}
}

func describeGroup(firstID, serverCount, disksPerServer int) config.ServerGroup {
	return config.ServerGroup{
		Hosts: config.Patterns{fmt.Sprintf("server{%d...%d}.invalid", firstID, firstID+serverCount-1)},
		Disks: config.Patterns{fmt.Sprintf("/disk{0...%d}", disksPerServer-1)},
	}
}

// AddServers adds, formats and starts a group of servers, and returns their IDs once they are active.
func (c *Cluster) AddServers(serverCount, disksPerServer int) []int {
	c.t.Helper()
	ids := c.AddStoppedServers(serverCount, disksPerServer)
	for _, id := range ids {
		c.Restart(id)
	}
	c.WaitForStatus(func(status *health.ClusterStatus) bool { return len(status.Layout.JoiningServers) == 0 })
	return ids
}

// AddStoppedServers adds a group to the layout and formats its disks, but does not start it.
func (c *Cluster) AddStoppedServers(serverCount, disksPerServer int) (ids []int) {
	c.t.Helper()
	grown, request := GrowConfig(c.t, c.Config, serverCount, disksPerServer)
	coordinator := c.GetRunningNode()
	_, err := coordinator.Admin.AddServers(context.Background(), request)
	require.NoError(c.t, err)
	c.Config = grown
	for id := request.FirstID; id < len(grown.Servers); id++ {
		ids = append(ids, id)
		c.Nodes = append(c.Nodes, nil)
		c.filesystems = append(c.filesystems, c.newFilesystem())
		disks := server.DescribeDisks(grown, id)
		disks.Layout = coordinator.Layout
		_, err := disks.FormatDisks(c.FS(id))
		require.NoError(c.t, err)
	}
	return ids
}

// RemoveServers starts to move all data off servers.
func (c *Cluster) RemoveServers(ids ...int) error {
	var request admin.RemoveRequest
	for _, id := range ids {
		request.Servers = append(request.Servers, topology.FormatServerName(id))
	}
	_, err := c.GetRunningNode().Admin.RemoveServers(context.Background(), request)
	return err
}

// WaitUntilSettled waits until no server is joining or retiring, and no slot has to move.
func (c *Cluster) WaitUntilSettled() {
	c.t.Helper()
	c.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Layout.Settled })
}

// GetRunningNode returns the first server that is running.
func (c *Cluster) GetRunningNode() *server.Node {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node *server.Node) bool { return node != nil })
	require.GreaterOrEqual(c.t, index, 0, "no server is running")
	return c.Nodes[index]
}
