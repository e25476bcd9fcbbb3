package admin_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

var (
	initialVersions   = format.Versions{Disk: format.OldestWritable, Cluster: format.OldestWritable}
	preparedVersions  = format.Versions{Disk: format.Newest, Cluster: format.OldestWritable}
	finalizedVersions = format.Versions{Disk: format.Newest, Cluster: format.Newest}
)

func runUpgradeTest(t *testing.T, test func(*testing.T, *testnode.Cluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		test(t, testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2, FormatVersion: format.OldestWritable}))
	})
}

func finalizeUpgrade(t *testing.T, c *testnode.Cluster) error {
	_, err := c.Nodes[0].Admin.FinalizeUpgrade(t.Context(), admin.FinalizeRequest{FormatVersion: format.Newest})
	return err
}

// requireVersions checks each server's gate, and what its disks would hold after a power loss.
func requireVersions(t *testing.T, c *testnode.Cluster, expected format.Versions) {
	t.Helper()
	c.WaitUntilHealthy()
	for index, node := range c.Nodes {
		require.Equal(t, expected.Cluster, node.Gate.Version(), "server=%d", index)
		durable := c.FS(index).CrashClone(vfs.CrashCloneCfg{})
		for _, path := range c.Config.Servers[index].Disks {
			actual, err := volume.ReadVersions(durable, path)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "server=%d, path=%s", index, path)
		}
	}
}

// unmountDisks restarts a server without the given disks. The result mounts them again.
func unmountDisks(t *testing.T, c *testnode.Cluster, index int, paths ...string) (mount func()) {
	c.Stop(index)
	for _, path := range paths {
		require.NoError(t, c.FS(index).Rename(path, path+"-unmounted"))
	}
	c.Restart(index)
	c.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Servers[index].State == health.ServerOnline })
	return func() {
		for _, path := range paths {
			require.NoError(t, c.FS(index).Rename(path+"-unmounted", path))
		}
	}
}

func TestFinalizeChangesNothingWhileAServerIsDown(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *testnode.Cluster) {
		c.Stop(3)
		require.ErrorContains(t, finalizeUpgrade(t, c), "finalizing needs all servers: server3")
		c.Restart(3)
		c.WaitUntilHealthy()
		c.ReplaceDisk(2, 0)
		requireVersions(t, c, initialVersions)
	})
}

func TestNoGateRisesBeforeEveryServerRefusesADowngrade(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *testnode.Cluster) {
		mount := unmountDisks(t, c, 3, c.Config.Servers[3].Disks...)
		require.ErrorContains(t, finalizeUpgrade(t, c), "no disk is in service")
		mount()
		for index := range c.Nodes {
			c.Crash(index)
		}
		for index := range c.Nodes {
			c.Restart(index)
		}
		requireVersions(t, c, preparedVersions)
		require.True(t, c.Nodes[1].Admin.GetUpgradeStatus(t.Context()).IsInterrupted)

		require.NoError(t, finalizeUpgrade(t, c))
		requireVersions(t, c, finalizedVersions)
	})
}

func TestDisksThatMissedFinalizingAreRaised(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *testnode.Cluster) {
		oldImage := c.FS(1).CrashClone(vfs.CrashCloneCfg{})
		mount := unmountDisks(t, c, 3, testnode.DiskPath(0))
		require.NoError(t, finalizeUpgrade(t, c))
		mount()
		requireVersions(t, c, finalizedVersions)

		c.ReplaceDisk(2, 1)
		requireVersions(t, c, finalizedVersions)

		// Only the handshake can tell a server whose disks are all rolled back, or all new.
		newDisks := vfs.NewCrashableMem()
		_, err := server.DescribeDisks(c.Config, 1).FormatDisks(newDisks)
		require.NoError(t, err)
		for _, fs := range []*vfs.MemFS{oldImage, newDisks} {
			c.Stop(1)
			c.SetFS(1, fs)
			c.Restart(1)
			requireVersions(t, c, finalizedVersions)
		}
	})
}

func TestFinalizeRaisesARemovedServer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.OldestWritable})
		members := c.AddServers(4, 1)
		require.NoError(t, c.RemoveServers(0, 1, 2, 3))
		c.WaitUntilSettled()
		time.Sleep(10 * time.Second)
		_, err := c.Nodes[members[0]].Admin.FinalizeUpgrade(t.Context(), admin.FinalizeRequest{FormatVersion: format.Newest})
		require.NoError(t, err)
		for index, node := range c.Nodes {
			require.Equal(t, format.Newest, node.Gate.Version(), "server=%d", index)
		}
	})
}

func TestReturnOfAServerThatCrashedWhileFinalizingClosesNoOtherConnection(t *testing.T) {
	for _, steps := range [][2]format.Versions{{initialVersions, preparedVersions}, {preparedVersions, finalizedVersions}} {
		runUpgradeTest(t, func(t *testing.T, c *testnode.Cluster) {
			listConnectCounts := func() (counts []uint64) {
				for _, node := range c.Nodes[1:] {
					for _, stats := range node.Transport.PeerStats() {
						if stats.Peer != 0 {
							counts = append(counts, stats.ConnectCount)
						}
					}
				}
				return counts
			}
			c.WaitUntilHealthy()
			expectedCounts := listConnectCounts()
			for _, node := range c.Nodes {
				require.NoError(t, node.Upgrade.RecordVersions(steps[0]))
			}
			require.NoError(t, c.Nodes[0].Upgrade.RecordVersions(steps[1]))
			c.Crash(0)
			c.Restart(0)
			time.Sleep(10 * time.Second)
			requireVersions(t, c, steps[1])

			require.NoError(t, finalizeUpgrade(t, c))
			time.Sleep(10 * time.Second)
			requireVersions(t, c, finalizedVersions)
			require.Equal(t, expectedCounts, listConnectCounts(), "steps=%v", steps)
		})
	}
}
