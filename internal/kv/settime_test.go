package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestLateWriteIsRefusedIfItsKeyHasMovedToSlowerClocks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const groupSize = 4
		c := testnode.Start(t, testnode.Options{ServerCount: groupSize, Configure: func(node *server.NodeOptions) {
			if node.Self >= groupSize {
				node.ReadWallClock = func() time.Time { return time.Now().Add(-time.Hour) }
			}
		}})
		m := newSlotMove(t, c)
		for _, id := range c.AddServers(groupSize, 1) {
			c.Nodes[id].Mover.Close()
		}
		m.layout = c.Nodes[0].Layout.Current()
		gateway := c.Nodes[0].Records
		delayed := gateway.BeginWrite(t.Context(), client.WriteRules{Key: m.key})
		m.startMove(0, 1)
		time.Sleep(3 * record.ReorderingLimit)
		name, _ := recordname.Parse(m.key.Name)
		require.NoError(t, c.Nodes[0].Buckets.RunInScope(t.Context(), moveBucket, name.Key, func() error {
			_, err := gateway.Write(t.Context(), m.key, record.Write{Data: []byte("newer")})
			return err
		}))
		_, err := delayed.Write(t.Context(), m.key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
	})
}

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
