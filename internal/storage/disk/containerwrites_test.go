package disk

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
)

const containerShardSize = maxLoggedExtentSize + 1

// runWithFlash runs test with and without encryption. Its fixture writes a checkpoint only on request.
func runWithFlash(t *testing.T, test func(*testing.T, *fixture)) {
	disableCheckpoints := func(options *Options) { options.CheckpointInterval = 24 * time.Hour }
	t.Run("plaintext", func(t *testing.T) { runWithFixture(t, test, useFlash, disableCheckpoints) })
	t.Run("encrypted", func(t *testing.T) { runWithFixture(t, test, useFlash, disableCheckpoints, useMasterKey) })
}

func (f *fixture) putContainerShard(number byte) {
	require.NoError(f.t, f.PutExtent(ExtentID{number}, nil, testbytes.Generate(int(number), containerShardSize), Bulk))
}

// requireContainerShards checks that the disk has exactly the given shards of putContainerShard.
func (f *fixture) requireContainerShards(numbers ...byte) {
	var expected []ExtentID
	for _, number := range numbers {
		f.requireExtent(ExtentID{number}, testbytes.Generate(int(number), containerShardSize))
		expected = append(expected, ExtentID{number})
	}
	require.ElementsMatch(f.t, expected, f.listAllExtents())
}

// combineWithCurrentFlash returns the disk of older beside the flash directory after a power loss.
func (f *fixture) combineWithCurrentFlash(older *vfs.MemFS) *vfs.MemFS {
	require.NoError(f.t, older.RemoveAll(testFlashRoot))
	_, err := vfs.Clone(f.cloneDurableFiles(), older, testFlashRoot, testFlashRoot, vfs.CloneSync)
	require.NoError(f.t, err)
	require.NoError(f.t, device.SyncDirectory(older, older.PathDir(testFlashRoot)))
	return older
}

func TestOpenDropsShardsThatARolledBackDiskLacks(t *testing.T) {
	for name, flashDirectory := range map[string]string{"flash is kept": testFlashRoot, "flash is removed": ""} {
		t.Run(name, func(t *testing.T) {
			runWithFlash(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.SetState("cursor", []byte("value")))
				f.putContainerShard(1)
				require.NoError(t, f.Checkpoint())
				f.putContainerShard(2)
				older := f.cloneDurableFiles()
				f.putContainerShard(3)
				f.putContainerShard(4)
				f.putKeys(3, 1)
				f.options.FlashDirectory = flashDirectory
				f.openImage(f.combineWithCurrentFlash(older))
				for range 2 {
					f.requireContainerShards(1, 2)
					f.requireKeys(3, 1)
					require.Nil(t, f.State("cursor"))
					f.openImage(f.cloneDurableFiles())
				}
				f.putContainerShard(3)
				f.requireContainerShards(1, 2, 3)
			})
		})
	}
}

// Neither the size of the container nor the shard with the last log entry reveals this rollback.
func TestOpenFindsRollbackInTheMiddleOfAShard(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *fixture) {
		var writers []*ExtentWriter
		for number := range byte(2) {
			writer, err := f.CreateExtent(NewShard{ID: ExtentID{number + 1}}, containerShardSize, Bulk)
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
		older := f.cloneDurableFiles()
		writeRange(0, 8192, 16384)
		for _, writer := range writers {
			require.NoError(t, writer.Commit())
		}
		f.openImage(f.combineWithCurrentFlash(older))
		f.requireContainerShards(2)
	})
}

func TestRollbackIsFoundAfterCrashAtEveryCallOfOpen(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		older := f.cloneDurableFiles()
		f.putContainerShard(1)
		original := f.combineWithCurrentFlash(older)
		fault := faultfs.NewIOError(hookfs.Sync)
		for isComplete := false; !isComplete; fault.SkipCount++ {
			require.NoError(t, f.Close())
			f.setFilesystem(original.CrashClone(vfs.CrashCloneCfg{}))
			f.faults.Inject(fault)
			if store, err := Open(f.options); err == nil {
				f.Store = store
				isComplete = true
			}
			f.openImage(f.cloneDurableFiles())
			f.requireContainerShards()
			require.Nil(t, f.State("cursor"), "SkipCount=%d", fault.SkipCount)
		}
	})
}

func TestOpenWithoutRollbackReadsOneShardAndLosesNothing(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		for number := range byte(4) {
			f.putContainerShard(number + 1)
		}
		require.NoError(t, f.RemoveExtents(ExtentID{4}))
		waitForMaintenance()
		image := f.cloneDurableFiles()
		require.NoError(t, f.Close())
		f.setFilesystem(image)
		var readCount atomic.Int64
		f.options.FS = hookfs.Wrap(f.faults, func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Read && strings.HasSuffix(call.Path, containerSuffix) {
				readCount.Add(1)
			}
			return call.Run()
		})
		f.open()
		require.EqualValues(t, 1, readCount.Load())
		f.requireContainerShards(1, 2, 3)
		require.NotNil(t, f.State("cursor"))
	})
}

func TestUnreadableContainerAtOpenDropsNoShard(t *testing.T) {
	runWithFlash(t, func(t *testing.T, f *fixture) {
		f.putContainerShard(1)
		image := f.cloneDurableFiles()
		require.NoError(t, f.Close())
		f.setFilesystem(image)
		clearFault := f.faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: containerSuffix, Err: syscall.EIO})
		f.open()
		clearFault()
		f.requireContainerShards(1)
	})
}
