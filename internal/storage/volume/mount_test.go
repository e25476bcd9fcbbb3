package volume_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/media"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

// exchangeWithClone atomically replaces directory by a copy with the same times, as a mount of its clone does.
func exchangeWithClone(t *testing.T, directory string) {
	clone := filepath.Join(t.TempDir(), "clone")
	require.NoError(t, os.CopyFS(clone, os.DirFS(directory)))
	if info, err := os.Stat(filepath.Join(directory, volume.IdentityFile)); err == nil {
		require.NoError(t, os.Chtimes(filepath.Join(clone, volume.IdentityFile), info.ModTime(), info.ModTime()))
	}
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, clone, unix.RENAME_EXCHANGE))
}

func TestStoreDoesNotUseCloneAtItsPath(t *testing.T) {
	for name, access := range map[string]func(*testdisk.Fixture) error{
		"commit": func(f *testdisk.Fixture) error { return f.PutKey(0, 2) },
		"file deletion": func(f *testdisk.Fixture) error {
			return f.Volume.Device.RemoveFile(f.Volume.ResolvePath(volume.CatalogFile))
		},
		"health check": func(f *testdisk.Fixture) error {
			time.Sleep(disk.HealthCheckInterval)
			return f.Err()
		},
	} {
		for _, device := range []string{"disk", "flash"} {
			t.Run(name+"/"+device, func(t *testing.T) {
				directories := map[string]string{"disk": t.TempDir(), "flash": t.TempDir()}
				testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
					f.PutKeys(1, 1)
					time.Sleep(disk.HealthCheckInterval * 7 / 2)
					exchangeWithClone(t, directories[device])
					require.ErrorIs(t, access(f), disk.ErrOffline)
					require.FileExists(t, f.Volume.ResolvePath(volume.CatalogFile))
				}, testdisk.UseHardDisk, func(options *disk.Options) {
					options.FS = vfs.Default
					options.Directory = directories["disk"]
					options.FlashDirectory = directories["flash"]
				})
			})
		}
	}
}

func TestEmptiedDiskWithFlashAcknowledgesNoWrite(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		require.NoError(t, f.Memory.RemoveAll(f.Options.Directory))
		time.Sleep(20 * time.Millisecond)
		require.ErrorIs(t, f.PutKey(0, 2), disk.ErrUnformatted)
	}, testdisk.UseFlash)
}

// A filesystem whose drive was removed still answers stat, but opens no file.
func TestIdleStoreNoticesRemovedDrive(t *testing.T) {
	for _, removedPath := range []string{"/mnt/disk", testdisk.FlashRoot} {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			testdisk.WaitForMaintenance()
			f.Faults.Inject(faultfs.Fault{PathContains: removedPath, OpensDescriptor: true, Err: syscall.EIO})
			time.Sleep(2 * disk.HealthCheckInterval)
			require.ErrorIs(t, f.Err(), disk.ErrOffline, "removedPath=%s", removedPath)
		}, testdisk.UseFlash, testdisk.UseHardDisk)
	}
}

// cachedFS models a drive that is gone below a mounted filesystem: only what the page cache answers succeeds.
type cachedFS struct {
	vfs.FS
	removed vfs.FS
}

func (fs cachedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(options, pagecache.Direct) {
		return fs.removed.Open(path, options...)
	}
	return fs.FS.Open(path, options...)
}

func TestIdleStoreNoticesRemovedDriveBelowMountedFilesystem(t *testing.T) {
	for _, medium := range []media.Type{media.SSD, media.HDD} {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			removed := faultfs.New(f.Faults)
			f.Options.FS = cachedFS{FS: f.Faults, removed: removed}
			f.Options.Media = medium
			f.Reopen()
			testdisk.WaitForMaintenance()
			removed.Inject(faultfs.NewIOError(hookfs.Read))
			f.Faults.Inject(faultfs.NewIOError(hookfs.Sync))
			time.Sleep(15 * time.Second)
			require.ErrorIs(t, f.Err(), disk.ErrOffline, "medium=%v", medium)
		})
	}
}
