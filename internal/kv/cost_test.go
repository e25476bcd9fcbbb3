package kv_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// countColdReads restarts the cluster, and returns the disk reads of one Get.
func countColdReads(t *testing.T, c *testnode.Cluster, key record.Key, expected string) uint64 {
	t.Helper()
	time.Sleep(3 * time.Second)
	c.Close()
	for server := range c.Nodes {
		c.Restart(server)
	}
	c.WaitUntilHealthy()
	time.Sleep(3 * time.Second)
	countReads := func() (readCount uint64) {
		for _, node := range c.Nodes {
			readCount += node.Replicas.Store(key.Set).Stats().Reads
		}
		return readCount
	}
	initialCount := countReads()
	value, err := c.Nodes[0].Records.Get(t.Context(), key, true)
	require.NoError(t, err)
	require.Equal(t, expected, string(value.Data))
	return countReads() - initialCount
}

func TestColdReadCostsOneDiskRead(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{})
		key, text := record.Key{Name: "Key"}, strings.Repeat("genome", 1000)+"!"
		write := func(gateway int) {
			_, err := c.Nodes[gateway].Records.Write(t.Context(), key, record.Write{Data: []byte(text)})
			require.NoError(t, err)
		}
		write(0)
		require.EqualValues(t, 1, countColdReads(t, c, key, text))
		for _, stored := range c.Nodes[0].Replicas.Inspect(t.Context(), key.Set, key.Name) {
			require.Equal(t, []bool{true}, stored.ShardValid)
		}

		// Another holder stores no body. The first read restores it.
		holder := c.Nodes[0].Records.FindHolder(key)
		c.Nodes[holder].Records.Drain(t.Context())
		write(0)
		require.EqualValues(t, c.Topology.Geometry.InlineDataShards(), countColdReads(t, c, key, text))
		require.EqualValues(t, 1, countColdReads(t, c, key, text))

		// Each other holder reads its successor's shard, which one of them computes from the body.
		for server, node := range c.Nodes {
			for other := range c.Nodes {
				c.Nodes[other].Records.Drain(t.Context())
			}
			node.Records.Resume()
			value, err := c.Nodes[server].Records.Rewrite(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, text, string(value.Data))
			c.Nodes[holder].Records.Resume()
			write(0)
		}
	})
}

func TestWriteDoesNotWaitForThePreviousCommitOfItsKey(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		c.Network.SetDefaultLink(memnet.Link{Delay: roundTrip / 2})
		key := record.Key{Name: "Key"}
		records := c.Nodes[c.Nodes[0].Records.FindHolder(key)].Records
		writeText(t, records, key, "initial")
		var writers sync.WaitGroup
		for index := range 3 {
			writers.Go(func() {
				startTime := time.Now()
				_, err := records.Write(t.Context(), key, record.Write{Data: fmt.Append(nil, index)})
				assert.NoError(t, err)
				assert.Less(t, time.Since(startTime), roundTrip*5/4)
			})
			time.Sleep(roundTrip / 10)
		}
		writers.Wait()
		requireText(t, c, key, "2")
	})
}

func countReceivedBytes(c *testnode.Cluster, server int) (total uint64) {
	for _, peer := range c.Nodes[server].Transport.PeerStats() {
		for _, byteCount := range peer.ReceivedBytes {
			total += byteCount
		}
	}
	return total
}

func TestListingSendsNoTombstones(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		const deletedCount = 1000
		records := c.Nodes[0].Records
		for index := range deletedCount {
			_, err := records.Write(t.Context(), record.Key{Name: fmt.Sprint("Key", index)}, record.Write{Delete: true})
			require.NoError(t, err)
		}
		time.Sleep(3 * time.Second)
		for liveCount := range 3 {
			initialBytes := countReceivedBytes(c, 0)
			entries, _, err := records.Scan(t.Context(), record.ScanRequest{Prefix: "Key", Limit: 10})
			require.NoError(t, err)
			require.Len(t, entries, liveCount)
			require.Less(t, countReceivedBytes(c, 0)-initialBytes, uint64(4*deletedCount))
			writeText(t, records, record.Key{Name: fmt.Sprint("Key", 500+liveCount)}, "live")
		}
	})
}

func TestListingOmitsAKeyWhoseDeletionOneDiskMissed(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		lagging := (holder + 1) % 4
		writeText(t, c.Nodes[holder].Records, key, "text")
		time.Sleep(time.Second)
		c.Network.SetBlackhole(c.Address(holder), c.Address(lagging), true)
		_, err := c.Nodes[holder].Records.Write(t.Context(), key, record.Write{Delete: true})
		require.NoError(t, err)
		c.Nodes[holder].Records.Drain(t.Context()) // sends the mark
		time.Sleep(50 * time.Millisecond)
		entries, _, err := c.Nodes[lagging].Records.Scan(t.Context(), record.ScanRequest{Prefix: "Key", Limit: 10})
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

func TestResumedServerGetsItsKeysBackGradually(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		const resumed = 3
		countKeys := func(gateway int) (keyCount int) {
			for index := range 1000 {
				if c.Nodes[gateway].Records.FindHolder(record.Key{Name: fmt.Sprint("Key", index)}) == resumed {
					keyCount++
				}
			}
			return keyCount
		}
		usualCount := countKeys(0)
		require.InDelta(t, 250, usualCount, 50)
		c.Network.Pause(c.Address(resumed))
		time.Sleep(30 * time.Second)
		c.Network.Resume(c.Address(resumed))
		time.Sleep(4 * time.Second)
		require.InDelta(t, usualCount/2, countKeys(0), float64(usualCount)/4)
		require.InDelta(t, countKeys(0), countKeys(resumed), float64(usualCount)/20, "gateways agree")
		time.Sleep(6 * time.Second)
		require.Equal(t, usualCount, countKeys(0))
	})
}

func TestReadDoesNotWaitForTheDetectionOfAStalledHolder(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gateway := c.Nodes[(holder+1)%8].Records
		writeText(t, gateway, key, "old")
		requireText(t, c, key, "old")
		writeText(t, gateway, key, "new")
		time.Sleep(2 * time.Second)
		c.Network.Pause(c.Address(holder))
		defer c.Network.Resume(c.Address(holder))
		startTime := time.Now()
		value, err := gateway.Get(t.Context(), key, true)
		require.NoError(t, err)
		require.Equal(t, "new", string(value.Data))
		require.Less(t, time.Since(startTime), 125*time.Millisecond)
	})
}

func TestConflictsOfOneKeyAreAnsweredAtALimitedRate(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, records := record.Key{Name: "Key"}, c.Nodes[0].Records
		writeText(t, records, key, "text")
		timeConflicts := func(conflictCount int) time.Duration {
			startTime := time.Now()
			var writers sync.WaitGroup
			for range conflictCount {
				writers.Go(func() {
					_, err := records.Write(t.Context(), key, record.Write{Condition: record.Condition{IfMatch: "other"}})
					assert.ErrorIs(t, err, record.ErrPreconditionFailed)
				})
			}
			writers.Wait()
			return time.Since(startTime)
		}
		require.Less(t, timeConflicts(50), 15*time.Millisecond)
		require.InDelta(t, 260, timeConflicts(2000).Milliseconds(), 25, "the delay is bounded")
	})
}
