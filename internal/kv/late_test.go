package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

func TestSlowWriteReplacesOnlyItsPredecessor(t *testing.T) {
	late := record.Write{ETag: "late", Data: []byte("late")}
	initialWrites := map[string][]record.Write{"absent": nil, "present": {{}}, "deleted": {{}, {Delete: true}}}
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		records := c.Nodes[0].Records
		for name, writes := range initialWrites {
			unchanged, overwritten := record.Key{Name: "Unchanged " + name}, record.Key{Name: "Overwritten " + name}
			slowWrites := map[record.Key]*client.ClientWrite{}
			for _, key := range []record.Key{unchanged, overwritten} {
				for _, write := range writes {
					_, err := records.Write(t.Context(), key, write)
					require.NoError(t, err)
				}
				slowWrites[key] = records.BeginWrite(t.Context(), client.WriteRules{Key: key})
			}
			time.Sleep(record.ReorderingLimit)
			writeText(t, c.Nodes[1].Records, overwritten, "newer")

			_, err := slowWrites[unchanged].Write(t.Context(), unchanged, late)
			require.NoError(t, err)
			requireText(t, c, unchanged, "late")
			_, err = slowWrites[overwritten].Write(t.Context(), overwritten, late)
			require.ErrorIs(t, err, record.ErrTooLate)
			requireText(t, c, overwritten, "newer")
		}
	})
}

func TestWriteFromBeforeAFreezeIsRefused(t *testing.T) {
	for _, duration := range []time.Duration{6 * time.Second, 30 * time.Second} {
		requireRefusalAfterFreeze(t, duration)
	}
}

func requireRefusalAfterFreeze(t *testing.T, duration time.Duration) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, gateway := record.Key{Name: "Key"}, c.Nodes[0]
		write := gateway.Records.BeginWrite(t.Context(), client.WriteRules{Key: key})
		writeText(t, c.Nodes[1].Records, key, "newer")
		stalls := gateway.Transport.Clock().Stalls()
		stalls.AdvanceTo(stalls.Now() + duration)
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}

// The key is older than the request, so no comparison of times refuses it.
func TestWriteThatMeetsAFreezeAtItsStartIsRefusedWhateverItsKeyHolds(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, gateway := record.Key{Name: "Key"}, c.Nodes[0]
		writeText(t, c.Nodes[1].Records, key, "older")
		time.Sleep(time.Minute)
		write := gateway.Records.BeginWrite(t.Context(), client.WriteRules{Key: key})
		stalls := gateway.Transport.Clock().Stalls()
		stalls.AdvanceTo(stalls.Now() + 6*time.Second)
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "older")
	})
}

// The upload that the request names was created under clocks that were an hour ahead.
func TestCreationTimeAfterItsArrivalDoesNotMakeARequestNewer(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		write := c.Nodes[0].Records.BeginWrite(t.Context(), client.WriteRules{Key: key, SentAfter: time.Now().Add(time.Hour)})
		time.Sleep(6 * time.Second)
		writeText(t, c.Nodes[1].Records, key, "newer")
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}

// As before, but the request has waited in a proxy, so that only its signing time shows its age.
func TestCreationTimeAfterItsArrivalDoesNotHideTheDelayOfAProxy(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, signature := record.Key{Name: "Key"}, sendtime.Signature{Time: time.Now(), IsProxied: true}
		time.Sleep(6 * time.Second)
		writeText(t, c.Nodes[1].Records, key, "newer")
		clock := c.Nodes[0].Transport.Clock().Stalls()
		arrival := clock.BeginArrival(clock.Now())
		arrival.Complete(0)
		ctx := sendtime.WithRequest(t.Context(), sendtime.NewRequest(arrival, signature))
		write := c.Nodes[0].Records.BeginWrite(ctx, client.WriteRules{Key: key, SentAfter: time.Now().Add(time.Hour)})
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}

// The write leaves its gateway in time and under a new ticket, and is delayed on its way to the holder.
func TestHolderEnforcesTheAgeOfARequest(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gateway := (holder + 1) % 4
		write := c.Nodes[gateway].Records.BeginWrite(t.Context(), client.WriteRules{Key: key})
		time.Sleep(protocol.FreshnessLimit - 100*time.Millisecond)
		writeText(t, c.Nodes[gateway].Records, key, "newer")
		c.Network.SetLink(c.Address(gateway), c.Address(holder), memnet.Link{Delay: 150 * time.Millisecond})
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}

// A ModTime that is too early would let a late write replace the revision.
func TestOldClockSamplesDoNotDelayTheTimeOfASet(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		c.Network.Pause(c.Address(0))
		time.Sleep(3 * time.Second)
		require.WithinDuration(t, time.Now(), c.Nodes[0].Replicas.Sets().Get(0).Now(), time.Second)
	})
}
