package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/testutil/testnode"
)

// All peers restart while the gateway is frozen, so it can only assume a freeze, and assumes a shorter one.
// The request has no signing time, like that of a presigned URL.
func TestWriteFromBeforeAFreezeOfUnknownDurationIsRefused(t *testing.T) {
	for _, reconnectionDelay := range []time.Duration{0, 2 * time.Second, 3 * time.Second} {
		requireRefusalAfterAssumedFreeze(t, reconnectionDelay, false)
	}
}

func TestUploadWhoseEndIsReadAfterAFreezeOfUnknownDurationIsRefused(t *testing.T) {
	requireRefusalAfterAssumedFreeze(t, 5*time.Second, true)
}

func requireRefusalAfterAssumedFreeze(t *testing.T, reconnectionDelay time.Duration, readsBodyAfterReconnection bool) {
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
		ctx := gateway.Records.BeginRequest(t.Context())
		write := gateway.Records.BeginWrite(ctx, client.WriteRules{Key: key})
		time.AfterFunc(reconnectionDelay, func() { c.Network.Resume(c.Address(0)) })
		if readsBodyAfterReconnection {
			// The body continues for so long that the freeze is not at the request's start or end.
			for range 30 {
				time.Sleep(500 * time.Millisecond)
				sendtime.FindRequest(ctx).RecordBodyWait(500*time.Millisecond, 1)
			}
		}
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		// With the longest delay, the write can also use up its attempts. ErrTooLate wraps ErrUnavailable.
		require.ErrorIs(t, err, record.ErrUnavailable, "reconnectionDelay=%v", reconnectionDelay)
		time.Sleep(5 * time.Second)
		requireText(t, c, key, "newer")
	})
}
