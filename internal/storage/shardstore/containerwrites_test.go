package shardstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/device"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/shardstore"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

const containerShardSize = shardstore.MaxLoggedExtentSize + 1

// runWithFlash runs test with and without encryption. Its fixture writes a checkpoint only on request.
func runWithFlash(t *testing.T, test func(*testing.T, *testdisk.Fixture)) {
	disableCheckpoints := func(options *disk.Options) { options.CheckpointInterval = 24 * time.Hour }
	t.Run("plaintext", func(t *testing.T) { testdisk.Run(t, test, testdisk.UseFlash, disableCheckpoints) })
	t.Run("encrypted", func(t *testing.T) {
		testdisk.Run(t, test, testdisk.UseFlash, disableCheckpoints, testdisk.UseMasterKey)
	})
}

func putContainerShard(f *testdisk.Fixture, number byte) {
	require.NoError(f.T, f.PutExtent(disk.ExtentID{number}, nil, testbytes.Generate(int(number), containerShardSize), disk.Bulk))
}

// requireContainerShards checks that the disk has exactly the given shards of putContainerShard.
func requireContainerShards(f *testdisk.Fixture, numbers ...byte) {
	var expected []disk.ExtentID
	for _, number := range numbers {
		f.RequireExtent(disk.ExtentID{number}, testbytes.Generate(int(number), containerShardSize))
		expected = append(expected, disk.ExtentID{number})
	}
	require.ElementsMatch(f.T, expected, f.ListAllExtents())
}

// combineWithCurrentFlash returns the disk of older beside the flash directory after a power loss.
func combineWithCurrentFlash(f *testdisk.Fixture, older *vfs.MemFS) *vfs.MemFS {
	require.NoError(f.T, older.RemoveAll(testdisk.FlashRoot))
	_, err := vfs.Clone(f.CloneDurableFiles(), older, testdisk.FlashRoot, testdisk.FlashRoot, vfs.CloneSync)
	require.NoError(f.T, err)
	require.NoError(f.T, device.SyncDirectory(older, older.PathDir(testdisk.FlashRoot)))
	return older
}

func TestOpenDropsShardsThatARolledBackDiskLacks(t *testing.T) {
	for name, flashDirectory := range map[string]string{"flash is kept": testdisk.FlashRoot, "flash is removed": ""} {
		t.Run(name, func(t *testing.T) {
			runWithFlash(t, func(t *testing.T, f *testdisk.Fixture) {
				require.NoError(t, f.SetState("cursor", []byte("value")))
				putContainerShard(f, 1)
				require.NoError(t, f.Checkpoint())
				putContainerShard(f, 2)
				older := f.CloneDurableFiles()
				putContainerShard(f, 3)
				putContainerShard(f, 4)
				f.PutKeys(3, 1)
				f.Options.FlashDirectory = flashDirectory
				f.OpenImage(combineWithCurrentFlash(f, older))
				for range 2 {
					requireContainerShards(f, 1, 2)
					f.RequireKeys(3, 1)
					require.Nil(t, f.State("cursor"))
					f.OpenImage(f.CloneDurableFiles())
				}
				putContainerShard(f, 3)
				requireContainerShards(f, 1, 2, 3)
			})
		})
	}
}

// Neither the size of the container nor the shard with the last log entry reveals this rollback.
func TestOpenFindsRollbackInTheMiddleOfAShard(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *testdisk.Fixture) {
		var writers []*disk.ExtentWriter
		for number := range byte(2) {
			writer, err := f.CreateExtent(disk.NewShard{ID: disk.ExtentID{number + 1}}, containerShardSize, disk.Bulk)
			require.NoError(t, err)
			writers = append(writers, writer)
		}
		writeRange := func(index, start, end int) {
			_, err := writers[index].WriteAt(testbytes.Generate(index+1, containerShardSize)[start:end], int64(start))
			require.NoError(t, err)
		}
		writeRange(0, 0, 8192)
		writeRange(0, 16384, containerShardSize)
		writeRange(1, 0, containerShardSize)
		older := f.CloneDurableFiles()
		writeRange(0, 8192, 16384)
		for _, writer := range writers {
			require.NoError(t, writer.Commit())
		}
		f.OpenImage(combineWithCurrentFlash(f, older))
		requireContainerShards(f, 2)
	})
}

func TestRollbackIsFoundAfterCrashAtEveryCallOfOpen(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		older := f.CloneDurableFiles()
		putContainerShard(f, 1)
		original := combineWithCurrentFlash(f, older)
		fault := faultfs.NewIOError(hookfs.Sync)
		for isComplete := false; !isComplete; fault.SkipCount++ {
			require.NoError(t, f.Close())
			f.SetFilesystem(original.CrashClone(vfs.CrashCloneCfg{}))
			f.Faults.Inject(fault)
			if store, err := disk.Open(f.Options); err == nil {
				f.Store = store
				isComplete = true
			}
			f.OpenImage(f.CloneDurableFiles())
			requireContainerShards(f)
			require.Nil(t, f.State("cursor"), "SkipCount=%d", fault.SkipCount)
		}
	})
}

func TestOpenWithoutRollbackReadsOneShardAndLosesNothing(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		for number := range byte(4) {
			putContainerShard(f, number+1)
		}
		require.NoError(t, f.RemoveExtents(disk.ExtentID{4}))
		testdisk.WaitForMaintenance()
		image := f.CloneDurableFiles()
		require.NoError(t, f.Close())
		f.SetFilesystem(image)
		var readCount atomic.Int64
		f.Options.FS = hookfs.Wrap(f.Faults, func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Read && strings.HasSuffix(call.Path, shardstore.ContainerSuffix) {
				readCount.Add(1)
			}
			return call.Run()
		})
		f.Open()
		require.EqualValues(t, 1, readCount.Load())
		requireContainerShards(f, 1, 2, 3)
		require.NotNil(t, f.State("cursor"))
	})
}

func TestUnreadableContainerAtOpenDropsNoShard(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *testdisk.Fixture) {
		putContainerShard(f, 1)
		image := f.CloneDurableFiles()
		require.NoError(t, f.Close())
		f.SetFilesystem(image)
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: shardstore.ContainerSuffix, Err: syscall.EIO})
		f.Open()
		clearFault()
		requireContainerShards(f, 1)
	})
}
