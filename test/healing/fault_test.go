package healing

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// diskFault starts a fault on the first disk of damagedServer, and returns the function that ends it.
type diskFault func(*fixture) (clearFault func())

func injectFault(fault faultfs.Fault) diskFault {
	fault.PathContains = testnode.DiskPath(0)
	return func(f *fixture) func() { return f.faults[damagedServer].Inject(fault) }
}

// unmountDisk leaves an empty mount point, which must stay empty.
func (f *fixture) unmountDisk(index int) (mount func()) {
	fs, path := f.cluster.FS(index), testnode.DiskPath(0)
	require.NoError(f, fs.Rename(path, "/unmounted"))
	require.NoError(f, fs.MkdirAll(path, 0o700))
	return func() {
		assert.Empty(f, f.listFiles(index, ""))
		require.NoError(f, fs.RemoveAll(path))
		require.NoError(f, fs.Rename("/unmounted", path))
	}
}

func emptyDisk(f *fixture) (replace func()) {
	f.removeFiles(damagedServer, f.listFiles(damagedServer, ""))
	return func() { f.cluster.ReplaceDisk(damagedServer, 0) }
}

func TestDiskWhoseWritesLackSpaceIsFull(t *testing.T) {
	runSimulation(t, testnode.Options{DisksPerServer: 2}, func(f *fixture) {
		f.putAllSizes("before")
		f.cluster.FS(damagedServer).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
		clearFault := injectFault(faultfs.NewOutOfSpace())(f)
		f.putAllSizes("during")
		f.requireExpectedObjects()
		time.Sleep(30 * time.Second)

		status := f.cluster.GetStatus()
		full := status.Servers[damagedServer].Disks[0]
		assert.Equal(f, health.Degraded, status.State)
		assert.True(f, full.State.IsInService())
		assert.True(f, full.Full)
		f.putAllSizes("before")

		clearFault()
		f.requireFullRedundancy()
	})
}

func TestServerSurvivesDiskFault(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		start         diskFault
		expectedCause string
	}{
		"EIO":          {injectFault(faultfs.NewIOError(0)), "input/output error"},
		"failed write": {injectFault(faultfs.NewIOError(hookfs.Write)), "input/output error"},
		"failed fsync": {injectFault(faultfs.NewIOError(hookfs.Sync)), "input/output error"},
		"hung fsync":   {injectFault(faultfs.Fault{Operations: hookfs.Sync, Hang: true}), "timeout"},
		"hung disk":    {injectFault(faultfs.Fault{Hang: true}), "timeout"},
		"fsync ENOSPC": {injectFault(faultfs.Fault{Operations: hookfs.Sync, Err: syscall.ENOSPC}), "no space left"},
		"read-only":    {injectFault(faultfs.NewReadOnly()), "read-only"},
		"unmount":      {func(f *fixture) func() { return f.unmountDisk(damagedServer) }, "not formatted|identity"},
		"emptied":      {emptyDisk, "not formatted|identity"},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{DisksPerServer: 2}, func(f *fixture) {
				f.putAllSizes("before")
				clearFault := test.start(f)
				f.putAllSizes("during")
				f.requireExpectedObjects()
				time.Sleep(30 * time.Second)

				status := f.cluster.GetStatus()
				disks := status.Servers[damagedServer].Disks
				assert.Equal(f, health.Degraded, status.State)
				assert.False(f, disks[0].State.IsInService())
				assert.Regexp(f, test.expectedCause, disks[0].Cause)
				assert.Equal(f, health.DiskOnline, disks[1].State)
				f.putAllSizes("before")

				clearFault()
				f.requireFullRedundancy()
			})
		})
	}
}

func TestSlowDiskIsReportedAndDelaysNoRequest(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		const delay = 2 * time.Second
		for _, fs := range f.faults {
			fs.Inject(faultfs.Fault{Operations: hookfs.Read | hookfs.Sync, Delay: time.Millisecond})
		}
		clearFault := injectFault(faultfs.Fault{Operations: hookfs.Read | hookfs.Sync, Delay: delay})(f)
		for range 20 {
			startTime := time.Now()
			f.putObject("inline", inlineSize)
			f.putObject("extent", loggedExtentSize)
			f.requireExpectedObjects()
			assert.Less(f, time.Since(startTime), delay)
			time.Sleep(time.Second)
		}
		assert.True(f, f.cluster.GetStatus().Servers[damagedServer].Disks[0].Slow)
		clearFault()
		time.Sleep(2 * delay)
		f.requireFullRedundancy()
	})
}

