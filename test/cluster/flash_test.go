package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestFlashIsAddedLostAndRemoved(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	runWorkload := func(prefix, phase string) {
		output, err := c.RunCommand("bench", "get-once", "--config", c.ConfigFile, "--keys=40", "--size=1KiB-2MiB", "--clients=4",
			"--warm-up=0s", "--timeout=30s", "--prefix", prefix, "--phase", phase, "--json")
		require.NoError(t, err)
		require.NotRegexp(t, `"failed": ?[1-9]`, string(output))
	}
	restartWith := func(configuration []byte) {
		c.Kill(c.ListServers()...)
		require.NoError(t, os.WriteFile(c.ConfigFile, configuration, 0o600))
		c.Start(c.ListServers()...)
		c.WaitUntilReady()
		c.WaitForState("healthy", time.Minute)
	}
	formatFlashPath := func(server int) string { return filepath.Join(c.Directory, fmt.Sprint("flash", server)) }

	runWorkload("before", "load")
	withoutFlash, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	for _, server := range c.ListServers() {
		require.NoError(t, os.Mkdir(formatFlashPath(server), 0o700))
	}
	restartWith(regexp.MustCompile(`disks: \['server(\d+)`).ReplaceAll(withoutFlash, []byte("flash: flash$1, $0")))
	runWorkload("after", "load")

	require.NoError(t, os.Rename(formatFlashPath(1), formatFlashPath(1)+".lost"))
	require.NoError(t, os.Mkdir(formatFlashPath(1), 0o700))
	c.WaitUntil(time.Minute, func() error {
		_, err := c.RunCommand("disk", "replace", "--config", c.ConfigFile, "server1", c.DiskPath(1, 0))
		return err
	})
	c.WaitForState("healthy", time.Minute)

	restartWith(withoutFlash)
	remaining, err := filepath.Glob(formatFlashPath(0) + "/*")
	require.NoError(t, err)
	require.Empty(t, remaining)
	// With one parity shard, this rebuild needs every shard of the disk that lost its flash.
	c.ReplaceDisk(0, 0)
	c.WaitForState("healthy", time.Minute)
	runWorkload("before", "run")
	runWorkload("after", "run")
}
