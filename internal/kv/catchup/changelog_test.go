package catchup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/format"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/teststore"
	"skerry/internal/testutil/virtualtime"
)

const (
	allChanges    = catchuppb.PollRequest_ALL_CHANGES
	missedChanges = catchuppb.PollRequest_MISSED_CHANGES
)

// logFixture is the change log of position 0 in a set of four disks.
type logFixture struct {
	*testing.T
	fs         *vfs.MemFS
	missed     *MissedWrites
	start      cursor
	writeCount int
}

func runLogTest(t *testing.T, test func(*logFixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := &logFixture{T: t, fs: vfs.NewCrashableMem()}
		f.trackWrites(teststore.Open(t, f.fs, format.Newest))
		f.start = cursor{Cursor: f.missed.store.Head()}
		test(f)
	})
}

func (f *logFixture) trackWrites(store *disk.Store) {
	f.missed = NewMissedWrites(&quorum.Set{Servers: []int{0, 1, 2, 3}}, store, Limits{MissedWriteCount: 16, ChangePageSize: 8})
}

// restartFrom continues with the disk in image.
func (f *logFixture) restartFrom(image *vfs.MemFS) {
	store, err := disk.Open(disk.Options{FS: image, Directory: "/disk"})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, store.Close()) })
	f.trackWrites(store)
}

func (f *logFixture) copyDisk() *vfs.MemFS {
	require.NoError(f, f.missed.store.Sync(f.Context()))
	return f.fs.CrashClone(vfs.CrashCloneCfg{})
}

// writeKeys stores count new keys, which all disks but those in lacking have acknowledged.
func (f *logFixture) writeKeys(count int, lacking diskset.Mask) (keys []string) {
	for range count {
		f.writeCount++
		keys = append(keys, fmt.Sprintf("%06d", f.writeCount))
		record := revisioned.Record{Revision: revisioned.Revision{Token: 8, Sequence: 1}, Flags: revisioned.Marked}
		require.NoError(f, f.missed.PutRecord(keys[len(keys)-1], record, nil, ^lacking, nil))
	}
	return keys
}

func (f *logFixture) readPage(peer int, mode catchuppb.PollRequest_Mode, after cursor) (keys []string, page pollReply) {
	page, err := f.missed.readChangePage(f.Context(), peer, &catchuppb.PollRequest{Mode: mode, Cursor: encodeCursor(after)})
	require.NoError(f, err)
	require.False(f, page.isReset)
	for _, change := range page.changes {
		keys = append(keys, change.Key)
	}
	return keys, page
}

func (f *logFixture) readAllPages(peer int, mode catchuppb.PollRequest_Mode, after cursor) (keys []string) {
	for {
		pageKeys, page := f.readPage(peer, mode, after)
		keys, after = append(keys, pageKeys...), page.next
		if !page.hasMore {
			return keys
		}
	}
}

func TestPeerWithBacklogReadsOnlyWhatItMissed(t *testing.T) {
	runLogTest(t, func(f *logFixture) {
		var expected []string
		for range 20 {
			f.writeKeys(200, 0)
			expected = append(expected, f.writeKeys(30, diskset.MaskOf(1))...)
		}
		require.Equal(f, expected, f.readAllPages(1, missedChanges, f.start))
	})
}

func TestAbsentPeerDisplacesNoWriteOfAnother(t *testing.T) {
	runLogTest(t, func(f *logFixture) {
		expected := f.writeKeys(3, diskset.MaskOf(1)|diskset.MaskOf(2))
		f.writeKeys(1000, diskset.MaskOf(2))
		changes, _, isTracked := f.missed.readMissed(1, f.start.Position, 8)
		require.True(f, isTracked)
		require.Len(f, changes, len(expected))
		require.LessOrEqual(f, len(f.missed.missed), 16)
	})
}

func TestRestartedPeerSkipsOnlyStoredSpans(t *testing.T) {
	runLogTest(t, func(f *logFixture) {
		backlog := f.writeKeys(40, diskset.MaskOf(1))
		f.writeKeys(1000, 0)
		firstKeys, page := f.readPage(1, missedChanges, f.start)
		// The peer may have lost these together with the cursors that skip them.
		expected := append(backlog[len(firstKeys):], f.writeKeys(20, 0)...)
		require.Equal(f, expected, f.readAllPages(1, allChanges, page.next))

		f.restartFrom(f.copyDisk())
		require.Equal(f, expected, f.readAllPages(1, allChanges, page.next))
	})
}

func TestSpansEndWithTheirRun(t *testing.T) {
	runLogTest(t, func(f *logFixture) {
		f.writeKeys(40, diskset.MaskOf(1))
		image := f.copyDisk()
		f.writeKeys(100, 0)
		_, page := f.readPage(1, missedChanges, f.start)
		require.NotEmpty(f, page.next.acknowledged)

		f.restartFrom(image)
		expected := f.writeKeys(100, diskset.MaskOf(1))
		require.Subset(f, f.readAllPages(1, allChanges, page.next), expected)
	})
}

func TestCursorReportsEveryMissedWrite(t *testing.T) {
	for seed := range uint64(10) {
		runLogTest(t, func(f *logFixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			cursors := [4]cursor{1: f.start, 2: f.start, 3: f.start}
			var expected, actual [4][]string
			for range 1200 {
				lacking := diskset.Mask(random.IntN(16)) & f.missed.peers
				keys := f.writeKeys(1+random.IntN(3), lacking)
				for peer := range lacking.Positions() {
					expected[peer] = append(expected[peer], keys...)
				}
				// Peer 1 keeps up, peer 2 falls behind, and peer 3 exceeds maxSpanCount.
				for peer, period := range []int{1: 2, 2: 30, 3: 1000} {
					if period > 0 && random.IntN(period) == 0 {
						keys, page := f.readPage(peer, missedChanges, cursors[peer])
						actual[peer], cursors[peer] = append(actual[peer], keys...), page.next
						require.LessOrEqual(f, len(decodeSpans([]byte(page.next.acknowledged))), maxSpanCount)
					}
				}
			}
			for peer := range f.missed.peers.Positions() {
				isReported := map[string]bool{}
				for _, key := range append(actual[peer], f.readAllPages(peer, missedChanges, cursors[peer])...) {
					isReported[key] = true
				}
				for _, key := range expected[peer] {
					require.True(f, isReported[key], "seed=%d peer=%d key=%s", seed, peer, key)
				}
			}
		})
	}
}

func FuzzSpans(f *testing.F) {
	f.Add(spanList{{Start: 1, End: 5}, {Start: 300, End: 1 << 40}}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		spans := decodeSpans(input)
		require.Equal(t, spans, decodeSpans(spans.encode()))
	})
}
