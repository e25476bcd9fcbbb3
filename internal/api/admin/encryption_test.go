package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const flashRoot = "/flash"

// runConversionTest starts test with an encryption key that no disk uses yet.
func runConversionTest(t *testing.T, hasFlash bool, test func(*testing.T, *testnode.Cluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version1, Configure: func(options *server.NodeOptions) {
			if hasFlash {
				require.NoError(t, options.Store.FS.MkdirAll(flashRoot, 0o700))
				options.Config.Servers[options.Self].FlashDirectory = flashRoot
			}
		}})
		converting := *c.Config
		converting.EncryptionKey = make([]byte, 32)
		c.Config = &converting
		restartServers(c, 0, 1, 2, 3)
		c.WaitUntilHealthy()
		test(t, c)
	})
}

func restartServers(c *testnode.Cluster, indexes ...int) {
	for _, index := range indexes {
		c.Restart(index)
	}
	time.Sleep(5 * time.Second)
}

func convertDisks(c *testnode.Cluster, indexes ...int) {
	for _, index := range indexes {
		c.ReplaceDisk(index, 0)
		c.WaitUntilHealthy()
	}
}

func addRequireEncryption(c *testnode.Cluster) {
	required := *c.Config
	required.RequireEncryption = true
	c.Config = &required
}

func requireEncryptionResult(t *testing.T, c *testnode.Cluster, expected bool) {
	t.Helper()
	isEncrypted, err := c.Nodes[0].Admin.CheckEncryption(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, isEncrypted)
	require.Equal(t, expected, c.Nodes[0].Admin.IsEncrypted())
}

func TestEncryptionIsReportedOnlyOnceNoServerCanStorePlaintext(t *testing.T) {
	runConversionTest(t, false, func(t *testing.T, c *testnode.Cluster) {
		convertDisks(c, 0, 1, 2)
		addRequireEncryption(c)
		restartServers(c, 0, 1, 2)
		requireEncryptionResult(t, c, false)

		c.Stop(3)
		restartServers(c, 0)
		_, err := c.Nodes[0].Admin.CheckEncryption(t.Context())
		require.ErrorContains(t, err, "server3")
		require.False(t, c.Nodes[0].Admin.IsEncrypted())

		restartServers(c, 3)
		requireEncryptionResult(t, c, false)
		convertDisks(c, 3)
		time.Sleep(5 * time.Second)
		requireEncryptionResult(t, c, true)

		for index := range c.Nodes {
			c.Stop(index)
		}
		restartServers(c, 0, 1, 2)
		requireEncryptionResult(t, c, true)
	})
}

func TestPlaintextOnFlashKeepsAConversionUnfinished(t *testing.T) {
	runConversionTest(t, true, func(t *testing.T, c *testnode.Cluster) {
		var previousDirectories []string
		for _, node := range c.Nodes {
			previousDirectories = append(previousDirectories, node.Replicas.Store(0).Volume.GetFlashDirectory())
		}
		convertDisks(c, 0, 1, 2, 3, 3) // The second replacement leaves an encrypted directory.
		addRequireEncryption(c)
		restartServers(c, 0, 1, 2, 3)
		requireEncryptionResult(t, c, false)
		require.Equal(t, len(c.Nodes), c.GetStatus().CountProblems()[health.ProblemUnfinishedChange])

		for index, directory := range previousDirectories {
			require.NoError(t, c.FS(index).RemoveAll(directory))
		}
		restartServers(c, 0, 1, 2, 3)
		requireEncryptionResult(t, c, true)
		require.Zero(t, c.GetStatus().CountProblems()[health.ProblemUnfinishedChange])
	})
}

func TestOfflineDiskDoesNotHideThePlaintextOnItsFlash(t *testing.T) {
	runConversionTest(t, true, func(t *testing.T, c *testnode.Cluster) {
		for index := range 3 {
			directory := c.Nodes[index].Replicas.Store(0).Volume.GetFlashDirectory()
			convertDisks(c, index)
			require.NoError(t, c.FS(index).RemoveAll(directory))
		}
		convertDisks(c, 3)
		addRequireEncryption(c)
		restartServers(c, 3, 0, 1, 2)
		requireEncryptionResult(t, c, false)

		require.NoError(t, c.FS(3).RemoveAll(c.Config.Servers[3].Disks[0]))
		time.Sleep(10 * time.Second)
		require.Nil(t, c.Nodes[3].Replicas.Store(0))
		_, err := c.Nodes[0].Admin.CheckEncryption(t.Context())
		require.ErrorContains(t, err, "server3")
		require.False(t, c.Nodes[0].Admin.IsEncrypted())
	})
}

func TestEncryptionIsConfirmedAfterAMigrationAndThroughoutAnUpgrade(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version3})
		requireEncryptionResult(t, c, true)
		time.Sleep(5 * time.Second)
		require.NotNil(t, c.Nodes[0].Replicas.Store(0).State("encryption-confirmed"))
		require.NoError(t, finalizeUpgrade(t, c))
		for index, node := range c.Nodes {
			require.True(t, node.Admin.IsEncrypted(), "server=%d", index)
		}
	})
}
