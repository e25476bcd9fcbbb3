package compatibility_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/test/cluster"
)

var (
	version1Binary = flag.String("version1-binary", "", "test the upgrade from the binary of commit 586ee3e at `PATH`")
	version2Binary = flag.String("version2-binary", "", "test the upgrade from the binary of commit 0e13b4f at `PATH`")
	version3Binary = flag.String("version3-binary", "", "test the upgrade from the binary of commit 071869f at `PATH`")
)

func TestRollbackToTheVersion3Release(t *testing.T) {
	if *version3Binary == "" {
		t.Skip("set -version3-binary to run it")
	}
	testRollingUpgradeAndRollback(t, *version3Binary, format.Version3, format.Protocol5)
}

func TestRollbackToTheVersion2Release(t *testing.T) {
	if *version2Binary == "" {
		t.Skip("set -version2-binary to run it")
	}
	testRollingUpgradeAndRollback(t, *version2Binary, format.Version2, format.Protocol4)
}

// Unlike TestRollingUpgradeAndRollback, whose older binary shares this tree's decoders, this test
// detects a new encoding that is written before finalizing.
func TestRollbackToTheVersion1Release(t *testing.T) {
	if *version1Binary == "" {
		t.Skip("set -version1-binary to run it")
	}
	newer := cluster.FindBinary(t)
	c := cluster.New(t, cluster.Options{Binary: *version1Binary, ServerCount: serverCount, ExtraConfig: slowHealing})
	restartAll := func(binary string) {
		c.Stop(c.ListServers()...)
		c.Binary = binary
		startAllServers(c)
	}
	openBucket(t, c, indexedBucket).writeContents()

	restartAll(newer)
	key := createKey(t, c, "read-write")
	l := startLoad(t, c, key, "")
	openBucket(t, c, tailBucket).writeContents()
	l.verifyHistory()
	interruptRebuild(t, c)

	buckets := []string{indexedBucket, tailBucket, degradedBucket}
	editConfig(t, c, slowHealing, "")
	c.Binary = *version1Binary
	startAllServers(c)
	requireAccepted(t, c, key)
	verifyHealedDisks(t, c, buckets)
	l.readBack()
	for _, server := range c.ListServers() {
		assert.NotContains(t, readLog(t, c, server), "may have lost records")
	}
	openBucket(t, c, degradedBucket).modifyContents()

	restartAll(newer)
	runCommand(t, c, "upgrade", "finalize", "--yes")
	verifyHealedDisks(t, c, buckets[:2])
	openBucket(t, c, tailBucket).modifyContents()
	l.readBack()

	c.Stop(0)
	directory := filepath.Dir(c.DiskPath(0, 0))
	expected := describeFiles(t, directory)
	c.Binary = *version1Binary
	c.Start(0)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Contains(collector, readLog(t, c, 0), fmt.Sprint("unsupported disk format version=", format.Newest))
		assert.Contains(collector, readLog(t, c, 1), "which cannot negotiate")
	}, time.Minute, 100*time.Millisecond)
	c.Stop(0)
	require.Equal(t, expected, describeFiles(t, directory))
}

func readLog(t *testing.T, c *cluster.Cluster, server int) string {
	log, err := os.ReadFile(c.LogPath(server))
	assert.NoError(t, err)
	return string(log)
}
