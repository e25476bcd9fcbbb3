package replica_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestDropWaitsForAWriteThatPrecedesItsLayout(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
		for _, node := range c.Nodes {
			node.Mover.Close()
		}
		node := c.Nodes[0]
		key := node.Objects.LocateObject("bucket", "key")
		layout := c.Topology.NewDraft()
		require.NoError(t, layout.StartMove(key.Set, 1-key.Set, []topology.Slot{layout.LocateSlot("bucket", "key")}))
		require.NoError(t, layout.CompleteMove(layout.Epoch, 0, time.Now()))
		node.Layout.Install(layout)
		node.Disks.WaitForStoredEpoch(t.Context(), layout.Epoch, time.Minute)

		store := node.Replicas.Store(key.Set)
		written := disk.Record{Version: disk.Version{Token: node.Replicas.View(key.Set).AllocateToken(0)}, Flags: disk.Tombstone}
		results := make(chan error, 1)
		require.NoError(t, node.Replicas.GetLockTable(key.Set).AcceptWrite(key.Name, 0, written.Version, func() error {
			go func() {
				results <- node.Replicas.DropForeignRecords(t.Context(), key.Set, func(string, disk.Record) {})
			}()
			// The drop waits for a mutex, which stops the virtual clock. A drop that does not wait finishes during these yields.
			for yieldCount := 0; yieldCount < 100_000 && len(results) == 0; yieldCount++ {
				runtime.Gosched()
			}
			_, err := store.Put(key.Name, written, nil, nil)
			return err
		}))
		require.NoError(t, <-results)
		records, err := store.Get(key.Name)
		require.NoError(t, err)
		require.Empty(t, records)
	})
}
