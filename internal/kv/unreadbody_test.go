package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/stall"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
)

// The whole body is in the kernel's buffer from the start, but the handler reads it only after a
// partition has ended. The read of the predecessor is retried until then, and returns a newer version.
func TestPredecessorIsJudgedByTheAgeOfAnUnreadBody(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gatewayIndex := (holder + 1) % len(c.Nodes)
		gateway := c.Nodes[gatewayIndex]
		stalls := gateway.Transport.Clock().Stalls()
		startTime := time.Now()
		arrival := stalls.BeginArrival(stalls.Now())
		ctx, end := gateway.Records.BeginClientWrite(stall.WithArrival(t.Context(), arrival), key)
		defer end()

		c.Network.Pause(c.Address(gatewayIndex))
		time.Sleep(record.ReorderingLimit + 300*time.Millisecond)
		writeText(t, c.Nodes[holder].Records, key, "newer")
		c.Network.ClearFaults()
		time.Sleep(time.Second)

		arrival.Complete(time.Since(startTime))
		_, err := gateway.Records.Write(ctx, key, record.Write{ETag: "late", Data: []byte("late")})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}
