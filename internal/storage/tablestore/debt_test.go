package tablestore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

// overwriteWithinCredits waits for the hold time of the disk after each write, as a gateway does whose
// credit is one write. It returns the highest size of the log, in segments.
func overwriteWithinCredits(t *testing.T, f *testdisk.Fixture) (maxSegmentCount int64) {
	f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: time.Second})
	for token := range 2000 {
		require.NoError(t, f.PutKey(0, token+1))
		_, holdTime := f.GetRecordSupply()
		time.Sleep(time.Millisecond + holdTime)
		maxSegmentCount = max(maxSegmentCount, f.Log.GetSize()/f.Options.SegmentSize)
	}
	return maxSegmentCount
}

func TestWritesDoNotOutrunCompaction(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const garbageLimit, tolerance = 4, 32 // segments
		require.LessOrEqual(t, overwriteWithinCredits(t, f), int64(garbageLimit+2*tolerance))
		time.Sleep(10 * time.Minute)
		byteCount, holdTime := f.GetRecordSupply()
		require.EqualValues(t, disk.MaxRecordSupply, byteCount)
		require.Zero(t, holdTime)
	})
}

func TestGarbageDoesNotTakeTheLastFreeSpace(t *testing.T) {
	var fs *faultfs.LimitedFS
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		fs.SetFreeBytes(f.Volume.GetLogReserve() + 1<<20)
		time.Sleep(2 * disk.HealthCheckInterval)
		require.Less(t, overwriteWithinCredits(t, f), int64(32))
	}, func(options *disk.Options) {
		fs = faultfs.NewLimited(options.FS, options.Directory, 64<<20)
		options.FS = fs
	})
}

func TestNewDataIsNoDebt(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for index := range 2000 {
			require.NoError(t, f.PutKey(index, 1))
			time.Sleep(time.Millisecond)
			require.Zero(t, f.GetCompactionDebt(), "index=%d", index)
		}
	})
}
