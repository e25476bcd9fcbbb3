package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/loopfs"
	"skerry/internal/testutil/testbytes"
)

const loopImageSize = 64 << 20

// newLoopFixture returns a Store with 100 keys on its own ext4 filesystem.
func newLoopFixture(t *testing.T) (*fixture, *loopfs.Filesystem) {
	t.Parallel()
	mountPoint := t.TempDir()
	filesystem := loopfs.New(t, mountPoint, loopImageSize)
	f := newFixture(t, func(options *Options) {
		*options = Options{FS: vfs.Default, Directory: mountPoint, CheckpointInterval: 100 * time.Millisecond}
	})
	f.putKeys(100, 1)
	return f, filesystem
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 20*time.Millisecond)
}

func TestExt4FullOfShards(t *testing.T) {
	f, _ := newLoopFixture(t)
	initialFreeBytes := f.Stats().FreeBytes
	shard, keyCount := testbytes.Generate(0, 100<<10), 100
	putShard := func() error {
		keyCount++
		_, err := f.Put(formatKey(keyCount), Record{Flags: Marked}, shard, nil)
		return err
	}
	err := putShard()
	for err == nil {
		err = putShard()
	}
	require.ErrorIs(t, err, ErrFull)
	for index := 101; index < keyCount; index += 2 {
		require.NoError(t, f.putTombstone(index, 1))
	}
	waitUntil(t, func() bool { return f.Stats().FreeBytes > initialFreeBytes*45/100 })
	require.NoError(t, putShard())
	f.requireKeys(100, 1)
}

func TestExt4FilledByAnotherProgram(t *testing.T) {
	f, _ := newLoopFixture(t)
	require.NoError(t, f.Close())
	require.ErrorIs(t, os.WriteFile(f.resolvePath("foreign"), make([]byte, loopImageSize), 0o600), syscall.ENOSPC)
	f.open()
	require.ErrorIs(t, f.putKey(100, 1), ErrFull)
	f.requireKeys(100, 1)
	require.NoError(t, f.putTombstone(0, 2))
	require.NoError(t, f.Close())
}

func TestExt4Unmounted(t *testing.T) {
	f, filesystem := newLoopFixture(t)
	filesystem.Unmount()
	waitUntil(t, func() bool { return errors.Is(f.putKey(100, 1), ErrOffline) })
	require.NoError(t, f.Close())
	require.Empty(t, f.listPaths(""))
	filesystem.Mount()
	f.open()
	f.requireKeys(100, 1)
}

func TestExt4Frozen(t *testing.T) {
	f, filesystem := newLoopFixture(t)
	f.options.IOTimeout = 5 * time.Second
	f.reopen()
	filesystem.Freeze()
	require.ErrorIs(t, f.putKey(100, 1), os.ErrDeadlineExceeded)
	require.ErrorIs(t, f.Close(), os.ErrDeadlineExceeded)
	filesystem.Unfreeze()
	<-f.released
	f.open()
	f.requireKeys(100, 1)
}
