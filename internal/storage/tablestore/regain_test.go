package tablestore_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func checkRestartOfFullDisk(t *testing.T, sizes recordSizes) {
	f, fs := openLimitedDisk(t)
	keyCount := sizes.fillDisks(0, 0, f)
	keyCount = sizes.fillDisks(keyCount, revisioned.HasExtents, f)
	f.Reopen()
	records, err := f.Get(sizes.formatKey(keyCount - 1))
	require.NoError(t, err)
	require.Len(t, records, 1)
	store := f.Store
	sizes.deleteRecords(keyCount, f)
	require.NoError(t, store.Err())
	require.Zero(t, fs.CountRefusedWrites())
	require.Greater(t, f.Stats().FreeBytes, uint64(limitedCapacity/2))
}

// Earlier releases kept no space for the index, and another program may take it.
func checkDiskWithoutSpaceForIndexCompaction(t *testing.T, sizes recordSizes) {
	f, fs := openLimitedDisk(t)
	keyCount := sizes.fillDisks(0, 0, f)
	require.NoError(t, f.Close())
	fs.SetFreeBytes(3 << 20)
	f.Open()
	sizes.deleteRecords(keyCount, f)
	require.NoError(t, sizes.putRecord(f, 0, 0))
}

// Large shards fill a disk with few records, so the race detector can run this. full_long_test.go has the other sizes.
func TestFullDiskWithLargeShardsRegainsItsSpace(t *testing.T) {
	sizes := recordSizes{keySize: 100, headerSize: 60, shardSize: 64 << 10}
	virtualtime.Test(t, func(t *testing.T) { checkRestartOfFullDisk(t, sizes) })
	virtualtime.Test(t, func(t *testing.T) { checkDiskWithoutSpaceForIndexCompaction(t, sizes) })
}

func TestScatteredDeletionsRegainSpaceOfLessThanOneSegment(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 4000
		sizes := recordSizes{keySize: 100, headerSize: 60, shardSize: 8000}
		f, fs := openDiskWithCapacity(t, 64<<20) // Its segments have 2 MiB.
		for index := range keyCount {
			require.NoError(t, retryMutation(f, func() error { return sizes.putRecord(f, index, 0) }))
		}
		testdisk.WaitForMaintenance()
		require.NoError(t, f.Close())
		fs.SetFreeBytes(3 << 19)
		f.Open()
		order := rand.New(rand.NewPCG(1, 2)).Perm(keyCount)
		sizes.deleteRecordsAt(order[:keyCount/2], f)
		require.Less(t, f.Log.GetSize(), int64(keyCount*sizes.shardSize*2/3))
		sizes.requireRecords(f, order[keyCount/2:])
	})
}
