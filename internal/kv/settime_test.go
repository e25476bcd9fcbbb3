package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// Half of the clocks are ahead. They are the gateway's median, but not that of a holder which misses two of them.
func TestLateWriteIsRefusedIfItsHolderSeesAnEarlierMedian(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const holder, firstAheadServer = 1, 4
		c := testnode.Start(t, testnode.Options{Configure: func(node *server.NodeOptions) {
			if node.Self >= firstAheadServer {
				node.ReadWallClock = func() time.Time { return time.Now().Add(30 * time.Second) }
			}
		}})
		for _, peer := range []int{6, 7} {
			c.Network.SetBlackhole(c.Address(holder), c.Address(peer), true)
			c.Network.SetBlackhole(c.Address(peer), c.Address(holder), true)
		}
		gateway := c.Nodes[0].Records
		key := findKeyOfHolder(c, holder)
		delayed := gateway.BeginWrite(t.Context(), client.WriteRules{Key: key})
		time.Sleep(3 * record.ReorderingLimit)
		modTime, err := gateway.Write(t.Context(), key, record.Write{Data: []byte("newer")})
		require.NoError(t, err)
		require.Greater(t, gateway.GetSetTime(key.Set).Sub(modTime), 20*time.Second)
		_, err = delayed.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
	})
}
