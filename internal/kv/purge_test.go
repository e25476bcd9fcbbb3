package kv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func purgeTombstones(t *testing.T, c *testnode.Cluster) int {
	t.Helper()
	purgedCount, err := c.Nodes[0].Replicas.Purge(t.Context(), 0, func(revisioned.Record) bool { return true })
	require.NoError(t, err)
	return purgedCount
}

func TestSetRestartsAfterAPurgeWithLostDisks(t *testing.T) {
	for _, test := range []struct{ serverCount, parityCount, replacedCount, rolledBackCount, stoppedCount int }{
		{serverCount: 16, parityCount: 4, replacedCount: 2, stoppedCount: 4},
		{serverCount: 16, parityCount: 4, replacedCount: 1, rolledBackCount: 3, stoppedCount: 4},
		{serverCount: 8, parityCount: 3, replacedCount: 3},
		{serverCount: 8, parityCount: 3, rolledBackCount: 3},
		{serverCount: 12, parityCount: 4, replacedCount: 4},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				c := testnode.Start(t, testnode.Options{ServerCount: test.serverCount, ParityCount: test.parityCount})
				deleted, kept := record.Key{Name: "Deleted"}, record.Key{Name: "Kept"}
				writeText(t, c.Nodes[0].Records, deleted, "old")
				time.Sleep(3 * time.Second)
				snapshots := map[int]*vfs.MemFS{}
				for index := range test.rolledBackCount {
					server := test.replacedCount + index
					snapshots[server] = c.FS(server).CrashClone(vfs.CrashCloneCfg{})
				}
				writeText(t, c.Nodes[0].Records, kept, "kept")
				_, err := c.Nodes[0].Records.Write(t.Context(), deleted, record.Write{Delete: true})
				require.NoError(t, err)
				time.Sleep(3 * time.Second)
				require.Equal(t, 1, purgeTombstones(t, c))

				c.Close()
				for server := range test.replacedCount {
					require.NoError(t, c.FS(server).RemoveAll(testnode.DiskPath(0)+"/identity"))
				}
				for server, snapshot := range snapshots {
					c.SetFS(server, snapshot)
				}
				for server := range test.serverCount - test.stoppedCount {
					c.Restart(server)
				}
				time.Sleep(3 * time.Second)
				for server := range test.replacedCount {
					c.ReplaceDisk(server, 0)
				}
				time.Sleep(30 * time.Second)
				requireText(t, c, kept, "kept")
				writeText(t, c.Nodes[0].Records, kept, "new")
				_, err = c.Nodes[0].Records.Get(t.Context(), deleted, false)
				require.ErrorIs(t, err, record.ErrNotFound)
			})
		})
	}
}

// The mark of the tombstone omits a slow disk, which is then asked for a write that no disk has any more.
func TestPurgedTombstoneMakesNoPeerLag(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		writeText(t, c.Nodes[holder].Records, key, "old")
		time.Sleep(3 * time.Second)
		c.Network.SetBlackhole(c.Address((holder+1)%4), c.Address(holder), true)
		_, err := c.Nodes[holder].Records.Write(t.Context(), key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(1100 * time.Millisecond) // A mark waits 1 s for the last acknowledgment.
		c.Network.ClearFaults()
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, 1, purgeTombstones(t, c))
		require.Zero(t, c.Nodes[holder].Replicas.FindLaggingPeers(t.Context())[key.Set])
	})
}
