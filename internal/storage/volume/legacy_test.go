package volume_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

var migratedVersions = format.Versions{Disk: format.OldestWritable, Cluster: format.OldestWritable}

// createVersion3Disk returns a closed, encrypted disk with 10 keys.
func createVersion3Disk(t *testing.T) *testdisk.Fixture {
	f := testdisk.NewWithFormat(t, format.Version3, testdisk.UseMasterKey)
	f.PutKeys(10, 1)
	require.NoError(t, f.Close())
	require.NoError(t, volume.LowerDiskVersion(f.Memory, f.Options.Directory, format.Version3))
	return f
}

// refuseNewIdentityFiles models a filesystem that is exhausted until a recovery has deleted temporary files.
func refuseNewIdentityFiles(fs *faultfs.FS) {
	fault := faultfs.NewOutOfSpace()
	fault.Operations, fault.PathContains = hookfs.Write, "/log/identity-"
	fs.Inject(fault)
}

func readVersions(t *testing.T, fs vfs.FS, directory string) format.Versions {
	versions, err := volume.ReadVersions(fs, directory)
	require.NoError(t, err)
	return versions
}

func TestMigrationResumesAfterAPowerLossAtAnyCall(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		virtualtime.Test(t, func(t *testing.T) {
			f := createVersion3Disk(t)
			directory := f.Options.Directory
			initial := readVersions(t, f.Memory, directory)
			if isFull {
				refuseNewIdentityFiles(f.Faults)
			}
			var images []*vfs.MemFS
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))}
			observed := hookfs.Wrap(f.Faults, func(call hookfs.Call) (int, error) {
				images = append(images, f.Memory.CrashClone(crash), f.Memory.CrashClone(crash))
				for _, sector := range f.Faults.ListUnsyncedSectors() {
					image := f.Memory.CrashClone(crash)
					_, err := faultfs.DestroySector(image, sector)
					require.NoError(t, err)
					images = append(images, image)
				}
				return call.Run()
			})
			require.NoError(t, volume.RaiseClosedDisk(observed, directory, migratedVersions))
			require.Equal(t, migratedVersions, readVersions(t, f.CloneDurableFiles(), directory))

			require.Greater(t, len(images), 20)
			for _, image := range images {
				require.Contains(t, []format.Versions{initial, migratedVersions}, readVersions(t, image, directory))
				require.NoError(t, volume.RaiseClosedDisk(image, directory, migratedVersions))
				f.OpenImage(image)
				require.Equal(t, migratedVersions, f.Volume.Versions())
				f.RequireKeys(10, 1)
			}
			require.ErrorContains(t, volume.RaiseClosedDisk(f.Memory, directory, migratedVersions), "lock directory", "the disk is open")
		})
	}
}

func TestOlderDiskIsRaisedBeforeItsFirstWrite(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		virtualtime.Test(t, func(t *testing.T) {
			f := createVersion3Disk(t)
			if isFull {
				refuseNewIdentityFiles(f.Faults)
			}
			var writeCount atomic.Int64
			f.Options.FS = hookfs.Wrap(f.Faults, func(call hookfs.Call) (int, error) {
				if call.Operation == hookfs.Write && !strings.Contains(call.Path, volume.IdentityFile) && writeCount.Add(1) == 1 {
					versions, err := volume.ReadVersions(f.CloneDurableFiles(), f.Options.Directory)
					assert.NoError(t, err)
					assert.Equal(t, format.OldestWritable, versions.Disk, "path=%q", call.Path)
				}
				return call.Run()
			})
			f.Open()
			f.RequireKeys(10, 1)
			f.PutKeys(1, 2)
			require.Positive(t, writeCount.Load())
		})
	}
}

func TestMigrationOfAFullDiskWithOneIntactCopyReleasesItsBallast(t *testing.T) {
	memory := vfs.NewMem()
	fs := faultfs.NewLimited(memory, "/disk", 200<<20)
	require.NoError(t, disk.Format(fs, "/disk", disk.Identity{ClusterID: "test"}, format.Version3))
	require.NoError(t, faultfs.FlipByte(memory, "/disk/identity", 0))
	fs.SetFreeBytes(2 << 20)
	ballast, err := fs.Create("/disk/log/ballast", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = ballast.WriteAt(make([]byte, 2<<20), 0)
	require.NoError(t, errors.Join(err, ballast.Close()))

	require.NoError(t, volume.RaiseClosedDisk(fs, "/disk", migratedVersions))
	require.Equal(t, migratedVersions, readVersions(t, fs, "/disk"))
	_, err = fs.Stat("/disk/log/ballast")
	require.ErrorIs(t, err, os.ErrNotExist)
}
