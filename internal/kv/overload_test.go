package kv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

func findKeyOfHolder(c *testnode.Cluster, holder int) record.Key {
	for index := 0; ; index++ {
		if key := (record.Key{Name: fmt.Sprint("Key", index)}); c.Nodes[0].Records.FindHolder(key) == holder {
			return key
		}
	}
}

func measureWrite(t *testing.T, c *testnode.Cluster, key record.Key) time.Duration {
	startTime := time.Now()
	_, err := c.Nodes[0].Records.Write(t.Context(), key, record.Write{})
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestWritesAvoidAnOverloadedHolder(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		const overloaded, delay = 3, 20 * time.Millisecond
		key := findKeyOfHolder(c, overloaded)
		for peer := range c.Nodes {
			c.Network.SetLink(c.Address(overloaded), c.Address(peer), memnet.Link{Delay: delay})
		}
		require.Greater(t, measureWrite(t, c, key), delay)
		time.Sleep(4 * time.Second)
		for _, node := range c.Nodes {
			require.NotEqual(t, overloaded, node.Records.FindHolder(key))
		}
		measureWrite(t, c, key) // revokes the lock
		require.Less(t, measureWrite(t, c, key), delay)
	})
}

func TestWriteFailsOverFromAStalledHolder(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		const stalled = 3
		key := findKeyOfHolder(c, stalled)
		measureWrite(t, c, key)
		time.Sleep(time.Second)
		c.Network.Pause(c.Address(stalled))
		defer c.Network.Resume(c.Address(stalled))
		for _, node := range c.Nodes {
			go node.Records.Get(t.Context(), key, false) //nolint:errcheck // Under load, every server has a pending call.
		}
		require.Less(t, measureWrite(t, c, key), 240*time.Millisecond)
	})
}
