package disk

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

func TestReadsAndDeletesContinueWithoutDescriptors(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		t.Run(errno.Error(), func(t *testing.T) {
			runInEachLogLayout(t, func(t *testing.T, f *fixture) {
				const keyCount = 200
				f.putKeys(keyCount, 1)
				f.reopen()
				f.putKeys(keyCount/2, 1)
				waitForMaintenance()

				clearFault := f.faults.Inject(faultfs.NewResourceExhaustion(errno))
				time.Sleep(time.Minute)
				f.requireKeys(keyCount, 1)
				f.putKeys(keyCount/2, 2) // more than one segment and one checkpoint
				for index := keyCount / 2; index < keyCount; index++ {
					require.NoError(t, f.putTombstone(index, 2))
				}
				time.Sleep(time.Minute)
				f.requireKeys(keyCount/2, 2)

				clearFault()
				waitForMaintenance()
				require.NoError(t, f.Err())
				f.reopen()
				f.requireKeys(keyCount/2, 2)
				require.Equal(t, Tombstone|Marked, f.getRecord(keyCount-1).Flags)
			})
		})
	}
}

func TestReadWithoutMemoryFailsOnlyTheRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(3000, 1)
		record := f.getRecord(1500)
		f.reopen()
		clearFault := f.faults.Inject(faultfs.Fault{Operations: hookfs.Read, Err: syscall.ENOMEM})
		for range 2 * device.MaxConsecutiveReadErrors {
			_, err := f.Get(formatKey(1500))
			require.ErrorIs(t, err, ErrBusy)
			_, err = f.ReadShard(t.Context(), formatKey(1500), record, Client)
			require.ErrorIs(t, err, ErrBusy)
		}
		require.ErrorIs(t, f.Scan("", "", func(string, []Record) (string, bool) { return "", true }), ErrBusy)
		waitForMaintenance()
		clearFault()
		f.requireKeys(3000, 1)
		require.Zero(t, f.Stats().CorruptCount)
	})
}

func TestSyncWithoutMemoryTakesDiskOffline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(1, 1)
		f.faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Err: syscall.ENOMEM})
		require.ErrorIs(t, f.putKey(1, 1), ErrOffline)
	})
}

func TestCloseDoesNotWaitForDescriptors(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(1, 1)
		clearFault := f.faults.Inject(faultfs.NewResourceExhaustion(syscall.EMFILE))
		waitForMaintenance()
		require.ErrorIs(t, f.Close(), syscall.EMFILE)
		clearFault()
		f.open()
		f.requireKeys(1, 1)
	})
}

func TestStoreThatStoppedWhileBusyIsNotBusy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_ = f.device.Stop(fmt.Errorf("%w: %w", ErrBusy, syscall.EMFILE))
		require.ErrorIs(t, f.Err(), ErrOffline)
		require.ErrorIs(t, f.Err(), syscall.EMFILE)
		require.NotErrorIs(t, f.Err(), ErrBusy)
	})
}
