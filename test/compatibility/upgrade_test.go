package compatibility_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format"
	"skerry/test/cluster"
)

// buildOlderBinary builds this tree with support for only the protocol and the format version of the previous release.
func buildOlderBinary(t *testing.T) string {
	sources := map[string]string{}
	newestConstant := regexp.MustCompile(`(?m)^\tNewest(\w*) += .*$`)
	for name, value := range map[string]string{"version.go": "OldestWritable", "protocol.go": "OldestProtocol"} {
		path, err := filepath.Abs(filepath.Join("..", "..", "internal", "format", name))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Regexp(t, newestConstant, string(source))
		sources[path] = newestConstant.ReplaceAllString(string(source), "Newest$1 = "+value)
	}
	return cluster.BuildWithOverlay(t, sources)
}

func TestRollingUpgradeAndRollback(t *testing.T) {
	t.Parallel()
	testRollingUpgradeAndRollback(t, buildOlderBinary(t))
}

func testRollingUpgradeAndRollback(t *testing.T, older string) {
	newer := cluster.FindBinary(t)
	c := cluster.New(t, cluster.Options{Binary: older, DisksPerServer: 2})
	l := startLoad(t, c, createKey(t, c, "read-write"), "")
	buckets := &bucketChanger{t: t, cluster: c}
	buckets.changeThroughEachServer()

	c.Binary = newer
	l.restartServers(0, 2)
	buckets.changeThroughEachServer()
	requireProtocols(t, c, map[string]format.Protocol{"server1": format.OldestProtocol, "server2": format.NewestProtocol})
	// An error keeps its code in both protocol versions.
	requireRefusal(t, c, "invalid request: "+c.DiskPath(1, 0)+" holds a formatted disk", "disk", "replace", "server1", c.DiskPath(1, 0))
	requireRefusal(t, c, fmt.Sprintf("only up to %d: server1, server3", format.OldestWritable), "upgrade", "finalize", "--yes")
	// Each release rebuilds a disk from peers of both.
	c.ReplaceDisk(0, 0)
	c.ReplaceDisk(1, 1)
	runCommand(t, c, "status", "--wait-healthy", "50s")
	l.restartServers(1, 3)
	buckets.changeThroughEachServer()
	requireRefusal(t, c, "not confirmed", "upgrade", "finalize")
	// The older release must be able to read what the newer one creates before finalizing.
	key := createKey(t, c, "read-only")
	c.ReplaceDisk(3, 1)
	runCommand(t, c, "status", "--wait-healthy", "50s")
	runCommand(t, c, "heal", "sweep") // Each disk stores its queue of sweeps.

	c.Binary = older
	l.restartServers(c.ListServers()...)
	requireAccepted(t, c, key)
	buckets.changeThroughEachServer()

	c.Binary = newer
	l.restartServers(c.ListServers()...)
	for range 2 {
		output := runCommand(t, c, "upgrade", "finalize", "--yes")
		require.Contains(t, output, fmt.Sprintf("finalized at format version %d", format.Newest))
		l.waitForRequests()
	}
	buckets.changeThroughEachServer()
	l.restartServer(1, func() {
		directory := filepath.Dir(c.DiskPath(1, 0))
		expected := describeFiles(t, directory)
		c.Binary = older
		requireRefusal(t, c, "an upgrade was finalized, so this server needs the newer release", "server", "--name", "server1")
		c.Binary = newer
		require.Equal(t, expected, describeFiles(t, directory))
	})
	l.verifyHistory()
}

// requireProtocols checks the versions that server0 has negotiated with its peers.
func requireProtocols(t *testing.T, c *cluster.Cluster, expected map[string]format.Protocol) {
	t.Helper()
	var report admin.PeerReport
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, c, "peers", "--json")), &report))
	actual := map[string]format.Protocol{}
	for _, link := range report.Links {
		if link.Server == "server0" {
			actual[link.Peer] = link.Protocol
		}
	}
	require.Subset(t, actual, expected)
}

// describeFiles returns the modification time and content hash of everything under directory.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		var content []byte
		if !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		descriptions[path] = fmt.Sprintf("%v %x", info.ModTime(), sha256.Sum256(content))
		return err
	}))
	return descriptions
}
