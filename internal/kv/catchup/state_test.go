package catchup

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/teststore"
)

func TestCursorIsNotStoredPastUnstoredRepair(t *testing.T) {
	// The disk has space for a cursor, but not for a long repair queue.
	fs := faultfs.WithDiskUsage(vfs.NewMem(), func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: 4 << 20, AvailBytes: 2 << 20} })
	store := teststore.Open(t, fs, format.Newest)
	queue, err := repairqueue.Load(store)
	require.NoError(t, err)
	f := &Follower{localDisk: localDisk{store: store}, queue: queue}
	for index := range 4000 {
		queue.Add(repairqueue.Item{Kind: repairqueue.Record, Key: fmt.Sprintf("%01000d", index)}, repairqueue.Selection{})
	}
	f.cursors[1].Position = 1
	for range 2 {
		require.ErrorIs(t, f.saveCatchUpState(), disk.ErrFull)
		require.Empty(t, store.State(catchUpStateName))
	}
}
