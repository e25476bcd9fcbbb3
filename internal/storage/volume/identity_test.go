package volume_test

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testdisk"
)

func TestFormatAndIdentity(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		identity, err := volume.ReadIdentity(f.Memory, f.Options.Directory)
		require.NoError(t, err)
		require.Equal(t, disk.Identity{ClusterID: "test", Set: 2, Position: 3}, identity)
		require.Equal(t, identity, f.Identity())
		require.ErrorIs(t, disk.Format(f.Memory, f.Options.Directory, disk.Identity{}, format.Newest), os.ErrExist)
		_, err = disk.Open(f.Options)
		require.ErrorContains(t, err, "lock directory")

		empty := vfs.NewMem()
		_, err = disk.Open(disk.Options{FS: empty, Directory: "/"})
		require.ErrorIs(t, err, disk.ErrUnformatted)
		names, err := empty.List("/")
		require.NoError(t, err)
		require.Empty(t, names)

		testdisk.WriteTestFile(t, empty, "/notes.txt", nil)
		require.ErrorContains(t, disk.Format(empty, "/", identity, format.Newest), "notes.txt")
		require.NoError(t, empty.Rename("/notes.txt", "/lost+found"))
		require.NoError(t, disk.Format(empty, "/", identity, format.Newest))
	})
}

func TestUnreadableIdentityIsRewritten(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.BadSectors.Add(f.Volume.ResolvePath(volume.IdentityFile), 0)
		testdisk.WaitForMaintenance()
		require.NoError(t, f.Err())
		require.Empty(t, f.BadSectors.List())
	})
}

func TestRotatingDiskChecksIdentityWithoutReads(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		readCount := f.CountRotatingCalls(hookfs.Read, volume.IdentityFile)
		time.Sleep(volume.IdentityReadInterval / 2)
		require.Zero(t, readCount.Load())
		time.Sleep(volume.IdentityReadInterval)
		require.Positive(t, readCount.Load())

		require.NoError(t, f.Memory.Remove(f.Volume.ResolvePath(volume.IdentityFile)))
		time.Sleep(2 * disk.HealthCheckInterval)
		require.ErrorIs(t, f.Err(), disk.ErrOffline)
	})
}
