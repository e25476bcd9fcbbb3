package tablestore_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/log"
	"skerry/internal/testutil/modeldisk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

// uncachedKeyCount records fill about 700 blocks of the index. As in a batch of a large disk, the keys of one segment
// are too far apart there for read-ahead.
const uncachedKeyCount = 10_000

func putLongRecord(f *testdisk.Fixture, index int, token uint64) {
	record := revisioned.Record{Revision: revisioned.Revision{Token: token}, Flags: revisioned.Marked, Header: testbytes.Generate(index, 1000)}
	_, err := f.Put(testdisk.FormatScatteredKey(index), record, nil, nil)
	require.NoError(f.T, err)
}

// runWithUncachedIndex provides a modelled hard disk with memory for a tenth of its index, whose keys were written in random order.
func runWithUncachedIndex(t *testing.T, test func(*testing.T, *testdisk.Fixture)) {
	cache := pebble.NewCache(1 << 20)
	defer cache.Unref()
	model := modeldisk.New()
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for index := range uncachedKeyCount {
			putLongRecord(f, index, 1)
		}
		compactIndex(f)
		testdisk.WaitForMaintenance()
		require.NoError(t, f.Close())
		model.DropPageCache()
		f.Open()
		test(t, f)
	}, func(options *disk.Options) {
		fs := modeldisk.Mount(vfs.NewMem(), map[string]*modeldisk.Disk{options.Directory: model})
		*options = disk.Options{FS: fs, Directory: options.Directory, Cache: cache, SegmentSize: 16 << 10, IndexMemoryBytes: 1 << 20}
	}, testdisk.UseHardDisk, testdisk.UseMasterKey)
}

// compactFirstSegments compacts about 600 entries.
func compactFirstSegments(f *testdisk.Fixture) error {
	var selected []log.Span
	for _, segment := range f.Log.ListSegments()[:32] {
		selected = append(selected, segment.Span)
	}
	return f.CompactSegment(selected...)
}

func TestLookupFromMemoryRefusesInsteadOfSeeking(t *testing.T) {
	runWithUncachedIndex(t, func(t *testing.T, f *testdisk.Fixture) {
		countRefusals := func(firstIndex int) (count int) {
			for index := range 1000 {
				records, err := f.GetFromMemory(testdisk.FormatScatteredKey(firstIndex + index))
				if err != nil {
					require.Equal(t, errcode.IndexNotCached, err)
					count++
				} else {
					require.Equal(t, firstIndex == 0, len(records) == 1)
				}
			}
			return count
		}
		startTime := time.Now()
		require.InDelta(t, 900, countRefusals(0), 90)
		require.Less(t, countRefusals(uncachedKeyCount), 30, "expected the filters to answer for absent keys")
		require.Zero(t, time.Since(startTime))
		require.NoError(t, f.Err())
	})
}

func TestCompactionReadsAnUncachedIndexSequentially(t *testing.T) {
	runWithUncachedIndex(t, func(t *testing.T, f *testdisk.Fixture) {
		previousCount, startTime := f.Stats().IndexSeeks, time.Now()
		require.NoError(t, compactFirstSegments(f))
		t.Logf("seekCount=%d duration=%v", f.Stats().IndexSeeks-previousCount, time.Since(startTime))
		require.Less(t, f.Stats().IndexSeeks-previousCount, uint64(100))
	})
}

func TestPrefetchedRowsFollowConcurrentWrites(t *testing.T) {
	runWithUncachedIndex(t, func(t *testing.T, f *testdisk.Fixture) {
		isCompacted := make(chan bool, 1)
		go func() { isCompacted <- assert.NoError(t, compactFirstSegments(f)) }()
		random, tokens := rand.New(rand.NewPCG(1, 2)), map[int]uint64{}
		requireLatestTokens := func() {
			for index, token := range tokens {
				records, err := f.Get(testdisk.FormatScatteredKey(index))
				require.NoError(t, err)
				require.Len(t, records, 1)
				require.Equal(t, token, records[0].Revision.Token, "key index=%d", index)
			}
		}
		for token := uint64(2); len(isCompacted) == 0; token++ {
			// The first segments have these keys, and their rows are spread over the whole index.
			for range 50 {
				index := random.IntN(200)
				tokens[index] = token
				putLongRecord(f, index, token)
			}
			require.NoError(t, f.Checkpoint())
			requireLatestTokens()
		}
		requireLatestTokens()
		require.EqualValues(t, uncachedKeyCount, f.Stats().RecordCount)
	})
}
