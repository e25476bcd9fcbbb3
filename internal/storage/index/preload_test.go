package index_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/modeldisk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

// keyCount records of 1 KiB fill about 250 blocks of the index.
const keyCount = 4000

// hardDisk is a modelled hard disk whose index exceeds the block cache.
type hardDisk struct {
	*testdisk.Fixture
	model *modeldisk.Disk
}

func runWithHardDisk(t *testing.T, test func(*testing.T, hardDisk)) {
	cache := pebble.NewCache(1)
	defer cache.Unref()
	model := modeldisk.New()
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for index := range keyCount {
			_, err := f.Put(testdisk.FormatScatteredKey(index), revisioned.Record{Header: testbytes.Generate(index, 1000)}, nil, nil)
			require.NoError(t, err)
		}
		require.NoError(t, f.Checkpoint())
		test(t, hardDisk{Fixture: f, model: model})
	}, func(options *disk.Options) {
		fs := modeldisk.Mount(options.FS, map[string]*modeldisk.Disk{options.Directory: model})
		*options = disk.Options{FS: fs, Directory: options.Directory, Cache: cache}
	}, testdisk.UseHardDisk, testdisk.UseMasterKey)
}

func (d hardDisk) reboot() {
	require.NoError(d.T, d.Close())
	d.model.DropPageCache()
	d.Open()
}

// countSlowLookups returns how many of 100 lookups wait for the drive.
func (d hardDisk) countSlowLookups() (count int) {
	for index := range 100 {
		startTime := time.Now()
		records, err := d.Get(testdisk.FormatScatteredKey(index))
		require.NoError(d.T, err)
		require.Len(d.T, records, 1)
		if time.Since(startTime) > 0 {
			count++
		}
	}
	return count
}

func TestOpenReadsTheIndexWithFewSeeks(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, d hardDisk) {
		previousSeekCount := d.model.GetCounters().ReadSeeks
		d.reboot()
		require.Less(t, d.model.GetCounters().ReadSeeks-previousSeekCount, int64(20))
		require.Zero(t, d.countSlowLookups())
	})
}

func TestEvictedIndexIsReadAgain(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, d hardDisk) {
		time.Sleep(time.Second)
		d.model.DropPageCache()
		time.Sleep(40 * time.Second)
		require.InEpsilon(t, d.Stats().IndexBytes, d.Stats().IndexEvictedBytes, 0.01)
		require.Zero(t, d.countSlowLookups())
		time.Sleep(40 * time.Second)
		require.Zero(t, d.Stats().IndexEvictedBytes)
	})
}

func TestOversizedIndexMissesInProportion(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, d hardDisk) {
		d.Options.IndexMemoryBytes = int64(d.Stats().IndexBytes) * 3 / 4
		d.reboot()
		require.InDelta(t, 25, d.countSlowLookups(), 10)
	})
}

func TestIndexWithoutLookupsIsNotReclaimedAsIdle(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, d hardDisk) {
		time.Sleep(time.Second)
		for range 5 {
			d.model.ReclaimIdlePages()
			time.Sleep(time.Minute)
		}
		d.model.ReclaimIdlePages()
		require.Zero(t, d.countSlowLookups())
		for range 5 {
			time.Sleep(40 * time.Second)
			require.Zero(t, d.Stats().IndexEvictedBytes)
			d.model.ReclaimIdlePages()
		}
	})
}
