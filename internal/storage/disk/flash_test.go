package disk

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/virtualtime"
)

const testFlashRoot = "/mnt/flash"

func useFlash(options *Options) {
	options.FlashDirectory = testFlashRoot
	if err := createDirectories(options.FS, testFlashRoot); err != nil {
		panic(err)
	}
}

func useMasterKey(options *Options) { options.MasterKeys = [][]byte{make([]byte, encryption.KeySize)} }

func (f *fixture) countFilesWithSuffix(directory, suffix string) (count int) {
	paths, _ := listFiles(f.t, f.memory, directory)
	for _, path := range paths {
		if strings.HasSuffix(path, suffix) {
			count++
		}
	}
	return count
}

func TestModelWithFlash(t *testing.T) { runModel(t, *seedCount/3, useFlash, useMasterKey) }

func TestFlashHoldsEncryptedIndexAndActiveSegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(200, 1)
		waitForMaintenance()
		f.requireKeys(200, 1)
		require.Equal(t, 1, f.countFilesWithSuffix(f.flash.Directory()+"/log", ".log"))
		require.Greater(t, f.countFilesWithSuffix(f.options.Directory, ".log"), 4)
		require.Positive(t, f.countFilesWithSuffix(testFlashRoot, ".sst"))
		require.Zero(t, f.countFilesWithSuffix(f.options.Directory, ".sst"))
		paths, _ := listFiles(t, f.memory, testFlashRoot)
		for _, path := range paths {
			data, err := readFile(f.memory, path)
			require.NoError(t, err)
			require.False(t, bytes.Contains(data, []byte("key/000")), "path=%s", path)
		}
	}, useFlash, useMasterKey)
}

func TestCommitsOnFlashDoNotWaitForDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(200, 1)
		waitForMaintenance()
		const delay = 100 * time.Millisecond
		f.faults.Inject(faultfs.Fault{Operations: hookfs.Read | hookfs.Sync, PathContains: f.options.Directory, Delay: delay})
		f.requireKeys(20, 1)
		require.True(t, f.IsRotating())
		record := f.getRecord(0)
		go func() { _, _ = f.ReadShard(t.Context(), formatKey(0), record, Client) }()
		start := time.Now()
		f.putKeys(60, 2)
		require.Less(t, time.Since(start), delay/2)
	}, useFlash, useHardDisk)
}

func TestChangeOfFlashSurvivesCrashAtEveryCall(t *testing.T) {
	const otherRoot = "/mnt/other"
	for name, test := range map[string]struct{ before, after string }{
		"add":     {after: testFlashRoot},
		"remove":  {before: testFlashRoot},
		"replace": {before: testFlashRoot, after: otherRoot},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, createDirectories(f.memory, otherRoot))
				require.NoError(t, f.SetState("name", []byte("value")))
				f.putKeys(40, 1)
				original := f.cloneDurableFiles()
				random := rand.New(rand.NewPCG(1, 2))
				fault := faultfs.NewIOError(hookfs.Sync | hookfs.Modify | hookfs.Remove)
				for isComplete := false; !isComplete; fault.SkipCount++ {
					require.NoError(t, f.Close())
					f.setFilesystem(original.CrashClone(vfs.CrashCloneCfg{}))
					f.faults.Inject(fault)
					f.options.FlashDirectory = test.after
					if store, err := Open(f.options); err == nil {
						f.Store = store
						isComplete = true
					}
					// The operator may undo the change after the crash.
					f.options.FlashDirectory = []string{test.before, test.after}[random.IntN(2)]
					f.openImage(f.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
					f.requireKeys(40, 1)
					require.Equal(t, "value", string(f.State("name")), "SkipCount=%d", fault.SkipCount)
				}
			}, useFlash, useMasterKey, func(options *Options) { options.FlashDirectory = test.before })
		})
	}
}

func TestMissingFlashKeepsDiskClosedUntilItReturns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(100, 1)
		require.NoError(t, f.Close())
		const newMountPoint = "/mnt/remounted"
		require.NoError(t, f.memory.Rename(testFlashRoot, newMountPoint))
		require.NoError(t, f.memory.MkdirAll(testFlashRoot, 0o700))
		for _, configured := range []string{testFlashRoot, ""} {
			f.options.FlashDirectory = configured
			_, err := Open(f.options)
			require.ErrorIs(t, err, ErrFlashMissing)
		}
		f.options.FlashDirectory = newMountPoint
		f.open()
		f.requireKeys(100, 1)
	}, useFlash)
}

func TestAcceptedLossOfFlashKeepsMovedSegmentsAndDropsState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		require.NoError(t, f.SetRetainedState("epoch", []byte("value")))
		f.putKeys(200, 1)
		waitForMaintenance()
		require.NoError(t, f.putKey(200, 1))
		head := f.Head()
		f.options.AcceptsFlashLoss = true
		f.openImageWithout(f.flash.Directory())
		f.options.AcceptsFlashLoss = false
		for range 2 {
			f.requireKeys(100, 1)
			require.Nil(t, f.State("cursor"))
			require.Nil(t, f.State("epoch"))
			_, isResolved := f.Resolve(head)
			require.False(t, isResolved)
			require.Greater(t, f.Head().Position, head.Position)
			f.reopen()
		}
		f.putKeys(200, 2)
		f.openImage(f.cloneDurableFiles())
		f.requireKeys(200, 2)
	}, useFlash, useMasterKey)
}

func TestOlderImageOfFlashIsDetectedAsLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		f.putKeys(10, 1)
		older := f.cloneDurableFiles()
		f.putKeys(100, 2)
		waitForMaintenance()
		image := f.cloneDurableFiles()
		require.NoError(t, image.RemoveAll(testFlashRoot))
		_, err := vfs.Clone(older, image, testFlashRoot, testFlashRoot)
		require.NoError(t, err)
		f.openImage(image)
		require.Nil(t, f.State("cursor"))
	}, useFlash, useMasterKey)
}

func TestFormatVersion1IgnoresFlash(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixtureWithFormat(t, format.Version1, useFlash)
		f.putKeys(10, 1)
		require.Zero(t, f.countFilesWithSuffix(testFlashRoot, ""))
	})
}

func TestOlderImageOfDiskDoesNotOpenWithCurrentFlash(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		older := f.cloneDurableFiles()
		f.putKeys(3, 1)
		require.NoError(t, f.Checkpoint())
		require.NoError(t, older.RemoveAll(testFlashRoot))
		_, err := vfs.Clone(f.cloneDurableFiles(), older, testFlashRoot, testFlashRoot)
		require.NoError(t, err)
		f.setFilesystem(older)
		_, err = Open(f.options)
		require.ErrorIs(t, err, ErrFlashMissing)
		f.options.AcceptsFlashLoss = true
		f.openImage(older)
		require.Zero(t, f.Stats().RecordCount)
	}, useFlash)
}

func TestBadSectorInFlashFileLosesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(10, 1)
		f.badSectors.Add(f.resolvePath(flashFile), 0)
		f.reopen()
		f.requireKeys(10, 1)
		require.Empty(t, f.badSectors.List())
	}, useFlash)
}
