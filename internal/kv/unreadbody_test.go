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

// The whole body is in the kernel's buffer from the start, but the handler reads it only after a
// partition has ended.
func TestPredecessorIsJudgedByTheAgeOfAnUnreadBody(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gatewayIndex := (holder + 1) % len(c.Nodes)
		gateway := c.Nodes[gatewayIndex]
		stalls := gateway.Transport.Clock().Stalls()
		startTime := time.Now()
		arrival := stalls.BeginArrival(stalls.Now())
		ctx := sendtime.WithRequest(t.Context(), sendtime.NewRequest(arrival, sendtime.Signature{}))
		write := gateway.Records.BeginWrite(ctx, client.WriteRules{Key: key})

		c.Network.Pause(c.Address(gatewayIndex))
		time.Sleep(record.ReorderingLimit + 300*time.Millisecond)
		writeText(t, c.Nodes[holder].Records, key, "newer")
		c.Network.ClearFaults()
		time.Sleep(time.Second)

		arrival.Complete(time.Since(startTime))
		_, err := write.Write(ctx, key, record.Write{ETag: "late", Data: []byte("late")})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}
