package compatibility_test

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/test/cluster"
)

// The tests with "Version4Release" in their names need the real previous release. Unlike
// buildOlderBinary, which shares this tree's decoders, it detects a new encoding that is written before finalizing.
var version4Binary = flag.String("version4-binary", "", "test the upgrade from the binary of commit 8726206 at `PATH`")

var version1Binary = flag.String("version1-binary", "", "test that the binary of commit 586ee3e at `PATH` refuses newer disks")

func findVersion4Binary(t *testing.T) string {
	if *version4Binary == "" {
		t.Skip("set -version4-binary to run it")
	}
	t.Parallel()
	return *version4Binary
}

func TestRollbackToTheVersion4Release(t *testing.T) {
	testRollingUpgradeAndRollback(t, findVersion4Binary(t))
}

func TestRollbackToTheVersion4ReleaseAfterACrashDuringARebuild(t *testing.T) {
	older := findVersion4Binary(t)
	c := cluster.New(t, cluster.Options{Binary: older, ServerCount: serverCount, ExtraConfig: slowHealing})
	openBucket(t, c, indexedBucket).writeContents()

	c.Stop(c.ListServers()...)
	c.Binary = cluster.FindBinary(t)
	startAllServers(c)
	key := createKey(t, c, "read-write")
	l := startLoad(t, c, key, "")
	openBucket(t, c, tailBucket).writeContents()
	l.verifyHistory()
	interruptRebuild(t, c)

	editConfig(t, c, slowHealing, "")
	c.Binary = older
	startAllServers(c)
	requireAccepted(t, c, key)
	verifyHealedDisks(t, c, allBuckets)
	l.readBack()
	for _, server := range c.ListServers() {
		assert.NotContains(t, readLog(t, c, server), "may have lost records")
	}
	openBucket(t, c, degradedBucket).modifyContents()

	c.Stop(c.ListServers()...)
	c.Binary = cluster.FindBinary(t)
	startAllServers(c)
	runCommand(t, c, "upgrade", "finalize", "--yes")
	verifyHealedDisks(t, c, allBuckets[:2])
	openBucket(t, c, tailBucket).modifyContents()
	l.readBack()
}

func TestVersion4ReleaseReplacesADirectoryForTheNewCommand(t *testing.T) {
	c := cluster.New(t, cluster.Options{Binary: findVersion4Binary(t)})
	c.Binary = cluster.FindBinary(t)
	c.WipeDisk(1, 0)
	runCommand(t, c, "disk", "replace", "--allow-directories", "server1", c.DiskPath(1, 0))
	c.WaitForState("healthy", time.Minute)
}

func TestOlderClusterRollsThroughTheVersion4Release(t *testing.T) {
	older := findVersion4Binary(t)
	c := extractCluster(t, firstReleaseArchive)
	c.Binary = older
	startAllServers(c)

	// Before finalizing, the new release neither joins the cluster nor raises it.
	c.Stop(3)
	c.Binary = cluster.FindBinary(t)
	requireRefusal(t, c, "stop these servers first: server0, server1, server2, server4", "upgrade", "migrate", "--yes")
	requireStartRefused(t, c, 3)
	c.Binary = older
	c.Start(3)
	c.WaitForState("healthy", time.Minute)
	require.Equal(t, []format.Versions{{Disk: format.Version1, Cluster: format.Version1}}, listDistinctVersions(t, c))

	runCommand(t, c, "upgrade", "finalize", "--yes")
	l := startLoad(t, c, createKey(t, c, "read-write"), "")
	c.Binary = cluster.FindBinary(t)
	l.restartServers(c.ListServers()...)
	runCommand(t, c, "upgrade", "finalize", "--yes")
	l.verifyHistory()
	verifyHealedDisks(t, c, allBuckets)
	verifyAndModifyContents(t, c, allBuckets)
}

func TestVersion4ReleaseOpensAMigratedCluster(t *testing.T) {
	older := findVersion4Binary(t)
	c := restoreCluster(t, firstReleaseArchive)
	startAllServers(c)
	c.Kill(c.ListServers()...)
	c.Binary = older
	startAllServers(c)
	verifyHealedDisks(t, c, allBuckets)
	verifyAndModifyContents(t, c, allBuckets)
}

func TestVersion1ReleaseRefusesMigratedAndFinalizedDisks(t *testing.T) {
	if *version1Binary == "" {
		t.Skip("set -version1-binary to run it")
	}
	t.Parallel()
	c := restoreCluster(t, firstReleaseArchive)
	startAllServers(c)
	requireRefusalOfVersion := func(server int, version format.Version) {
		peerLogSize := len(readLog(t, c, 0))
		c.Stop(server)
		expected := describeDisks(t, c, server)
		c.Binary = *version1Binary
		c.Start(server)
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			assert.Contains(collector, readLog(t, c, server), fmt.Sprint("unsupported disk format version=", version))
			assert.Contains(collector, readLog(t, c, 0)[peerLogSize:], "which cannot negotiate")
		}, time.Minute, 100*time.Millisecond)
		c.Stop(server)
		require.Equal(t, expected, describeDisks(t, c, server))
		c.Binary = cluster.FindBinary(t)
		c.Start(server)
		c.WaitForState("healthy", time.Minute)
	}
	requireRefusalOfVersion(3, format.OldestWritable)
	runCommand(t, c, "upgrade", "finalize", "--yes")
	requireRefusalOfVersion(4, format.Newest)
	verifyHealedDisks(t, c, allBuckets)
}

func readLog(t *testing.T, c *cluster.Cluster, server int) string {
	log, err := os.ReadFile(c.LogPath(server))
	assert.NoError(t, err)
	return string(log)
}
