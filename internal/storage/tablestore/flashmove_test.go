package tablestore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func TestExhaustedDiskKeepsItsLogOnFlashUntilSpaceReturns(t *testing.T) {
	const keyCount = 30
	sizes := recordSizes{keySize: 100, shardSize: 60_000}
	// The active segment has 1.8 MB.
	for _, freeBytes := range []int64{1 << 20, 1800 << 10} {
		virtualtime.Test(t, func(t *testing.T) {
			var fs *faultfs.LimitedFS
			f := testdisk.New(t, func(options *disk.Options) {
				fs = faultfs.NewLimited(options.FS, options.Directory, 200<<20)
				*options = disk.Options{FS: fs, Directory: options.Directory}
			}, testdisk.UseFlash)
			for index := range keyCount {
				require.NoError(t, sizes.putRecord(f, index, 0))
			}
			fs.SetFreeBytes(freeBytes)
			f.Reopen()
			testdisk.WaitForMaintenance()

			require.NoError(t, errors.Join(f.SetState("cursor", []byte("value")), sizes.putTombstone(f, 0), f.Checkpoint()))
			require.ErrorIs(t, sizes.putRecord(f, keyCount, 0), disk.ErrFull)
			require.Zero(t, fs.CountRefusedWrites())
			require.NotEmpty(t, f.Log.ListSealedFlashSegments())

			fs.SetFreeBytes(100 << 20)
			testdisk.WaitForMaintenance()
			require.Empty(t, f.Log.ListSealedFlashSegments())
			sizes.requireRecords(f, []int{1, keyCount - 1})
		})
	}
}
