package tablestore_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

// coldKeyCount records of 1 KiB fill about 250 index blocks.
const coldKeyCount = 4000

// runWithColdIndex provides a compacted index, written in random order, that exceeds its cache.
func runWithColdIndex(t *testing.T, test func(*testing.T, *testdisk.Fixture)) {
	cache := pebble.NewCache(1 << 20)
	defer cache.Unref()
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for index := range coldKeyCount {
			_, err := f.Put(testdisk.FormatScatteredKey(index), revisioned.Record{Flags: revisioned.Marked, Header: testbytes.Generate(index, 1000)}, testdisk.GenerateShard(index, 0), nil)
			require.NoError(t, err)
		}
		compactIndex(f)
		test(t, f)
	}, func(options *disk.Options) {
		*options = disk.Options{FS: options.FS, Directory: options.Directory, Cache: cache, SegmentSize: 16 << 20}
	})
}

func compactIndex(f *testdisk.Fixture) {
	require.NoError(f.T, f.Checkpoint())
	require.NoError(f.T, f.CompactIndex(f.T.Context()))
}

func countIndexReads(f *testdisk.Fixture, work func()) int {
	before := f.Stats().IndexReads
	work()
	return int(f.Stats().IndexReads - before)
}

func TestAbsentKeysReadNoIndexBlocks(t *testing.T) {
	runWithColdIndex(t, func(t *testing.T, f *testdisk.Fixture) {
		readCount := countIndexReads(f, func() {
			for index := range 1000 {
				records, err := f.Get(testdisk.FormatScatteredKey(coldKeyCount + index))
				require.NoError(t, err)
				require.Empty(t, records)
			}
		})
		require.Less(t, readCount, 50)
	})
}

func TestLogCompactionReadsIndexInOrder(t *testing.T) {
	runWithColdIndex(t, func(t *testing.T, f *testdisk.Fixture) {
		readCount := countIndexReads(f, func() {
			require.NoError(t, f.CompactSegment(f.Log.FindSegment(0).Span))
		})
		require.Less(t, readCount, coldKeyCount/4)
	})
}

func TestIndexCompactionReadsAheadOnRotatingDisk(t *testing.T) {
	runWithColdIndex(t, func(t *testing.T, f *testdisk.Fixture) {
		f.MakeRotating(testdisk.SeekTime)
		for index := range 20 {
			records, err := f.Get(testdisk.FormatScatteredKey(index))
			require.NoError(t, err)
			_, err = f.ReadShard(t.Context(), testdisk.FormatScatteredKey(index), records[0], disk.Client)
			require.NoError(t, err)
			require.NoError(t, f.Remove(testdisk.FormatScatteredKey(index), revisioned.Revision{}))
		}
		require.True(t, f.IsRotating())
		require.Less(t, countIndexReads(f, func() { compactIndex(f) }), 60)
		keyCount := 0
		require.NoError(t, f.Scan("", "", func(string, []revisioned.Record) (string, bool) {
			keyCount++
			return "", true
		}))
		require.Equal(t, coldKeyCount-20, keyCount)
	})
}
