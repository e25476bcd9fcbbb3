package shardstore_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testdisk"
)

func TestLossOfFlashDoesNotRestoreFreedShard(t *testing.T) {
	useSystemFiles := func(options *disk.Options) {
		options.FS = vfs.Default
		options.Directory = t.TempDir()
		options.FlashDirectory = t.TempDir()
	}
	for _, configure := range []func(*disk.Options){testdisk.UseFlash, useSystemFiles} {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			shards := f.PutShards(3, 300_000)
			f.Reopen()
			testdisk.WaitForMaintenance() // Their segment moves to the disk.
			require.NoError(t, f.RemoveExtents(shards[1].ID))
			testdisk.WaitForMaintenance()
			require.NoError(t, f.Options.FS.RemoveAll(f.Volume.GetFlashDirectory()))
			_ = f.Close() // An earlier Close would move the last segment to the disk.
			f.Options.AcceptsFlashLoss = true
			f.Open()
			require.ElementsMatch(t, []disk.ExtentID{shards[0].ID, shards[2].ID}, f.ListAllExtents())
		}, configure, testdisk.UseMasterKey, testdisk.UseHardDisk, func(options *disk.Options) { options.SegmentSize = 1 << 20 })
	}
}
