package purge_test

import (
	"context"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/purge"
	"skerry/internal/kv/record"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testvoter"
)

type unlimitedPacer struct{}

func (unlimitedPacer) RunStep(_ context.Context, work func()) { work() }

// interceptedWrites calls beforePut between the voter's checks of a write and its storage.
type interceptedWrites struct {
	voter.WriteTracker
	beforePut func()
}

func (w *interceptedWrites) PutRecord(key string, record revisioned.Record, shard []byte, acknowledged diskset.Mask, done func(error)) error {
	w.beforePut()
	return w.WriteTracker.PutRecord(key, record, shard, acknowledged, done)
}

// listNamesInFirstSet returns the record names of objects in set 0, each in a different slot.
func listNamesInFirstSet(layout *topology.Topology, count int) (names []string) {
	isUsed := map[topology.Slot]bool{}
	for index := 0; len(names) < count; index++ {
		key := strconv.Itoa(index)
		if slot := layout.LocateSlot("bucket", key); layout.GetSlotOwner(slot) == 0 && !isUsed[slot] {
			isUsed[slot] = true
			names = append(names, recordname.FormatObject("bucket", key))
		}
	}
	return names
}

// moveSlotAway installs a layout in which set 0 must drop the slot of name.
func moveSlotAway(t *testing.T, tracker *topology.Tracker, name string) {
	layout := tracker.Current().NewDraft()
	slot, _ := record.FindSlot(layout, name)
	require.NoError(t, layout.StartMove(0, 1, []topology.Slot{slot}))
	require.NoError(t, layout.CompleteMove(layout.Epoch, 0, time.Now()))
	tracker.Install(layout)
}

func requireRevisionCount(t *testing.T, store *disk.Store, name string, expected int) {
	records, err := store.Get(name)
	require.NoError(t, err)
	require.Len(t, records, expected)
}

func TestDropRemovesOnlyTheMovedSlot(t *testing.T) {
	testvoter.Run(t, func(t *testing.T, options voter.Options) {
		v := testvoter.OpenJoined(t, options)
		names := listNamesInFirstSet(options.Layout.Current(), 2)
		for _, name := range names {
			require.NoError(t, testvoter.StoreRevision(t.Context(), v, name, 8, revisioned.Marked))
		}
		moveSlotAway(t, options.Layout, names[0])
		var dropped []string
		observeDrop := func(key string, _ revisioned.Record) { dropped = append(dropped, key) }
		require.NoError(t, purge.NewPurger(v, options.Layout, unlimitedPacer{}).DropForeignRecords(t.Context(), observeDrop))
		require.Equal(t, names[:1], dropped)
		requireRevisionCount(t, options.Store, names[0], 0)
		requireRevisionCount(t, options.Store, names[1], 1)
	})
}

func TestDropWaitsForAWriteThatPrecedesItsLayout(t *testing.T) {
	testvoter.Run(t, func(t *testing.T, options voter.Options) {
		writes := &interceptedWrites{WriteTracker: options.Writes}
		options.Writes = writes
		v := testvoter.OpenJoined(t, options)
		purger := purge.NewPurger(v, options.Layout, unlimitedPacer{})
		name := listNamesInFirstSet(options.Layout.Current(), 1)[0]
		results := make(chan error, 1)
		writes.beforePut = func() {
			moveSlotAway(t, options.Layout, name)
			// Otherwise the drop would begin with this fsync, and could be late without waiting for the write.
			require.NoError(t, v.SyncLayoutEpoch(t.Context(), options.Layout.Current().Epoch))
			go func() { results <- purger.DropForeignRecords(t.Context(), func(string, revisioned.Record) {}) }()
			// The drop waits for a mutex, which stops the virtual clock. A drop that does not wait finishes during these yields.
			for yieldCount := 0; yieldCount < 100_000 && len(results) == 0; yieldCount++ {
				runtime.Gosched()
			}
		}
		require.NoError(t, testvoter.StoreRevision(t.Context(), v, name, 8, revisioned.Tombstone))
		require.NoError(t, <-results)
		requireRevisionCount(t, options.Store, name, 0)
	})
}
