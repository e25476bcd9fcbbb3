package kv_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// runWithCorruptRevision stops a set of 8 disks, half of which have an unmarked revision of key with a corrupt shard.
// Earlier releases indexed such entries after a power loss.
func runWithCorruptRevision(t *testing.T, test func(t *testing.T, c *testnode.Cluster, key, otherKey record.Key)) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		key, otherKey := record.Key{Name: "Key"}, record.Key{Name: "OtherKey"}
		writeText(t, c.Nodes[0].Records, key, "acknowledged")
		writeText(t, c.Nodes[0].Records, otherKey, "acknowledged")
		c.WaitUntilHealthy()
		for _, node := range c.Nodes {
			node.Transport.Close()
		}
		for index, node := range c.Nodes[:4] {
			store := node.Replicas.Store(0)
			records, err := store.Get(key.Name)
			require.NoError(t, err)
			interrupted := records[0]
			interrupted.Revision.Sequence++
			interrupted.Flags &^= revisioned.Marked | revisioned.HasBody
			end, err := store.Put(key.Name, interrupted, make([]byte, interrupted.ShardSize), nil)
			require.NoError(t, errors.Join(err, store.Checkpoint()))
			segment := store.Log.FindSegment(end - 1)
			path, err := store.Volume.FindStoredPath(segment.Path)
			require.NoError(t, errors.Join(err, faultfs.FlipByte(c.FS(index), path, int64(end-1-segment.Start))))
		}
		for index := range c.Nodes {
			c.Stop(index)
		}
		test(t, c, key, otherKey)
	})
}

func restartServers(c *testnode.Cluster, serverCount int) {
	for index := range serverCount {
		c.Restart(index)
	}
	time.Sleep(10 * time.Second)
}

func TestUndecidableRevisionMakesOnlyItsKeyUnavailable(t *testing.T) {
	runWithCorruptRevision(t, func(t *testing.T, c *testnode.Cluster, key, otherKey record.Key) {
		restartServers(c, 8)
		requireText(t, c, otherKey, "acknowledged")
		c.Stop(7)
		restartServers(c, 7)
		requireText(t, c, otherKey, "acknowledged")
		_, err := c.Nodes[0].Records.Get(t.Context(), key, true)
		require.ErrorIs(t, err, record.ErrUnavailable, "the corrupt revision may have been acknowledged")
		writeText(t, c.Nodes[0].Records, key, "new")
		requireText(t, c, key, "new")
	})
}

func TestCorruptRevisionIsNotCopiedWhileADiskIsAbsent(t *testing.T) {
	runWithCorruptRevision(t, func(t *testing.T, c *testnode.Cluster, key, _ record.Key) {
		restartServers(c, 7)
		for _, node := range c.Nodes[4:7] {
			records, err := node.Replicas.Store(0).Get(key.Name)
			require.NoError(t, err)
			require.Len(t, records, 1)
			require.False(t, node.Replicas.Status(0).Voting)
		}
	})
}