func (f *fixture) hideExtentFiles(servers ...int) (restoreFiles func()) {
	renameDirectories := func(from, to string) {
		for _, index := range servers {
			require.NoError(f, f.cluster.FS(index).Rename(from, to))
		}
	}
	extentDirectory := testnode.DiskPath(0) + "/extents"
	renameDirectories(extentDirectory, "/hidden")
	return func() { renameDirectories("/hidden", extentDirectory) }
}

func TestObjectBeyondCapacityOfRepairQueueIsRetried(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		const recordCount = 4200
		f.putObject("queued", fileExtentSize)
		f.putObject("refused", fileExtentSize)
		time.Sleep(2 * time.Second)
		restoreFiles := f.hideExtentFiles(1)
		f.removeFiles(damagedServer, f.listFiles(damagedServer, "extents"))
		// Local copies of one record fill the queue without more data.
		store := f.getStore(damagedServer)
		for index, key := range append(slices.Repeat([]string{"queued"}, recordCount), "refused") {
			name := f.getGateway().LocateObject(bucket, key).Name
			revisions, err := store.Get(name)
			require.NoError(f, err)
			_, err = store.Put(fmt.Sprint(name, index), revisions[0], nil, nil)
			require.NoError(f, err)
		}
		time.Sleep(2 * time.Second)
		assert.Equal(f, 4096, f.getHealStatus(damagedServer).UnrepairableCount)
		restoreFiles()
		f.cluster.WaitUntilHealthy()
		assert.Empty(f, f.listDamagedShards())
	})
}

func TestObjectsReturnAfterTooManyDisksWereReplacedByMistake(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putAllSizes("a")
		f.removeSpareParity(fmt.Sprint("a/", fileExtentSize))
		time.Sleep(2 * time.Second)
		originals := map[int]*vfs.MemFS{}
		for _, index := range []int{1, 2, 3} {
			f.cluster.Stop(index)
			originals[index] = f.cluster.FS(index)
			f.cluster.SetFS(index, vfs.NewCrashableMem())
			_, err := server.DescribeDisks(f.cluster.Config, index).FormatDisks(f.cluster.FS(index))
			require.NoError(f, err)
		}
		for index := range originals {
			f.cluster.Restart(index)
		}
		time.Sleep(garbageScanTimeout)
		_, err := f.readObject("a/multipart")
		require.NoError(f, err, "parts have a spare shard")
		_, err = f.readObject(fmt.Sprint("a/", fileExtentSize))
		require.Error(f, err)
		assert.NotErrorIs(f, err, s3error.ErrNoSuchKey)
		assert.Equal(f, 1, f.getHealStatus(1).UnrepairableCount)

		for index, original := range originals {
			f.cluster.Stop(index)
			f.cluster.SetFS(index, original)
			f.cluster.Restart(index)
		}
		f.requireFullRedundancy()
	})
}

func TestUnrepairableObjectIsListedAndRetried(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("large", fileExtentSize)
		f.removeSpareParity("large")
		f.putObject("small", loggedExtentSize)
		time.Sleep(2 * time.Second)
		restoreFiles := f.hideExtentFiles(1, 2)
		f.cluster.ReplaceDisk(damagedServer, 0)
		time.Sleep(10 * time.Second)
		f.cluster.Crash(damagedServer)
		f.cluster.Restart(damagedServer)
		time.Sleep(4 * time.Minute)

		body, err := f.readObject("large")
		require.Error(f, err)
		assert.NotErrorIs(f, err, s3error.ErrNoSuchKey)
		assert.True(f, bytes.HasPrefix(f.expected["large"], body))
		assert.NotEqual(f, health.Healthy, f.cluster.GetStatus().State)
		listed := f.getHealStatus(damagedServer).Unrepairable
		require.Len(f, listed, 1)
		assert.Equal(f, []string{bucket, "large"}, []string{listed[0].Bucket, listed[0].Key})
		assert.Contains(f, listed[0].Reason, "too few")

		restoreFiles()
		f.requireFullRedundancy()
	})
}

func TestNothingIsDeletedWhileTooManyDisksAreMissing(t *testing.T) {
	settings := heal.Settings{SweepCycle: time.Minute, GarbageGrace: time.Second, TombstoneAge: 10 * time.Second}
	runSimulation(t, testnode.Options{Heal: settings}, func(f *fixture) {
		f.putAllSizes("a")
		var mounts []func()
		for _, index := range []int{1, 2, 3, 4} {
			mounts = append(mounts, f.unmountDisk(index))
		}
		time.Sleep(4 * time.Minute)
		assert.Equal(f, health.Unavailable, f.cluster.GetStatus().State)
		_, err := f.readObject("a/multipart")
		require.Error(f, err)
		assert.NotErrorIs(f, err, s3error.ErrNoSuchKey)
		require.Error(f, f.tryPutObject("refused", inlineSize))

		for _, mount := range mounts {
			mount()
		}
		f.requireFullRedundancy()
	})
}
