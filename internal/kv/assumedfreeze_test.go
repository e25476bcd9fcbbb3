package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
)

// All peers restart while the gateway is frozen, so it can only assume a freeze, and assumes a shorter one.
// The request has no signing time, like that of a presigned URL.
func TestWriteFromBeforeAFreezeOfUnknownDurationIsRefused(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, gateway := record.Key{Name: "Key"}, c.Nodes[0]
		c.Network.Pause(c.Address(0))
		for peer := 1; peer < len(c.Nodes); peer++ {
			c.Restart(peer)
		}
		time.Sleep(30 * time.Second)
		writeText(t, c.Nodes[1].Records, key, "newer")
		time.Sleep(30 * time.Second)

		// A frozen clock does not advance, so a request from before the freeze has an age of 0 at its end.
		stalls := gateway.Transport.Clock().Stalls()
		resumedAt := stalls.Now()
		write := gateway.Records.BeginWrite(t.Context(), client.WriteRules{Key: key})
		c.Network.Resume(c.Address(0))
		require.Eventually(t, func() bool { return stalls.SumStallsSince(resumedAt) > 0 }, 10*time.Second, 10*time.Millisecond)
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}
