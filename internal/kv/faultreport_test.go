package kv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestServersAvoidASlowDiskWithoutReadingIt(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const slowServer = 3
		var slowFS *faultfs.FS
		c := testnode.Start(t, testnode.Options{Configure: func(node *server.NodeOptions) {
			if node.Self == slowServer {
				slowFS = faultfs.New(node.Store.FS)
				node.Store.FS = slowFS
			}
		}})
		writeAndRequireReadable := func(expected bool) {
			for index := range 50 {
				_, err := c.Nodes[0].Records.Write(t.Context(), record.Key{Name: fmt.Sprint("Key", index)}, record.Write{})
				require.NoError(t, err)
				time.Sleep(100 * time.Millisecond)
			}
			for index, node := range c.Nodes {
				set := node.Replicas.Sets().Get(0)
				require.Equal(t, expected, set.ReadablePositions()&set.FindPositions(slowServer) != 0, "server=%d", index)
			}
		}
		clearFault := slowFS.Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: 100 * time.Millisecond})
		writeAndRequireReadable(true)
		clearFault()
		clearFault = slowFS.Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: time.Second})
		writeAndRequireReadable(false)
		clearFault()
		writeAndRequireReadable(true)
	})
}

// Servers 1 and 2 cannot reach server 0. Either would become a second holder of its keys.
func TestGatewayChoosesARelayThatReachesTheHolder(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		for _, peer := range []int{1, 2} {
			c.Network.SetBlackhole(c.Address(0), c.Address(peer), true)
			c.Network.SetBlackhole(c.Address(peer), c.Address(0), true)
		}
		time.Sleep(5 * time.Second)
		relayCounts := map[int]int{}
		for index := range 1000 {
			key := record.Key{Name: fmt.Sprint("Key", index)}
			if c.Nodes[3].Records.FindHolder(key) == 0 {
				relayCounts[c.Nodes[1].Records.FindHolder(key)]++
			}
		}
		require.NotEmpty(t, relayCounts)
		require.Zero(t, relayCounts[0]+relayCounts[1]+relayCounts[2], "relayCounts=%v", relayCounts)
	})
}
