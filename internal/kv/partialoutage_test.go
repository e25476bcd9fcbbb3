package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
)

func TestSetWithoutWriteQuorumAccumulatesNoRevisions(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		key := findKeyOfHolder(c, 0)
		writeText(t, c.Nodes[0].Records, key, "old")
		for _, node := range c.Nodes[5:] {
			store := node.Replicas.Store(key.Set)
			node.Replicas.Detach(key.Set)
			defer node.Replicas.Attach(store)
		}
		for range 3 {
			_, err := c.Nodes[0].Records.Write(t.Context(), key, record.Write{Data: []byte("new")})
			require.ErrorIs(t, err, record.ErrUnavailable)
			_, err = c.Nodes[1].Records.Get(t.Context(), key, true)
			require.ErrorIs(t, err, record.ErrUnavailable)
		}
		revisions, err := c.Nodes[0].Replicas.Store(key.Set).Get(key.Name)
		require.NoError(t, err)
		require.LessOrEqual(t, len(revisions), 3, "the committed revision, the failed write and one rewrite")
	})
}

func TestHolderThatLosesItsWriteQuorumDelaysNoWriteForLong(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		const holder = 7
		key := findKeyOfHolder(c, holder)
		writeText(t, c.Nodes[0].Records, key, "old")
		for _, peer := range []int{4, 5, 6} {
			c.Network.SetBlackhole(c.Address(holder), c.Address(peer), true)
			c.Network.SetBlackhole(c.Address(peer), c.Address(holder), true)
		}
		require.Less(t, measureWrite(t, c, key), 1500*time.Millisecond)
	})
}
