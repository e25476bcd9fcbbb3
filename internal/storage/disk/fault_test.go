package disk_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

// putUntilError returns the number of acknowledged keys and the first error.
func putUntilError(f *testdisk.Fixture, token int) (int, error) {
	for index := range 1000 {
		if err := f.PutKey(index, token); err != nil {
			return index, err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return 0, nil
}

func TestFaultTakesDiskOffline(t *testing.T) {
	faults := map[string]faultfs.Fault{
		"write error":           faultfs.NewIOError(hookfs.Write),
		"fsync error":           faultfs.NewIOError(hookfs.Sync),
		"device error":          faultfs.NewIOError(0),
		"out of space in fsync": {Operations: hookfs.Sync, Err: syscall.ENOSPC},
		"read-only":             faultfs.NewReadOnly(),
		"hung fsync":            {Operations: hookfs.Sync, Hang: true},
	}
	for name, fault := range faults {
		for _, fault.PathContains = range []string{".log", "catalog", ".sst", "MANIFEST"} {
			t.Run(name+"/"+fault.PathContains, func(t *testing.T) {
				testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
					require.NoError(t, f.SetState("name", []byte("value")))
					require.NoError(t, f.Sync(t.Context()))
					clearFault := f.Faults.Inject(fault)
					defer clearFault()
					acknowledgedCount, err := putUntilError(f, 1)
					require.ErrorIs(t, err, disk.ErrOffline)
					<-f.Failed()
					_, err = f.Get(testdisk.FormatKey(0))
					require.ErrorIs(t, err, disk.ErrOffline)
					if fault.Hang {
						require.ErrorIs(t, f.Err(), os.ErrDeadlineExceeded)
						require.ErrorIs(t, f.Close(), os.ErrDeadlineExceeded)
					} else {
						require.ErrorIs(t, f.Err(), fault.Err)
					}
					clearFault()
					if fault.Hang {
						<-f.Released() // Close does not wait after a hung call, and an index call may be in its retry delay.
					}
					synctest.Wait()
					f.Reopen()
					f.RequireKeys(acknowledgedCount, 1)
					require.Equal(t, "value", string(f.State("name")))
				})
			})
		}
	}
}

func TestReserveAdmitsDeletes(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(100, 1)
		require.NoError(t, f.PutExtent(disk.ExtentID{1}, nil, []byte("shard"), disk.Client))
		f.Memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 10 << 20})
		testdisk.WaitForMaintenance()
		require.Zero(t, f.Stats().FreeBytes)
		require.ErrorIs(t, f.PutKey(0, 2), disk.ErrFull)
		require.ErrorIs(t, f.PutExtent(disk.ExtentID{2}, nil, make([]byte, 1<<20), disk.Client), disk.ErrFull)
		f.RequireKeys(100, 1)
		require.NoError(t, f.SetQuarantine(true, disk.ExtentID{1}))
		require.NoError(t, f.RemoveExtents(disk.ExtentID{1}))
		for index := range 100 {
			require.NoError(t, f.PutTombstone(index, 2))
		}
		testdisk.WaitForMaintenance()
		require.Greater(t, f.Stats().ReclaimedBytes, uint64(100_000))
	})
}

func TestScrubBacklogDoesNotBlockClients(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(200, 1)
		testdisk.WaitForMaintenance()
		record, completions := f.GetRecord(0), make(chan disk.Priority, 101)
		readShard := func(priority disk.Priority) {
			_, err := f.ReadShard(f.T.Context(), testdisk.FormatKey(0), record, priority)
			assert.NoError(t, err)
			completions <- priority
		}
		for range 100 {
			go readShard(disk.Sweep)
		}
		synctest.Wait()
		readShard(disk.Client)
		testdisk.WaitForMaintenance()
		require.Len(t, completions, 101)
		require.Equal(t, []disk.Priority{disk.Sweep, disk.Client}, []disk.Priority{<-completions, <-completions})
	}, func(options *disk.Options) {
		actuator := make(chan struct{}, 1)
		options.FS = hookfs.Wrap(options.FS, func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Read && strings.HasSuffix(call.Path, ".log") {
				actuator <- struct{}{}
				time.Sleep(8 * time.Millisecond)
				<-actuator
			}
			return call.Run()
		})
	})
}
