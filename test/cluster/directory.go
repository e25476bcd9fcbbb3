package cluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	tmpfsDirectory = "/dev/shm"
	// minTmpfsFreeBytes exceeds the size of all clusters that run at one time.
	minTmpfsFreeBytes = 8 << 30
)

// createDataDirectory returns a directory that is removed when t ends.
//
// The servers of concurrent tests stand for more than 100 disks. On one shared device their fsyncs
// can outlast the timeouts of requests, so the directory is in tmpfs unless that is small or $TMPDIR is set.
// That hides no lost write: a killed process keeps its unsynced writes on every filesystem.
func createDataDirectory(t testing.TB) string {
	t.Helper()
	if os.Getenv("TMPDIR") != "" || !hasFreeSpace(tmpfsDirectory, minTmpfsFreeBytes) {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp(tmpfsDirectory, "skerry-test-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func hasFreeSpace(directory string, byteCount uint64) bool {
	var filesystem unix.Statfs_t
	err := unix.Statfs(directory, &filesystem)
	return err == nil && filesystem.Bavail*uint64(filesystem.Bsize) >= byteCount
}
