package tablestore_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

const limitedCapacity = 24 << 20

// recordSizes describes the records that fill a disk. Their index rows are incompressible.
type recordSizes struct{ keySize, headerSize, shardSize int }

func (r recordSizes) formatKey(index int) string {
	key := testdisk.FormatScatteredKey(index)
	return key + string(testbytes.Generate(index, max(0, r.keySize-len(key))))
}

func (r recordSizes) putRecord(f *testdisk.Fixture, index int, flags revisioned.Flags) error {
	record := revisioned.Record{Revision: revisioned.Revision{Token: 1}, Flags: flags | revisioned.Marked, Header: testbytes.Generate(-index, r.headerSize)}
	_, err := f.Put(r.formatKey(index), record, make([]byte, r.shardSize), nil)
	return err
}

// retryMutation repeats mutate for 5 s while the disk is busy or full. Like the server, it reopens a
// disk that has to rebuild its index.
func retryMutation(f *testdisk.Fixture, mutate func() error) (err error) {
	for range 50 {
		synctest.Wait()
		if errors.Is(f.Err(), disk.ErrDamaged) {
			f.Reopen()
		}
		if err = mutate(); !errors.Is(err, disk.ErrFull) && !errors.Is(err, disk.ErrBusy) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// fillDisks writes records from index start on until one is refused for good, and returns its index.
func (r recordSizes) fillDisks(start int, flags revisioned.Flags, disks ...*testdisk.Fixture) int {
	for index := start; ; index++ {
		for _, f := range disks {
			if err := retryMutation(f, func() error { return r.putRecord(f, index, flags) }); err != nil {
				require.ErrorIs(f.T, err, disk.ErrFull)
				return index
			}
		}
	}
}

// deleteRecords commits a tombstone for each of keyCount records, and only then purges them.
func (r recordSizes) deleteRecords(keyCount int, disks ...*testdisk.Fixture) {
	indexes := make([]int, keyCount)
	for index := range indexes {
		indexes[index] = index
	}
	r.deleteRecordsAt(indexes, disks...)
}

func (r recordSizes) deleteRecordsAt(indexes []int, disks ...*testdisk.Fixture) {
	tombstone := revisioned.Record{Revision: revisioned.Revision{Token: 2}, Flags: revisioned.Tombstone}
	for deletedCount, index := range indexes {
		for _, f := range disks {
			require.NoError(f.T, retryMutation(f, func() error {
				_, err := f.Put(r.formatKey(index), tombstone, nil, func(error) {})
				return err
			}), "deletedCount=%d, keyCount=%d", deletedCount, len(indexes))
			require.NoError(f.T, retryMutation(f, func() error { return f.Mark(r.formatKey(index), tombstone.Revision) }))
		}
	}
	for _, index := range indexes {
		for _, f := range disks {
			require.NoError(f.T, retryMutation(f, func() error { return f.Remove(r.formatKey(index), tombstone.Revision) }))
		}
	}
	time.Sleep(time.Minute)
}

func openLimitedDisk(t *testing.T) (f *testdisk.Fixture, fs *faultfs.LimitedFS) {
	return openDiskWithCapacity(t, limitedCapacity)
}

func openDiskWithCapacity(t *testing.T, capacity int64) (f *testdisk.Fixture, fs *faultfs.LimitedFS) {
	f = testdisk.New(t, func(options *disk.Options) {
		fs = faultfs.NewLimited(options.FS, options.Directory, capacity)
		*options = disk.Options{FS: fs, Directory: options.Directory}
	})
	return f, fs
}

func TestDisksOnFullSharedFlashRegainItsSpace(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		fs := faultfs.NewLimited(vfs.NewMem(), testdisk.FlashRoot, limitedCapacity)
		flashSpace := volume.NewSpace()
		disks := make([]*testdisk.Fixture, 12)
		for index := range disks {
			disks[index] = testdisk.New(t, func(options *disk.Options) {
				*options = disk.Options{FS: fs, Directory: fmt.Sprint("/mnt/disk", index), FlashSpace: flashSpace}
			}, testdisk.UseFlash)
		}
		sizes := recordSizes{keySize: 1000, headerSize: 2000, shardSize: 50}
		sizes.deleteRecords(sizes.fillDisks(0, 0, disks...), disks...)
		require.Zero(t, fs.CountRefusedWrites())
		require.NoError(t, sizes.putRecord(disks[0], 0, 0))
	})
}

func TestFullDiskReclaimsGarbageBelowItsUsualLimit(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f, fs := openLimitedDisk(t)
		// The usual limit now exceeds the reserve, as it does for a log of more than 200 GB.
		f.Options.SegmentSize = 1 << 30
		f.Reopen()
		sizes := recordSizes{keySize: 100, headerSize: 60, shardSize: 8 << 10}
		sizes.deleteRecords(sizes.fillDisks(0, 0, f), f)
		require.Zero(t, fs.CountRefusedWrites())
	})
}

func TestOverwritesKeepGarbageNearItsLimit(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for token := range 200 {
			require.NoError(t, f.PutKey(0, token+1))
			synctest.Wait()
			require.Less(t, f.Log.GetSize(), 6*f.Options.SegmentSize)
		}
	})
}

func TestKeptSegmentDoesNotCauseEndlessCompaction(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.Faults.Inject(testdisk.SlowCommits) // An endless compaction must not stop the virtual clock.
		f.PutKeys(1, 1)
		require.NoError(t, faultfs.FlipByte(f.Memory, f.Log.FindSegment(0).Path, int64(f.GetRecord(0).Location.GetEnd())-1))
		f.ReportDamagedSegment(0)
		synctest.Wait()
		for index := range 20 {
			require.NoError(t, f.Remove(recordSizes{keySize: 1000}.formatKey(index), revisioned.Revision{Token: 1}))
		}
		testdisk.WaitForMaintenance()
		require.Less(t, f.Stats().ReclaimedBytes, uint64(200_000))
	})
}

func TestIndexCompactionIsRepeatedWhenItsOutputHasShrunk(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 500
		sizes := recordSizes{keySize: 50, headerSize: 8000}
		f, fs := openLimitedDisk(t)
		for index := range keyCount {
			require.NoError(t, sizes.putRecord(f, index, 0))
		}
		require.NoError(t, f.Checkpoint())
		require.NoError(t, errors.Join(sizes.putRecord(f, 0, 0), f.Close()))
		// The space that the log frees does not reach the index.
		const freeBytes = 3 << 20
		fs.SetFreeBytes(freeBytes)
		f.Options.FS = faultfs.WithDiskUsage(fs, func() vfs.DiskUsage {
			usage, _ := fs.GetDiskUsage(f.Options.Directory)
			usage.AvailBytes = min(usage.AvailBytes, freeBytes)
			return usage
		})
		f.Open()
		time.Sleep(time.Minute)
		sizes.deleteRecords(keyCount, f)
		require.Less(t, f.Stats().IndexBytes, uint64(1<<20))
	})
}
