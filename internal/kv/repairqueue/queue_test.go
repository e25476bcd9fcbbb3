package repairqueue

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/teststore"
	"skerry/internal/testutil/virtualtime"
)

func loadQueue(t *testing.T, store *disk.Store) *Queue {
	queue, err := Load(store)
	require.NoError(t, err)
	return queue
}

func selectID(firstByte byte) Selection { return SelectOne(disk.ExtentID{firstByte}) }

func TestEntryReportedDuringItsRepairIsKept(t *testing.T) {
	queue := loadQueue(t, teststore.Open(t, vfs.NewMem(), format.Newest))
	item := Item{Kind: Extents, Key: "key"}
	queue.Add(item, selectID(1))
	entry := queue.ListDue(Extents, 1)[0]
	queue.Add(item, selectID(2))
	queue.Remove(entry)

	entry = queue.ListDue(Extents, 1)[0]
	assert.Equal(t, Selection{IDs: []disk.ExtentID{{1}, {2}}}, entry.Verify)
	queue.Remove(entry)
	assert.Zero(t, queue.CountPending(Extents))
}

func TestUnmarkedRevisionIsDamageOnlyAfterRepeatedAttempt(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		queue := loadQueue(t, teststore.Open(t, vfs.NewMem(), format.Newest))
		item := Item{Kind: Record, Key: "key"}
		failure := Failure{Revision: revisioned.Revision{Token: 1}, IsUnmarked: true, MayBeCommitted: true}
		queue.AddFailure(item, failure)
		queue.AddFailure(item, failure)
		assert.Zero(t, queue.CountPending(Record))
		assert.Empty(t, queue.ListDue(Record, 1))

		time.Sleep(minRetryDelay)
		assert.Len(t, queue.ListDue(Record, 1), 1)
		queue.AddFailure(item, failure)
		assert.True(t, queue.List(Record)[0].IsUnrepairable())

		failure.Revision.Token++
		queue.AddFailure(item, failure)
		assert.Zero(t, queue.CountPending(Record))
	})
}

func TestEntriesAndOverflowSurviveRestart(t *testing.T) {
	for _, version := range []format.Version{format.OldestWritable, format.Newest} {
		store := teststore.Open(t, vfs.NewMem(), version)
		queue := loadQueue(t, store)
		queue.Add(Item{Kind: Extents, Key: "one"}, selectID(1))
		for index := range byte(maxSelectedIDs + 1) {
			require.True(t, queue.Add(Item{Kind: Extents, Key: "many"}, selectID(index)))
		}
		for _, kind := range []Kind{Record, Extents} {
			for index := range Capacity + 1 {
				queue.AddFailure(Item{Kind: kind, Key: fmt.Sprint(index)}, Failure{Err: errors.New("no sources")})
			}
			assert.False(t, queue.Add(Item{Kind: kind, Key: "refused"}, Selection{}))
			queue.Remove(*queue.entries[kind]["0"])
		}
		require.NoError(t, queue.Save())

		queue = loadQueue(t, store)
		assert.Equal(t, Capacity, queue.CountPending(Record))
		assert.Equal(t, Capacity, queue.CountPending(Extents))
		assert.Equal(t, selectID(1), queue.entries[Extents]["one"].Verify)
		assert.Equal(t, Selection{IncludesAll: true}, queue.entries[Extents]["many"].Verify)
	}
}

func TestQueueOfFormatVersion1IsLoaded(t *testing.T) {
	store := teststore.Open(t, vfs.NewMem(), format.Newest)
	id := disk.ExtentID{1}
	require.NoError(t, store.SetState(version1RecordStateName, []byte("\x01\x01\x03key\x01")))
	require.NoError(t, store.SetState(version1ExtentsStateName, append([]byte("\x01\x00\x02\x03all\x01\x00\x03one\x00\x01"), id[:]...)))
	queue := loadQueue(t, store)
	assert.Contains(t, queue.entries[Record], "key")
	assert.Equal(t, 2, queue.CountPending(Record), "the entry and the overflow")
	assert.Equal(t, 2, queue.CountPending(Extents))
	assert.Equal(t, selectID(1), queue.entries[Extents]["one"].Verify)
	assert.Equal(t, Selection{IncludesAll: true}, queue.entries[Extents]["all"].Verify)
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte("\x01\x01\x03key"), []byte("\x01\x00\x01\x03key\x01\x00"))
	f.Add([]byte("\x01\x05"), []byte{})
	store := teststore.Open(f, vfs.NewMem(), format.Newest)
	f.Fuzz(func(t *testing.T, records, extents []byte) {
		if errors.Join(store.SetState(version1RecordStateName, records), store.SetState(version1ExtentsStateName, extents)) != nil {
			t.Skip("the store is busy")
		}
		if queue, err := Load(store); err != nil {
			assert.Equal(t, 1, queue.CountPending(Record), "an undecodable queue must cause a scan")
			assert.Equal(t, 1, queue.CountPending(Extents), "an undecodable queue must cause a scan")
		}
	})
}

func TestFullDiskStoresLargeQueueAsOverflow(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 16 << 20})
	store := teststore.Open(t, fs, format.Newest)
	queue := loadQueue(t, store)
	for index := range Capacity {
		queue.Add(Item{Kind: Extents, Key: fmt.Sprintf("%1000d", index)}, selectID(1))
	}
	require.NoError(t, queue.Save())
	assert.Less(t, len(store.State(stateName)), 100)
	queue = loadQueue(t, store)
	assert.Equal(t, 1, queue.CountPending(Extents))
	assert.Equal(t, 1, queue.CountPending(CorruptShard))
}

func TestDamageReportsSurviveADestroyedSectorAsScans(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := teststore.Open(t, fs, format.Newest)
	queue := loadQueue(t, store)
	queue.Add(Item{Kind: Extents, Key: "key"}, selectID(1))
	require.NoError(t, errors.Join(queue.Save(), store.Sync(t.Context()), store.Checkpoint()))
	end := store.Log.SealGroup()
	require.NoError(t, errors.Join(store.SetState("interrupted", []byte("value")), store.Sync(t.Context())))
	segment, image := store.Log.FindSegment(end), fs.CrashClone(vfs.CrashCloneCfg{})
	path, err := store.Volume.FindStoredPath(segment.Path)
	require.NoError(t, errors.Join(err, faultfs.FlipByte(image, path, int64(end-segment.Start))))

	recovered, err := disk.Open(disk.Options{FS: image, Directory: "/disk"})
	require.NoError(t, err)
	defer recovered.Close()
	require.Empty(t, recovered.State(stateName))
	queue = loadQueue(t, recovered)
	assert.NotZero(t, queue.overflowTimes[Extents])
	assert.NotZero(t, queue.overflowTimes[CorruptShard])
	assert.Zero(t, queue.overflowTimes[Record])
}
