package kv_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

const (
	rangeBucket = "bucket"
	rangeOwner  = 3
)

// rangeCluster has 4 servers, and generates keys in the range of rangeOwner in set 0.
type rangeCluster struct {
	*testnode.Cluster
	t        *testing.T
	keyCount int
}

func runRangeCluster(t *testing.T, test func(*testing.T, *rangeCluster)) {
	t.Helper()
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), rangeBucket))
		test(t, &rangeCluster{Cluster: c, t: t})
	})
}

func (c *rangeCluster) getOwner() *kv.Service { return c.Nodes[rangeOwner].Records }

func (c *rangeCluster) newKey() record.Key {
	for {
		c.keyCount++
		key := c.Nodes[0].Objects.LocateObject(rangeBucket, fmt.Sprint(c.keyCount))
		if key.Set == 0 && protocol.FindRange(0, key.Name, 0b1111) == rangeOwner {
			return key
		}
	}
}

// lockRange writes tombstones until one of them is speculative.
func (c *rangeCluster) lockRange() {
	c.t.Helper()
	initialCount := c.getOwner().Stats().SpeculativeWriteCount
	for attempt := 0; c.getOwner().Stats().SpeculativeWriteCount == initialCount; attempt++ {
		require.Less(c.t, attempt, 100)
		_, err := c.getOwner().Write(c.t.Context(), c.newKey(), record.Write{Delete: true})
		require.NoError(c.t, err)
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *rangeCluster) isolateOwner() {
	for peer := range rangeOwner {
		c.Network.SetBlackhole(c.Address(rangeOwner), c.Address(peer), true)
		c.Network.SetBlackhole(c.Address(peer), c.Address(rangeOwner), true)
	}
}

// reconnectOwner discards the messages that were sent during the isolation.
func (c *rangeCluster) reconnectOwner() {
	for peer := range rangeOwner {
		c.Network.ResetConnections(c.Address(rangeOwner), c.Address(peer))
	}
	c.Network.ClearFaults()
	time.Sleep(10 * time.Second)
	c.WaitUntilHealthy()
}

// abandonSpeculativeWrite isolates the owner, and leaves an empty version of key on its disk alone.
func (c *rangeCluster) abandonSpeculativeWrite(key record.Key) {
	c.t.Helper()
	c.isolateOwner()
	for range 100 {
		c.Nodes[rangeOwner].Replicas.View(0).AllocateToken(rangeOwner) // No peer learns of these tokens.
	}
	initialCount := c.getOwner().Stats().SpeculativeWriteCount
	ctx, cancel := context.WithTimeout(c.t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := c.getOwner().Write(ctx, key, record.Write{})
	require.Error(c.t, err)
	require.Equal(c.t, initialCount+1, c.getOwner().Stats().SpeculativeWriteCount)
}

func TestWritesWithoutAKeyLockTakeOneRound(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	runRangeCluster(t, func(t *testing.T, c *rangeCluster) {
		overwritten, deleted, created := c.newKey(), c.newKey(), c.newKey()
		writeText(t, c.getOwner(), overwritten, "old")
		writeText(t, c.getOwner(), deleted, "old")
		c.lockRange()
		c.getOwner().ReleaseIdleLocks()
		c.Network.SetDefaultLink(memnet.Link{Delay: roundTrip / 2})
		for key, write := range map[record.Key]record.Write{
			overwritten: {Data: []byte("new")}, created: {Data: []byte("new")}, deleted: {Delete: true, SkipsAbsentKey: true},
		} {
			startTime := time.Now()
			_, err := c.getOwner().Write(t.Context(), key, write)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), roundTrip*5/4)
		}
		requireText(t, c.Cluster, overwritten, "new")
		requireText(t, c.Cluster, created, "new")
		_, err := c.Nodes[0].Records.Get(t.Context(), deleted, false)
		require.ErrorIs(t, err, record.ErrNotFound)
	})
}

func TestRangeLockIsRenewedBeforeItsTokensRunOut(t *testing.T) {
	runRangeCluster(t, func(t *testing.T, c *rangeCluster) {
		c.lockRange()
		initialCount := c.getOwner().Stats().AcquisitionCount
		for range 20 {
			for range protocol.RangeTokenCount / 5 {
				c.Nodes[rangeOwner].Replicas.View(0).AllocateToken(rangeOwner)
			}
			writeText(t, c.getOwner(), c.newKey(), "text")
		}
		require.Equal(t, initialCount, c.getOwner().Stats().AcquisitionCount)
	})
}

func TestAbandonedSpeculativeWriteDoesNotReplaceALaterOne(t *testing.T) {
	runRangeCluster(t, func(t *testing.T, c *rangeCluster) {
		key := c.newKey()
		c.lockRange()
		c.abandonSpeculativeWrite(key)
		time.Sleep(2 * record.ReorderingLimit)
		writeText(t, c.Nodes[0].Records, key, "later")
		c.reconnectOwner()
		requireText(t, c.Cluster, key, "later")
	})
}

func TestAbandonedSpeculativeWriteDoesNotAppearInARecreatedBucket(t *testing.T) {
	runRangeCluster(t, func(t *testing.T, c *rangeCluster) {
		key := c.newKey()
		c.lockRange()
		c.abandonSpeculativeWrite(key)
		time.Sleep(time.Second)
		require.NoError(t, c.Nodes[0].Buckets.DeleteBucket(t.Context(), rangeBucket))
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), rangeBucket))
		c.reconnectOwner()
		_, err := c.getOwner().Get(t.Context(), key, false)
		require.ErrorIs(t, err, record.ErrNotFound)
	})
}

// "Not applied" would make the gateway of the missed write send it again.
func TestSpeculativeWriteKeepsARequestThatItsDiskMissed(t *testing.T) {
	runRangeCluster(t, func(t *testing.T, c *rangeCluster) {
		key := c.newKey()
		missed := newForwardedWrite(t, c.Cluster, key)
		missed.request.Ticket.MaxToken *= 2
		require.Equal(t, protocol.Applied, missed.send(forward.Write, 1).Outcome)
		c.lockRange()
		store := c.Nodes[rangeOwner].Replicas.Store(0)
		records, err := store.Get(key.Name)
		require.NoError(t, err)
		require.NoError(t, store.Remove(key.Name, records[0].Version))

		initialCount := c.getOwner().Stats().SpeculativeWriteCount
		writeText(t, c.getOwner(), key, "speculative")
		require.Equal(t, initialCount+1, c.getOwner().Stats().SpeculativeWriteCount)
		require.Equal(t, protocol.Applied, missed.send(forward.Resolve, 2).Outcome)
		requireText(t, c.Cluster, key, "speculative")
	})
}
