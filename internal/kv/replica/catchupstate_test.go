package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/teststore"
)

// almostFullFS has space for a cursor, but not for a long repair queue.
type almostFullFS struct{ vfs.FS }

func (almostFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 4 << 20, AvailBytes: 2 << 20}, nil
}

func TestCursorIsNotStoredPastUnstoredRepair(t *testing.T) {
	store := teststore.Open(t, almostFullFS{vfs.NewMem()}, format.Version1)
	queue, err := repairqueue.Load(store)
	require.NoError(t, err)
	f := &follower{replica: &replica{store: store, queue: queue}}
	for index := range 4000 {
		f.scheduleRepair(fmt.Sprintf("%01000d", index))
	}
	f.cursors[1].Position = 1
	for range 2 {
		require.ErrorIs(t, f.saveCatchUpState(), disk.ErrFull)
		require.Empty(t, store.State(catchUpStateName))
	}
}
