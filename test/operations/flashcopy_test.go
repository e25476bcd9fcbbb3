package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestDiskCopyIncludesTheFilesOnFlash(t *testing.T) {
	c := cluster.Initialize(t, cluster.Options{})
	(&fixture{Cluster: c, t: t}).editConfig("disks: ['server3/disk", "flash: old-flash, disks: ['server3/disk")
	for _, name := range []string{"old-flash", "new-flash"} {
		require.NoError(t, os.Mkdir(filepath.Join(c.Directory, name), 0o700))
	}
	c.Start(c.ListServers()...)
	c.WaitUntilReady()
	c.WaitForState("healthy", stateTimeout)
	f := newFixture(t, c)
	require.NoError(t, putObject(t.Context(), f.sdk, "sample.bam", 20<<20))
	f.WaitForState("healthy", stateTimeout)
	requireIndexOn := func(flashName string) {
		tables, err := filepath.Glob(filepath.Join(f.Directory, flashName, "*/index/*.sst"))
		require.NoError(t, err)
		require.NotEmpty(t, tables, flashName)
	}

	f.editConfig("old-flash, disks: ['server3/disk", "new-flash, disks: ['successor/disk")
	f.requireCommand("disk", "copy", "--name", "server3")
	require.Equal(t, 1, f.WaitForExit(replacedServer))
	requireIndexOn("old-flash")
	require.NoError(t, os.RemoveAll(filepath.Join(f.Directory, "old-flash")))
	f.Start(replacedServer)
	f.WaitForState("healthy", stateTimeout)

	requireIndexOn("new-flash")
	f.requireAllShards()
	log, err := os.ReadFile(f.LogPath(replacedServer))
	require.NoError(t, err)
	assert.NotContains(t, string(log), "may have lost records")
	assert.NotContains(t, string(log), "rebuilding the index")
}
