package tablestore_test

import (
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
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

func TestExhaustedDiskWithABacklogAboveItsReserveAcceptsBoundedWrites(t *testing.T) {
	const keyCount, reserveBytes = 400, 16 << 20
	sizes := recordSizes{keySize: 100, shardSize: 60_000}
	for _, fill := range []string{"at once", "before a restart", "in two steps"} {
		virtualtime.Test(t, func(t *testing.T) {
			var fs *faultfs.LimitedFS
			f := testdisk.New(t, func(options *disk.Options) {
				fs = faultfs.NewLimited(options.FS, options.Directory, 200<<20)
				*options = disk.Options{FS: fs, Directory: options.Directory}
			}, testdisk.UseFlash)
			for index := range keyCount {
				require.NoError(t, sizes.putRecord(f, index, 0))
			}
			if fill == "in two steps" {
				fs.SetFreeBytes(reserveBytes)
				f.Volume.RefreshSpace(f.MeasureBacklog())
			}
			fs.SetFreeBytes(1 << 20)
			if fill == "before a restart" {
				f.Reopen()
			}
			testdisk.WaitForMaintenance()
			require.Negative(t, f.Volume.Space.GetFree()+reserveBytes)

			require.NoError(t, errors.Join(f.SetState("cursor", []byte("value")), sizes.putTombstone(f, 0), f.Checkpoint()))
			require.ErrorIs(t, sizes.putRecord(f, keyCount, 0), disk.ErrFull)

			// Neither the disk's own writes nor further measurements extend its share of the flash.
			require.Less(t, f.Volume.GetAvailableLogSpace(volume.Rewrite), int64(reserveBytes))
			testdisk.WaitForMaintenance()
			availableBytes, logBytes := f.Volume.GetAvailableLogSpace(volume.Rewrite), f.Log.GetSize()
			require.Less(t, availableBytes, int64(reserveBytes))
			for index := range 20 {
				require.NoError(t, errors.Join(f.SetState(strconv.Itoa(index), make([]byte, 1000)), f.Checkpoint()))
			}
			testdisk.WaitForMaintenance()
			// The log grows by the values, less the earlier padding that compaction has reclaimed meanwhile.
			growth := f.Log.GetSize() - logBytes
			require.Greater(t, growth, int64(10_000))
			require.InDelta(t, availableBytes-growth, f.Volume.GetAvailableLogSpace(volume.Rewrite), 1000)
			require.Zero(t, fs.CountRefusedWrites())

			fs.SetFreeBytes(100 << 20)
			testdisk.WaitForMaintenance()
			require.Empty(t, f.Log.ListSealedFlashSegments())
			sizes.requireRecords(f, []int{1, keyCount - 1})
		})
	}
}
