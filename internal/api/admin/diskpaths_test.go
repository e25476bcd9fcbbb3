package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestDiskPathsAreExchanged(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *testnode.Cluster) {
		c.Stop(3)
		fs := c.FS(3)
		require.NoError(t, fs.Rename(testnode.DiskPath(0), "/unmounted"))
		require.NoError(t, fs.Rename(testnode.DiskPath(1), testnode.DiskPath(0)))
		require.NoError(t, fs.Rename("/unmounted", testnode.DiskPath(1)))
		c.Restart(3)
		c.WaitUntilHealthy()
		time.Sleep(time.Second)
		position, _ := c.Topology.Sets[1].FindPosition(3)
		stateName := fmt.Sprint("path/", position)
		require.Equal(t, testnode.DiskPath(0), string(c.Nodes[0].Replicas.Store(1).State(stateName)))

		require.NoError(t, finalizeUpgrade(t, c))
		// Without a disk, the server starts at the configuration's initial format version.
		c.Stop(3)
		require.NoError(t, fs.RemoveAll(testnode.DiskPath(0)))
		require.NoError(t, fs.Rename(testnode.DiskPath(1), "/unmounted"))
		c.Restart(3)
		_, err := c.Nodes[3].Disks.Replace(t.Context(), testnode.DiskPath(0))
		require.NoError(t, err)
		require.NotNil(t, c.Nodes[3].Replicas.Store(1))
	})
}

func TestUnstartedServersDoNotBlockNewDisks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
		grown, request := testnode.GrowConfig(t, c.Config, 4, 2)
		_, err := c.Nodes[0].Admin.AddServers(t.Context(), request)
		require.NoError(t, err)
		c.Config = grown
		c.Stop(3)
		for index := range 2 {
			require.NoError(t, c.FS(3).RemoveAll(testnode.DiskPath(index)))
		}
		c.Restart(3)
		time.Sleep(time.Minute) // It learns the layout with the added servers.
		_, err = c.Nodes[3].Disks.Replace(t.Context(), testnode.DiskPath(0))
		require.NoError(t, err)
	})
}
