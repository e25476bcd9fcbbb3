// Package ext4 tests a disk.Store on real filesystems. These tests have timeouts in real time, so they
// cannot be in package disk, whose tests run with a low priority.
package ext4

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

func TestExt4FullOfShards(t *testing.T) {
	f, _ := testdisk.NewOnExt4(t)
	initialFreeBytes := f.Stats().FreeBytes
	shard, keyCount := testbytes.Generate(0, 100<<10), 100
	putShard := func() error {
		keyCount++
		_, err := f.Put(testdisk.FormatKey(keyCount), revisioned.Record{Flags: revisioned.Marked}, shard, nil)
		return err
	}
	err := putShard()
	for err == nil {
		err = putShard()
	}
	require.ErrorIs(t, err, disk.ErrFull)
	for index := 101; index < keyCount; index += 2 {
		require.NoError(t, f.PutTombstone(index, 1))
	}
	testdisk.WaitUntil(t, func() bool { return f.Stats().FreeBytes > initialFreeBytes*45/100 })
	require.NoError(t, putShard())
	f.RequireKeys(100, 1)
}

func TestExt4FilledByAnotherProgram(t *testing.T) {
	f, _ := testdisk.NewOnExt4(t)
	require.NoError(t, f.Close())
	require.ErrorIs(t, os.WriteFile(f.Volume.ResolvePath("foreign"), make([]byte, testdisk.LoopImageSize), 0o600), syscall.ENOSPC)
	f.Open()
	require.ErrorIs(t, f.PutKey(100, 1), disk.ErrFull)
	f.RequireKeys(100, 1)
	require.NoError(t, f.PutTombstone(0, 2))
	require.NoError(t, f.Close())
}

func TestExt4Unmounted(t *testing.T) {
	f, filesystem := testdisk.NewOnExt4(t)
	filesystem.Unmount()
	testdisk.WaitUntil(t, func() bool { return errors.Is(f.PutKey(100, 1), disk.ErrOffline) })
	require.NoError(t, f.Close())
	require.Empty(t, f.ListPaths(""))
	filesystem.Mount()
	f.Open()
	f.RequireKeys(100, 1)
}

func TestExt4Frozen(t *testing.T) {
	f, filesystem := testdisk.NewOnExt4(t)
	f.Options.IOTimeout = 5 * time.Second
	f.Reopen()
	filesystem.Freeze()
	require.ErrorIs(t, f.PutKey(100, 1), os.ErrDeadlineExceeded)
	require.ErrorIs(t, f.Close(), os.ErrDeadlineExceeded)
	filesystem.Unfreeze()
	<-f.Released()
	f.Open()
	f.RequireKeys(100, 1)
}

func TestExt4WithoutInodesIsFullAndAcceptsDeletions(t *testing.T) {
	f, _ := testdisk.NewOnExt4(t)
	directory := f.Volume.ResolvePath("foreign")
	require.NoError(t, os.Mkdir(directory, 0o700))
	var stats syscall.Statfs_t
	require.NoError(t, syscall.Statfs(directory, &stats))
	const remainingCount = 100
	for index := range stats.Ffree - remainingCount {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), nil, 0o600))
	}
	testdisk.WaitUntil(t, func() bool { return errors.Is(f.PutKey(100, 1), disk.ErrFull) })
	f.RequireKeys(100, 1)
	require.NoError(t, f.PutTombstone(0, 2))
	require.NoError(t, f.Checkpoint())
	require.NoError(t, os.RemoveAll(directory))
	testdisk.WaitUntil(t, func() bool { return f.PutKey(100, 1) == nil })
}

func TestExt4FilledByAnotherProgramStartsInSubdirectory(t *testing.T) {
	root, _ := testdisk.NewOnExt4(t)
	require.NoError(t, root.Close())
	// A measurement during a fill would release the ballast, which the same fill would then take.
	var fillMutex sync.Mutex
	fs := faultfs.WithDiskUsage(root.Options.FS, func() vfs.DiskUsage {
		fillMutex.Lock()
		defer fillMutex.Unlock()
		usage, err := root.Options.FS.GetDiskUsage(root.Options.Directory)
		assert.NoError(t, err)
		return usage
	})
	f := testdisk.New(t, func(options *disk.Options) {
		*options = disk.Options{FS: fs, Directory: root.Volume.ResolvePath("subdirectory")}
	})
	f.PutKeys(10, 1)
	fillFilesystem := func(name string) {
		fillMutex.Lock()
		defer fillMutex.Unlock()
		require.ErrorIs(t, os.WriteFile(root.Volume.ResolvePath(name), make([]byte, testdisk.LoopImageSize), 0o600), syscall.ENOSPC)
	}
	fillFilesystem("first")
	testdisk.WaitUntil(t, func() bool { return f.Stats().FreeBytes == 0 && f.PutTombstone(9, 2) == nil })
	require.NoError(t, f.Checkpoint())
	require.NoError(t, f.Close())
	fillFilesystem("second")
	f.Open()
	f.RequireKeys(9, 1)
	require.NoError(t, f.PutTombstone(0, 2))
	require.NoError(t, f.Close())
}

// The other program also takes the ballast that the running store releases.
func TestExt4ThatAnotherProgramKeepsFullStartsInSubdirectory(t *testing.T) {
	root, _ := testdisk.NewOnExt4(t)
	require.NoError(t, root.Close())
	f := testdisk.New(t, func(options *disk.Options) {
		*options = disk.Options{FS: root.Options.FS, Directory: root.Volume.ResolvePath("subdirectory")}
	})
	f.PutKeys(10, 1)
	require.NoError(t, f.Checkpoint())
	measureBallast := func() int64 {
		var stat syscall.Stat_t
		require.NoError(t, syscall.Stat(f.Volume.ResolvePath("log/ballast"), &stat))
		return stat.Blocks
	}
	fillFilesystem := func(name string) {
		require.ErrorIs(t, os.WriteFile(root.Volume.ResolvePath(name), make([]byte, testdisk.LoopImageSize), 0o600), syscall.ENOSPC)
	}
	initialBlockCount := measureBallast()
	fillFilesystem("first")
	testdisk.WaitUntil(t, func() bool { return measureBallast() < initialBlockCount })
	fillFilesystem("second")
	f.RequireKeys(10, 1)
	require.NoError(t, f.Close())
	fillFilesystem("third")
	f.Open()
	f.RequireKeys(10, 1)
	require.NoError(t, f.PutTombstone(0, 2))
	require.NoError(t, f.Checkpoint())
	require.NoError(t, f.Close())
}
