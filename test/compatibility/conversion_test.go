package compatibility_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// listShardFiles returns the files that hold one shard each, as format version 1 writes them.
func listShardFiles(t *testing.T, c *cluster.Cluster) (paths []string) {
	for _, server := range c.ListServers() {
		matches, err := filepath.Glob(filepath.Join(filepath.Dir(c.DiskPath(server, 0)), "*", "extents", "?", "*-*-*"))
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	return paths
}

// Package migrate tests a crash before each call of a conversion. This test covers the files of the
// released binary, with real processes.
func TestReleasedShardFilesConvertAcrossCrashes(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, firstReleaseArchive)
	require.NotEmpty(t, listShardFiles(t, c))
	c.Start(c.ListServers()...)
	c.WaitUntilReady()
	for range 2 {
		c.Kill(c.ListServers()...)
		c.Start(c.ListServers()...)
		c.WaitUntilReady()
	}
	openBucket(t, c, indexedBucket).verifyContents()
	c.WaitUntil(time.Minute, func() error {
		if remaining := listShardFiles(t, c); len(remaining) > 0 {
			return fmt.Errorf("paths=%q are not converted", remaining)
		}
		return nil
	})
	c.WaitForState("healthy", time.Minute)
	verifyHealedDisks(t, c, allBuckets)
}
