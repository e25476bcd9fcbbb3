package tablestore_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

// An obsolete table of the index counts as free space. A measurement during its deletion must not count it
// again, or the next compaction of a full disk runs into ENOSPC.
func TestMeasurementDuringTheDeletionOfATableDoesNotOverstateTheFreeSpace(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keysPerTable = 100
		sizes := recordSizes{keySize: 1000, headerSize: 60}
		var deletionCount atomic.Int64
		f := testdisk.New(t, func(options *disk.Options) {
			fs := faultfs.NewLimited(options.FS, options.Directory, limitedCapacity)
			*options = disk.Options{Directory: options.Directory, FS: hookfs.Wrap(fs, func(call hookfs.Call) (int, error) {
				size, err := call.Run()
				if call.Operation == hookfs.Remove && strings.HasSuffix(call.Path, ".sst") {
					deletionCount.Add(1)
					time.Sleep(3 * disk.HealthCheckInterval)
				}
				return size, err
			})}
		})
		for tableIndex := 0; deletionCount.Load() == 0; tableIndex++ {
			require.Less(t, tableIndex, 100, "the index has deleted no table")
			for index := range keysPerTable {
				require.NoError(t, sizes.putRecord(f, tableIndex*keysPerTable+index, 0))
			}
			require.NoError(t, f.Checkpoint())
			var maxFreeBytes uint64
			for range 100 {
				time.Sleep(disk.HealthCheckInterval)
				maxFreeBytes = max(maxFreeBytes, f.Stats().FreeBytes)
			}
			require.InDelta(t, f.Stats().FreeBytes, maxFreeBytes, float64(keysPerTable*sizes.keySize/2))
		}
	})
}
