package disk

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

// putUntilError returns the number of acknowledged keys and the first error.
func (f *fixture) putUntilError(token int) (int, error) {
	for index := range 1000 {
		if err := f.putKey(index, token); err != nil {
			return index, err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return 0, nil
}

func TestFaultTakesDiskOffline(t *testing.T) {
	faults := map[string]faultfs.Fault{
		"write error":  faultfs.NewIOError(hookfs.Write),
		"fsync error":  faultfs.NewIOError(hookfs.Sync),
		"device error": faultfs.NewIOError(0),
		"out of space": faultfs.NewOutOfSpace(),
		"read-only":    faultfs.NewReadOnly(),
		"hung fsync":   {Operations: hookfs.Sync, Hang: true},
	}
	for name, fault := range faults {
		for _, fault.PathContains = range []string{".log", "catalog", ".sst", "MANIFEST"} {
			t.Run(name+"/"+fault.PathContains, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					require.NoError(t, f.SetState("name", []byte("value")))
					require.NoError(t, f.Sync(t.Context()))
					clearFault := f.faults.Inject(fault)
					defer clearFault()
					acknowledgedCount, err := f.putUntilError(1)
					require.ErrorIs(t, err, ErrOffline)
					<-f.Failed()
					_, err = f.Get(formatKey(0))
					require.ErrorIs(t, err, ErrOffline)
					if fault.Hang {
						require.ErrorIs(t, f.Err(), os.ErrDeadlineExceeded)
						require.ErrorIs(t, f.Close(), os.ErrDeadlineExceeded)
					} else {
						require.ErrorIs(t, f.Err(), fault.Err)
					}
					clearFault()
					if fault.Hang {
						<-f.released // Close does not wait after a hung call, and an index call may be in its retry delay.
					}
					synctest.Wait()
					f.reopen()
					f.requireKeys(acknowledgedCount, 1)
					require.Equal(t, "value", string(f.State("name")))
				})
			})
		}
	}
}

func TestEmptiedDirectory(t *testing.T) {
	for name, idleTime := range map[string]time.Duration{"writing": pathCheckInterval, "idle": 2 * healthCheckInterval} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.putKeys(1, 1)
				require.NoError(t, f.memory.RemoveAll(f.options.Directory))
				require.NoError(t, f.memory.MkdirAll(f.options.Directory, 0o700))
				time.Sleep(idleTime)
				require.Equal(t, name == "idle", f.Err() != nil)
				require.ErrorIs(t, f.putKey(1, 1), ErrOffline)
				require.NoError(t, f.Close())
				require.Empty(t, f.listPaths(""))
			})
		})
	}
}

func TestReadErrors(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(1, 1)
		record := f.getRecord(0)
		// The first read error would start a compaction, whose reads meet the faults too.
		f.postponeCompaction(f.findSegment(record.Location.Position).Start)
		synctest.Wait()
		for _, fault := range []faultfs.Fault{faultfs.NewIOError(hookfs.Read), {FlipsBit: true}} {
			clearFault := f.faults.Inject(fault)
			_, err := f.ReadShard(f.t.Context(), formatKey(0), record, Client)
			require.ErrorIs(t, err, ErrCorrupt)
			clearFault()
			f.requireKeys(1, 1)
		}
		require.EqualValues(t, 2, f.Stats().CorruptCount)

		f.faults.Inject(faultfs.NewIOError(hookfs.Read))
		for range device.MaxConsecutiveReadErrors {
			require.NoError(t, f.Err())
			_, err := f.ReadShard(f.t.Context(), formatKey(0), record, Client)
			require.Error(t, err)
		}
		require.ErrorIs(t, f.Err(), ErrOffline)
	})
}

func TestReserveAdmitsDeletes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(100, 1)
		require.NoError(t, f.PutExtent(ExtentID{1}, nil, []byte("shard"), Client))
		f.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 10 << 20})
		waitForMaintenance()
		require.Zero(t, f.Stats().FreeBytes)
		require.ErrorIs(t, f.putKey(0, 2), ErrFull)
		require.ErrorIs(t, f.PutExtent(ExtentID{2}, nil, make([]byte, 1<<20), Client), ErrFull)
		f.requireKeys(100, 1)
		require.NoError(t, f.SetExtentFences(true, ExtentID{1}))
		require.NoError(t, f.RemoveExtents(ExtentID{1}))
		for index := range 100 {
			require.NoError(t, f.putTombstone(index, 2))
		}
		waitForMaintenance()
		require.Greater(t, f.Stats().ReclaimedBytes, uint64(100_000))
	})
}

func TestScrubBacklogDoesNotBlockClients(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(200, 1)
		waitForMaintenance()
		record, completions := f.getRecord(0), make(chan Priority, 101)
		readShard := func(priority Priority) {
			_, err := f.ReadShard(f.t.Context(), formatKey(0), record, priority)
			assert.NoError(t, err)
			completions <- priority
		}
		for range 100 {
			go readShard(Scrub)
		}
		synctest.Wait()
		readShard(Client)
		waitForMaintenance()
		require.Len(t, completions, 101)
		require.Equal(t, []Priority{Scrub, Client}, []Priority{<-completions, <-completions})
	}, func(options *Options) {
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
