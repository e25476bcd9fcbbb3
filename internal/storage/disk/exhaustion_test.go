package disk_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestReadsAndDeletesContinueWithoutDescriptors(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		t.Run(errno.Error(), func(t *testing.T) {
			testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
				const keyCount = 200
				f.PutKeys(keyCount, 1)
				f.Reopen()
				f.PutKeys(keyCount/2, 1)
				testdisk.WaitForMaintenance()

				clearFault := f.Faults.Inject(faultfs.NewResourceExhaustion(errno))
				time.Sleep(time.Minute)
				f.RequireKeys(keyCount, 1)
				f.PutKeys(keyCount/2, 2) // more than one segment and one checkpoint
				for index := keyCount / 2; index < keyCount; index++ {
					require.NoError(t, f.PutTombstone(index, 2))
				}
				time.Sleep(time.Minute)
				f.RequireKeys(keyCount/2, 2)

				clearFault()
				testdisk.WaitForMaintenance()
				require.NoError(t, f.Err())
				f.Reopen()
				f.RequireKeys(keyCount/2, 2)
				require.Equal(t, revisioned.Tombstone|revisioned.Marked, f.GetRecord(keyCount-1).Flags)
			})
		})
	}
}

func TestReadWithoutMemoryFailsOnlyTheRequest(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(3000, 1)
		record := f.GetRecord(1500)
		f.Reopen()
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, Err: syscall.ENOMEM})
		for range 2 * device.MaxConsecutiveReadErrors {
			_, err := f.Get(testdisk.FormatKey(1500))
			require.ErrorIs(t, err, disk.ErrBusy)
			_, err = f.ReadShard(t.Context(), testdisk.FormatKey(1500), record, disk.Client)
			require.ErrorIs(t, err, disk.ErrBusy)
		}
		require.ErrorIs(t, f.Scan("", "", func(string, []revisioned.Record) (string, bool) { return "", true }), disk.ErrBusy)
		testdisk.WaitForMaintenance()
		clearFault()
		f.RequireKeys(3000, 1)
		require.Zero(t, f.Stats().CorruptCount)
	})
}

func TestSyncWithoutMemoryTakesDiskOffline(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Err: syscall.ENOMEM})
		require.ErrorIs(t, f.PutKey(1, 1), disk.ErrOffline)
	})
}

func TestCloseDoesNotWaitForDescriptors(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		clearFault := f.Faults.Inject(faultfs.NewResourceExhaustion(syscall.EMFILE))
		testdisk.WaitForMaintenance()
		require.ErrorIs(t, f.Close(), syscall.EMFILE)
		clearFault()
		f.Open()
		f.RequireKeys(1, 1)
	})
}

func TestStoreThatStoppedWhileBusyIsNotBusy(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		_ = f.Volume.Device.Stop(fmt.Errorf("%w: %w", disk.ErrBusy, syscall.EMFILE))
		require.ErrorIs(t, f.Err(), disk.ErrOffline)
		require.ErrorIs(t, f.Err(), syscall.EMFILE)
		require.NotErrorIs(t, f.Err(), disk.ErrBusy)
	})
}

// The filesystem reports free space throughout, as it does for a user who has reached a quota.
func TestUnannouncedLackOfSpaceMakesTheDiskFullUntilItEnds(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		for skipCount := range int64(12) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				f.Memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
				f.PutKeys(7, 1)
				clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Write | hookfs.Create, Err: errno, SkipCount: skipCount})
				keyCount := 7
				var acknowledgments sync.WaitGroup
				for ; f.Stats().FreeBytes > 0 || keyCount == 7; keyCount++ {
					acknowledgments.Add(1)
					record := revisioned.Record{Revision: revisioned.Revision{Token: 1}}
					_, err := f.Put(testdisk.FormatKey(keyCount), record, testdisk.GenerateShard(keyCount, 1), func(err error) {
						assert.NoError(t, err)
						acknowledgments.Done()
					})
					require.NoError(t, err)
					time.Sleep(2 * disk.HealthCheckInterval)
					synctest.Wait()
				}
				require.ErrorIs(t, f.PutKey(0, 2), disk.ErrFull)
				f.RequireKeys(keyCount, 1)

				clearFault()
				acknowledgments.Wait()
				time.Sleep(2 * disk.HealthCheckInterval)
				require.NoError(t, f.PutKey(keyCount, 1))
				f.OpenImage(f.CloneDurableFiles())
				f.RequireKeys(keyCount+1, 1)
			}, testdisk.UseMasterKey)
		}
	}
}

func TestPartialWritesOfAFullFilesystemAreRepeated(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		var isFull atomic.Bool
		var writeCount atomic.Int64
		f.Options.FS = hookfs.Wrap(f.Options.FS, func(call hookfs.Call) (int, error) {
			if call.Operation != hookfs.Write || !isFull.Load() || writeCount.Add(1)%2 == 0 {
				return call.Run()
			}
			size, err := call.File.WriteAt(call.Data[:len(call.Data)/2], call.Offset)
			return size, errors.Join(err, syscall.ENOSPC)
		})
		f.Reopen()
		cursor := f.Head()
		isFull.Store(true)
		f.PutKeys(20, 1)
		testdisk.WaitForMaintenance()
		isFull.Store(false)
		f.OpenImage(f.CloneDurableFiles())
		f.RequireKeys(20, 1)
		_, isRetained := f.Resolve(cursor)
		require.True(t, isRetained, "a rebuild of the index trims the change log")
	})
}
