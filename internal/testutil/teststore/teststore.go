// Package teststore opens a single disk for a test.
package teststore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
)

// Open formats a disk in fs, and returns its store, which is closed when the test ends.
func Open(t testing.TB, fs vfs.FS, version format.Version) *disk.Store {
	t.Helper()
	require.NoError(t, disk.Format(fs, "/disk", disk.Identity{ClusterID: "test"}, version))
	store, err := disk.Open(disk.Options{FS: fs, Directory: "/disk"})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	return store
}
