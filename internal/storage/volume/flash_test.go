package volume_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func countFilesWithSuffix(f *testdisk.Fixture, directory, suffix string) (count int) {
	paths, _ := testdisk.ListFiles(f.T, f.Memory, directory)
	for _, path := range paths {
		if strings.HasSuffix(path, suffix) {
			count++
		}
	}
	return count
}

func TestFlashHoldsEncryptedIndexAndActiveSegment(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(200, 1)
		testdisk.WaitForMaintenance()
		f.RequireKeys(200, 1)
		require.Equal(t, 1, countFilesWithSuffix(f, f.Volume.GetFlashDirectory()+"/log", ".log"))
		require.Greater(t, countFilesWithSuffix(f, f.Options.Directory, ".log"), 4)
		require.Positive(t, countFilesWithSuffix(f, testdisk.FlashRoot, ".sst"))
		require.Zero(t, countFilesWithSuffix(f, f.Options.Directory, ".sst"))
		paths, _ := testdisk.ListFiles(t, f.Memory, testdisk.FlashRoot)
		for _, path := range paths {
			data, err := testdisk.ReadFile(f.Memory, path)
			require.NoError(t, err)
			require.False(t, bytes.Contains(data, []byte("key/000")), "path=%s", path)
		}
	}, testdisk.UseFlash, testdisk.UseMasterKey)
}

func TestCommitsOnFlashDoNotWaitForDisk(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(200, 1)
		testdisk.WaitForMaintenance()
		const delay = 100 * time.Millisecond
		f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read | hookfs.Sync, PathContains: f.Options.Directory, Delay: delay})
		f.RequireKeys(20, 1)
		require.True(t, f.IsRotating())
		record := f.GetRecord(0)
		go func() { _, _ = f.ReadShard(t.Context(), testdisk.FormatKey(0), record, disk.Client) }()
		start := time.Now()
		f.PutKeys(60, 2)
		require.Less(t, time.Since(start), delay/2)
	}, testdisk.UseFlash, testdisk.UseHardDisk)
}

func TestChangeOfFlashSurvivesCrashAtEveryCall(t *testing.T) {
	const otherRoot = "/mnt/other"
	for name, test := range map[string]struct{ before, after string }{
		"add":     {after: testdisk.FlashRoot},
		"remove":  {before: testdisk.FlashRoot},
		"replace": {before: testdisk.FlashRoot, after: otherRoot},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				require.NoError(t, volume.CreateDirectories(f.Memory, otherRoot))
				require.NoError(t, f.SetState("name", []byte("value")))
				f.PutKeys(40, 1)
				original := f.CloneDurableFiles()
				random := rand.New(rand.NewPCG(1, 2))
				fault := faultfs.NewIOError(hookfs.Sync | hookfs.Modify | hookfs.Remove)
				for isComplete := false; !isComplete; fault.SkipCount++ {
					require.NoError(t, f.Close())
					f.SetFilesystem(original.CrashClone(vfs.CrashCloneCfg{}))
					f.Faults.Inject(fault)
					f.Options.FlashDirectory = test.after
					if store, err := disk.Open(f.Options); err == nil {
						f.Store = store
						isComplete = true
					}
					// The operator may undo the change after the crash.
					f.Options.FlashDirectory = []string{test.before, test.after}[random.IntN(2)]
					f.OpenImage(f.Memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
					f.RequireKeys(40, 1)
					require.Equal(t, "value", string(f.State("name")), "SkipCount=%d", fault.SkipCount)
				}
			}, testdisk.UseFlash, testdisk.UseMasterKey, func(options *disk.Options) { options.FlashDirectory = test.before })
		})
	}
}

func TestMissingFlashKeepsDiskClosedUntilItReturns(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(100, 1)
		require.NoError(t, f.Close())
		const newMountPoint = "/mnt/remounted"
		require.NoError(t, f.Memory.Rename(testdisk.FlashRoot, newMountPoint))
		require.NoError(t, f.Memory.MkdirAll(testdisk.FlashRoot, 0o700))
		for _, configured := range []string{testdisk.FlashRoot, ""} {
			f.Options.FlashDirectory = configured
			_, err := disk.Open(f.Options)
			require.ErrorIs(t, err, volume.ErrFlashMissing)
		}
		f.Options.FlashDirectory = newMountPoint
		f.Open()
		f.RequireKeys(100, 1)
	}, testdisk.UseFlash)
}

func TestAcceptedLossOfFlashKeepsMovedSegmentsAndDropsState(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		require.NoError(t, f.SetRetainedState("epoch", []byte("value")))
		f.PutKeys(200, 1)
		testdisk.WaitForMaintenance()
		require.NoError(t, f.PutKey(200, 1))
		// Compaction may have copied any key back to flash.
		var movedIndexes []int
		for index := range 200 {
			if !f.Volume.IsOnFlash(f.Log.FindSegment(f.GetRecord(index).Location.Position).Path) {
				movedIndexes = append(movedIndexes, index)
			}
		}
		require.Greater(t, len(movedIndexes), 100)
		head := f.Head()
		f.Options.AcceptsFlashLoss = true
		f.OpenImageWithout(f.Volume.GetFlashDirectory())
		f.Options.AcceptsFlashLoss = false
		for range 2 {
			for _, index := range movedIndexes {
				f.RequireKey(index, 1)
			}
			require.Nil(t, f.State("cursor"))
			require.Nil(t, f.State("epoch"))
			_, isResolved := f.Resolve(head)
			require.False(t, isResolved)
			require.Greater(t, f.Head().Position, head.Position)
			f.Reopen()
		}
		f.PutKeys(200, 2)
		f.OpenImage(f.CloneDurableFiles())
		f.RequireKeys(200, 2)
	}, testdisk.UseFlash, testdisk.UseMasterKey)
}

func TestOlderImageOfFlashIsDetectedAsLoss(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		f.PutKeys(10, 1)
		older := f.CloneDurableFiles()
		f.PutKeys(100, 2)
		testdisk.WaitForMaintenance()
		image := f.CloneDurableFiles()
		require.NoError(t, image.RemoveAll(testdisk.FlashRoot))
		_, err := vfs.Clone(older, image, testdisk.FlashRoot, testdisk.FlashRoot)
		require.NoError(t, err)
		f.OpenImage(image)
		require.Nil(t, f.State("cursor"))
	}, testdisk.UseFlash, testdisk.UseMasterKey)
}

func TestOlderImageOfDiskDoesNotOpenWithCurrentFlash(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		older := f.CloneDurableFiles()
		f.PutKeys(3, 1)
		require.NoError(t, f.Checkpoint())
		require.NoError(t, older.RemoveAll(testdisk.FlashRoot))
		_, err := vfs.Clone(f.CloneDurableFiles(), older, testdisk.FlashRoot, testdisk.FlashRoot)
		require.NoError(t, err)
		f.SetFilesystem(older)
		_, err = disk.Open(f.Options)
		require.ErrorIs(t, err, volume.ErrFlashMissing)
		f.Options.AcceptsFlashLoss = true
		f.OpenImage(older)
		require.Zero(t, f.Stats().RecordCount)
	}, testdisk.UseFlash)
}

func TestBadSectorInFlashFileLosesNothing(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(10, 1)
		f.BadSectors.Add(f.Volume.ResolvePath(volume.FlashFile), 0)
		f.Reopen()
		f.RequireKeys(10, 1)
		require.Empty(t, f.BadSectors.List())
	}, testdisk.UseFlash)
}
