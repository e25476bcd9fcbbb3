package tablestore_test

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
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

// Commit 071869f could leave a disk with neither a free block nor a ballast, or with too little space for the rows of its replay.
func TestDiskWithoutSpaceToStartRebuildsItsIndex(t *testing.T) {
	const keyCount, headerSize = 2500, 2000
	for _, test := range []struct {
		name             string
		freeBytes        int64
		isCheckpointLost bool
	}{{"no free block", 0, false}, {"no space for the replay", 1 << 20, true}} {
		t.Run(test.name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				f, fs := openDiskWithCapacity(t, 200<<20)
				getHeader := func(index int, token uint64) []byte {
					return testbytes.Generate(int(token)*keyCount+index, headerSize)
				}
				const lastToken = 2
				for token := uint64(1); token <= lastToken; token++ {
					if token == lastToken {
						require.NoError(t, f.Checkpoint())
					}
					for index := range keyCount {
						record := revisioned.Record{Revision: revisioned.Revision{Token: token}, Flags: revisioned.Marked, Header: getHeader(index, token)}
						require.NoError(t, retryMutation(f, func() error {
							_, err := f.Put(testdisk.FormatScatteredKey(index), record, nil, nil)
							return err
						}))
					}
				}
				require.NoError(t, f.Log.Sync(t.Context()))
				if test.isCheckpointLost {
					_ = f.Volume.Device.Stop(errors.New("crash"))
				}
				_ = f.Close() // It fails after the crash.
				fs.SetFreeBytes(test.freeBytes)

				_, err := disk.Open(f.Options)
				require.ErrorIs(t, err, syscall.ENOSPC)
				f.Open()
				for index := range keyCount {
					records, err := f.Get(testdisk.FormatScatteredKey(index))
					require.NoError(t, err)
					require.Len(t, records, 1)
					require.Equal(t, getHeader(index, lastToken), records[0].Header)
				}
			})
		})
	}
}
