package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/log"
)

// coldKeyCount records of 1 KiB fill about 250 index blocks.
const coldKeyCount = 4000

// runWithColdIndex provides a compacted index, written in random order, that exceeds its cache.
func runWithColdIndex(t *testing.T, test func(*testing.T, *fixture)) {
	cache := pebble.NewCache(1 << 20)
	defer cache.Unref()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range coldKeyCount {
			_, err := f.Put(formatScatteredKey(index), Record{Flags: Marked, Header: make([]byte, 1000)}, generateShard(index, 0), nil)
			require.NoError(t, err)
		}
		f.compactIndex()
		test(t, f)
	}, func(options *Options) {
		*options = Options{FS: options.FS, Directory: options.Directory, Cache: cache, SegmentSize: 16 << 20}
	})
}

func (f *fixture) compactIndex() {
	require.NoError(f.t, f.Checkpoint())
	require.NoError(f.t, f.index.DB.Compact(f.t.Context(), []byte{0}, []byte{0xff}, false))
}

func (f *fixture) countIndexReads(work func()) int {
	before := f.Stats().IndexReads
	work()
	return int(f.Stats().IndexReads - before)
}

func TestAbsentKeysReadNoIndexBlocks(t *testing.T) {
	runWithColdIndex(t, func(t *testing.T, f *fixture) {
		readCount := f.countIndexReads(func() {
			for index := range 1000 {
				records, err := f.Get(formatScatteredKey(coldKeyCount + index))
				require.NoError(t, err)
				require.Empty(t, records)
			}
		})
		require.Less(t, readCount, 50)
	})
}

func TestLogCompactionReadsIndexInOrder(t *testing.T) {
	runWithColdIndex(t, func(t *testing.T, f *fixture) {
		readCount := f.countIndexReads(func() {
			manual := compactor{store: f.Store}
			require.NoError(t, manual.compactSegments([]log.Span{f.findSegment(0).Span}))
		})
		require.Less(t, readCount, coldKeyCount/4)
	})
}

func TestIndexCompactionReadsAheadOnRotatingDisk(t *testing.T) {
	runWithColdIndex(t, func(t *testing.T, f *fixture) {
		f.makeRotating(testSeekTime)
		for index := range 20 {
			records, err := f.Get(formatScatteredKey(index))
			require.NoError(t, err)
			_, err = f.ReadShard(t.Context(), formatScatteredKey(index), records[0], Client)
			require.NoError(t, err)
			require.NoError(t, f.Remove(formatScatteredKey(index), Version{}))
		}
		require.True(t, f.IsRotating())
		require.Less(t, f.countIndexReads(f.compactIndex), 60)
		keyCount := 0
		require.NoError(t, f.Scan("", "", func(string, []Record) (string, bool) {
			keyCount++
			return "", true
		}))
		require.Equal(t, coldKeyCount-20, keyCount)
	})
}
