package blockingfs

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestWritesBesideGarbageCollections(t *testing.T) {
	const blockSize, blockCount = 4096, 64
	path := filepath.Join(t.TempDir(), "file")
	created, err := Wrap(vfs.Default).Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	wrapped, isWrapped := created.(*file)
	require.True(t, isWrapped)

	var expected []byte
	var group errgroup.Group
	for index := range blockCount {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, blockSize)...)
		group.Go(func() error {
			defer runtime.GC()
			wrapped.hasSlowWrites.Store(index%2 == 0)
			wrapped.hasSlowSyncs.Store(index%3 == 0)
			if _, err := wrapped.WriteAt(bytes.Repeat([]byte{byte(index)}, blockSize), int64(index*blockSize)); err != nil {
				return err
			}
			return wrapped.SyncData()
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, wrapped.Close())
	require.Error(t, wrapped.SyncData())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestErrorsKeepTheirCode(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	pipe := &file{descriptor: writer, path: "pipe"}
	for _, isSlow := range []bool{false, true} {
		pipe.hasSlowWrites.Store(isSlow)
		pipe.hasSlowSyncs.Store(isSlow)
		size, err := pipe.WriteAt([]byte{1}, 0)
		require.ErrorIs(t, err, syscall.ESPIPE)
		require.Zero(t, size)
		require.ErrorIs(t, pipe.SyncData(), syscall.EINVAL)
	}
}
