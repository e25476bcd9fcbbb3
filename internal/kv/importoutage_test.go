package kv_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

func TestImporterThatDoesNotReachTheSourceDelaysNoWriteForLong(t *testing.T) {
	for _, cutDuration := range []time.Duration{0, 2 * time.Second} {
		runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
			m := newSlotMove(t, c)
			c.AddServers(4, 1)
			for _, added := range c.Nodes[4:] {
				added.Mover.Close()
			}
			time.Sleep(time.Minute)
			m.layout = c.Nodes[0].Layout.Current()
			writeText(t, c.Nodes[0].Records, m.key, "old")
			m.startMove(0, len(m.layout.Sets)-1)
			importer := c.Nodes[0].Records.FindHolder(m.key)
			require.GreaterOrEqual(t, importer, 4)
			for _, peer := range []int{1, 2, 3} {
				c.Network.SetBlackhole(c.Address(importer), c.Address(peer), true)
				c.Network.SetBlackhole(c.Address(peer), c.Address(importer), true)
			}
			defer c.Network.ClearFaults()
			time.Sleep(cutDuration)
			name, _ := recordname.Parse(m.key.Name)
			startTime := time.Now()
			_, err := c.Nodes[0].Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: name.Key, Body: object.Body{Reader: strings.NewReader("")}})
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 1500*time.Millisecond)
		})
	}
}
