package kv_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
)

// The failure detector may report a holder between its selection and the start of the call.
func TestCallDoesNotWaitForAHolderThatIsAlreadyUnresponsive(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		set := c.Nodes[0].Replicas.Sets().Get(0)
		c.Network.Pause(c.Address(1))
		time.Sleep(time.Second)
		startTime := time.Now()
		reply := forward.Send(t.Context(), set, slices.Index(set.Servers, 1), &forward.Request{Kind: forward.Prepare, Key: record.Key{Name: "Key"}})
		require.ErrorIs(t, reply.Err, record.ErrUnavailable)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestWriteToAStalledSetReleasesItsPermit(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		records := c.Nodes[holder].Records
		writeText(t, records, key, "locked")
		slots := fair.NewSemaphore(fair.SemaphoreOptions{Limit: 1, MaxWait: time.Second})
		permit, err := slots.Acquire(t.Context(), 1)
		require.NoError(t, err)

		c.Network.Pause(c.Address((holder + 1) % 4))
		c.Network.Pause(c.Address((holder + 2) % 4))
		occupancy := make(chan fair.Occupancy, 1)
		time.AfterFunc(time.Second, func() { occupancy <- slots.GetOccupancy() })
		_, err = records.Write(fair.WithPermit(t.Context(), permit), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrUnavailable)
		require.Equal(t, fair.Occupancy{Limit: 1}, <-occupancy)
	})
}
