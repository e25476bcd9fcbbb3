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
	partitionBucket = "bucket"
	partitionOwner  = 3
)

// partitionCluster has 4 servers, and generates keys in the partition of partitionOwner in set 0.
type partitionCluster struct {
	*testnode.Cluster
	t        *testing.T
	keyCount int
}

func runPartitionCluster(t *testing.T, test func(*testing.T, *partitionCluster)) {
	t.Helper()
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), partitionBucket))
		test(t, &partitionCluster{Cluster: c, t: t})
	})
}

func (c *partitionCluster) getOwner() *kv.Store { return c.Nodes[partitionOwner].Records }

func (c *partitionCluster) newKey() record.Key {
	for {
		c.keyCount++
		key := c.Nodes[0].Objects.LocateObject(partitionBucket, fmt.Sprint(c.keyCount))
		if key.Set == 0 && protocol.FindPartition(0, key.Name, 0b1111) == partitionOwner {
			return key
		}
	}
}

// lockPartition writes tombstones until one of them is speculative.
func (c *partitionCluster) lockPartition() {
	c.t.Helper()
	initialCount := c.getOwner().Stats().SpeculativeWriteCount
	for attempt := 0; c.getOwner().Stats().SpeculativeWriteCount == initialCount; attempt++ {
		require.Less(c.t, attempt, 100)
		_, err := c.getOwner().Write(c.t.Context(), c.newKey(), record.Write{Delete: true})
		require.NoError(c.t, err)
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *partitionCluster) isolateOwner() {
	for peer := range partitionOwner {
		c.Network.SetBlackhole(c.Address(partitionOwner), c.Address(peer), true)
		c.Network.SetBlackhole(c.Address(peer), c.Address(partitionOwner), true)
	}
}

// reconnectOwner discards the messages that were sent during the isolation.
func (c *partitionCluster) reconnectOwner() {
	for peer := range partitionOwner {
		c.Network.ResetConnections(c.Address(partitionOwner), c.Address(peer))
	}
	c.Network.ClearFaults()
	time.Sleep(10 * time.Second)
	c.WaitUntilHealthy()
}

// abandonSpeculativeWrite isolates the owner, and leaves an empty revision of key on its disk alone.
func (c *partitionCluster) abandonSpeculativeWrite(key record.Key) {
	c.t.Helper()
	c.isolateOwner()
	for range 100 {
		c.Nodes[partitionOwner].Replicas.View(0).AllocateToken(partitionOwner) // No peer learns of these tokens.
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
	runPartitionCluster(t, func(t *testing.T, c *partitionCluster) {
		overwritten, deleted, created := c.newKey(), c.newKey(), c.newKey()
		writeText(t, c.getOwner(), overwritten, "old")
		writeText(t, c.getOwner(), deleted, "old")
		c.lockPartition()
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

func TestPartitionLockIsRenewedBeforeItsTokensRunOut(t *testing.T) {
	runPartitionCluster(t, func(t *testing.T, c *partitionCluster) {
		c.lockPartition()
		initialCount := c.getOwner().Stats().AcquisitionCount
		for range 20 {
			for range protocol.PartitionTokenCount / 5 {
				c.Nodes[partitionOwner].Replicas.View(0).AllocateToken(partitionOwner)
			}
			writeText(t, c.getOwner(), c.newKey(), "text")
		}
		require.Equal(t, initialCount, c.getOwner().Stats().AcquisitionCount)
	})
}

func TestAbandonedSpeculativeWriteDoesNotReplaceALaterOne(t *testing.T) {
	runPartitionCluster(t, func(t *testing.T, c *partitionCluster) {
		key := c.newKey()
		c.lockPartition()
		c.abandonSpeculativeWrite(key)
		time.Sleep(2 * record.ReorderingLimit)
		writeText(t, c.Nodes[0].Records, key, "later")
		c.reconnectOwner()
		requireText(t, c.Cluster, key, "later")
	})
}

func TestAbandonedSpeculativeWriteDoesNotAppearInARecreatedBucket(t *testing.T) {
	runPartitionCluster(t, func(t *testing.T, c *partitionCluster) {
		key := c.newKey()
		c.lockPartition()
		c.abandonSpeculativeWrite(key)
		time.Sleep(time.Second)
		require.NoError(t, c.Nodes[0].Buckets.DeleteBucket(t.Context(), partitionBucket))
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), partitionBucket))
		c.reconnectOwner()
		_, err := c.getOwner().Get(t.Context(), key, false)
		require.ErrorIs(t, err, record.ErrNotFound)
	})
}

// "Not applied" would make the gateway of the missed write send it again.
func TestSpeculativeWriteKeepsARequestThatItsDiskMissed(t *testing.T) {
	runPartitionCluster(t, func(t *testing.T, c *partitionCluster) {
		key := c.newKey()
		missed := newForwardedWrite(t, c.Cluster, key)
		missed.request.Ticket.MaxToken *= 2
		require.Equal(t, protocol.Applied, missed.send(forward.Write, 1).Outcome)
		c.lockPartition()
		store := c.Nodes[partitionOwner].Replicas.Store(0)
		records, err := store.Get(key.Name)
		require.NoError(t, err)
		require.NoError(t, store.Remove(key.Name, records[0].Revision))

		initialCount := c.getOwner().Stats().SpeculativeWriteCount
		writeText(t, c.getOwner(), key, "speculative")
		require.Equal(t, initialCount+1, c.getOwner().Stats().SpeculativeWriteCount)
		require.Equal(t, protocol.Applied, missed.send(forward.Resolve, 2).Outcome)
		requireText(t, c.Cluster, key, "speculative")
	})
}
