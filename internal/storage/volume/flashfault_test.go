package volume_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

// cutPower closes the Store after a checkpoint, with its active segment still on flash.
func cutPower(f *testdisk.Fixture) {
	require.NoError(f.T, f.Checkpoint())
	image := f.CloneDurableFiles()
	require.NoError(f.T, f.Close())
	f.SetFilesystem(image)
}

func TestFailedReplacementKeepsUnmountedFlash(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(10, 1)
		cutPower(f)
		require.NoError(t, f.Memory.Rename(testdisk.FlashRoot, "/mnt/unmounted"))
		options := f.Options
		options.AcceptsFlashLoss = true
		_, err := disk.Open(options)
		require.Error(t, err)
		require.NoError(t, f.Memory.Rename("/mnt/unmounted", testdisk.FlashRoot))
		f.Open()
		f.RequireKeys(10, 1)
	}, testdisk.UseFlash)
}

// addBadSectors makes the first sector of the selected files unreadable.
func addBadSectors(f *testdisk.Fixture, directory, suffix string) {
	paths, _ := testdisk.ListFiles(f.T, f.Memory, directory)
	for _, path := range paths {
		if strings.HasSuffix(path, suffix) {
			f.BadSectors.Add(path, 0)
		}
	}
	require.NotEmpty(f.T, f.BadSectors.List())
}

func TestChangeOfFlashRebuildsUnreadableIndex(t *testing.T) {
	for before, after := range map[string]string{"": testdisk.FlashRoot, testdisk.FlashRoot: ""} {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			f.PutKeys(100, 1)
			require.NoError(t, f.Close())
			addBadSectors(f, "/mnt", ".sst")
			f.Options.FlashDirectory = after
			f.Open()
			f.RequireKeys(100, 1)
		}, testdisk.UseFlash, testdisk.UseMasterKey, func(options *disk.Options) { options.FlashDirectory = before })
	}
}

func TestRemovalOfFlashReportsTheKeysInABadSector(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(3, 1)
		cutPower(f)
		addBadSectors(f, f.Volume.GetFlashDirectory()+"/log", ".log")
		f.Options.FlashDirectory = ""
		f.Open()
		testdisk.WaitForMaintenance()
		require.Equal(t, []string{testdisk.FormatKey(0)}, f.TakeLostKeys())
		f.RequireKey(1, 1)
		f.RequireKey(2, 1)
	}, testdisk.UseFlash, testdisk.UseMasterKey)
}

func TestRemovalOfFlashNeedsItReadableButNotWritable(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(100, 1)
		cutPower(f)
		f.Options.FlashDirectory = ""
		outage, readOnly := faultfs.NewIOError(hookfs.Read), faultfs.NewReadOnly()
		outage.PathContains = testdisk.FlashRoot
		readOnly.PathContains = testdisk.FlashRoot
		clearOutage := f.Faults.Inject(outage)
		_, err := disk.Open(f.Options)
		require.Error(t, err)
		clearOutage()
		f.Faults.Inject(readOnly)
		f.Open()
		f.RequireKeys(100, 1)
	}, testdisk.UseFlash)
}

func TestRetriedChangeOfFlashReportsTheKeysInABadSector(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(3, 1)
		cutPower(f)
		addBadSectors(f, f.Volume.GetFlashDirectory()+"/log", ".log")
		f.Options.FlashDirectory = "/mnt/other"
		_, err := disk.Open(f.Options)
		require.Error(t, err)
		require.NoError(t, f.Memory.MkdirAll(f.Options.FlashDirectory, 0o700))
		for range 2 { // A restart before the repair reports the key again.
			f.Open()
			testdisk.WaitForMaintenance()
			require.Equal(t, []string{testdisk.FormatKey(0)}, f.TakeLostKeys())
			require.NoError(t, f.Close())
		}
		f.Open()
		f.RequireKey(1, 1)
	}, testdisk.UseFlash, testdisk.UseMasterKey, func(options *disk.Options) {
		options.SegmentSize = 1 << 20 // With a smaller one, the padding starts a compaction that finds the damage.
	})
}

func TestLossOfFlashReportsCorruptShardsInTheLog(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(3, 1)
		f.Reopen()
		testdisk.WaitForMaintenance() // Their segment moves to the disk.
		f.Reopen()
		testdisk.WaitForMaintenance() // So does a segment that compaction has copied them to.
		location := f.GetRecord(0).Location
		segment := f.Log.FindSegment(location.Position)
		require.NoError(t, f.Close())
		require.NoError(t, faultfs.FlipByte(f.Memory, segment.Path, int64(location.GetEnd()-segment.Start)-1))
		require.NoError(t, f.Memory.RemoveAll(f.Volume.GetFlashDirectory()))
		f.Options.AcceptsFlashLoss = true
		f.Open()
		testdisk.WaitForMaintenance()
		require.Equal(t, []string{testdisk.FormatKey(0)}, f.TakeLostKeys())
		f.RequireKey(1, 1)
	}, testdisk.UseFlash)
}
