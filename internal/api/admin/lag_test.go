package admin_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/format/rpc"
	"skerry/internal/kv"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// startOverwrites overwrites each key once per interval until stop is called.
func startOverwrites(t *testing.T, records *kv.Store, interval time.Duration, keys ...record.Key) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			for clock.Sleep(ctx, interval) {
				_, err := records.Write(t.Context(), key, record.Write{Data: make([]byte, 16<<10)})
				assert.NoError(t, err)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestHealthyCoversMissedWriteOfKeyThatIsBeingOverwritten(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, _ *admin.CommandServer) {
		time.Sleep(3 * time.Second) // The marks of the bucket's creation arrive.
		key := record.Key{Name: "Missed"}
		holder := c.Nodes[0].Records.FindHolder(key)
		lagging := (holder + 1) % len(c.Nodes)
		reporter := c.Nodes[(holder+2)%len(c.Nodes)].Admin
		c.Network.SetBlackhole(c.Address(holder), c.Address(lagging), true)
		_, err := c.Nodes[holder].Records.Write(t.Context(), key, record.Write{Data: []byte("first")})
		require.NoError(t, err)
		defer startOverwrites(t, c.Nodes[holder].Records, 20*time.Millisecond, key)()

		status := reporter.GetStatus(t.Context())
		records, err := c.Nodes[lagging].Replicas.Store(0).Get(key.Name)
		require.NoError(t, err)
		assert.True(t, status.State != health.Healthy || len(records) > 0, "state=%s, record count=%d", status.State, len(records))
	})
}

// The peers remember what a disk has confirmed, and concurrent requests share their work.
func TestRepeatedAndConcurrentStatusCoversMissedWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, _ *admin.CommandServer) {
		for round := range 8 {
			c.WaitUntilHealthy()
			time.Sleep(3*time.Second + time.Duration(round)*125*time.Millisecond) // The rounds differ in their distance from a poll.
			key := record.Key{Name: fmt.Sprint("Missed", round)}
			holder := c.Nodes[0].Records.FindHolder(key)
			lagging := (holder + 1) % len(c.Nodes)
			reporter := c.Nodes[(holder+2)%len(c.Nodes)].Admin
			c.Network.SetBlackhole(c.Address(holder), c.Address(lagging), true)
			var earlier sync.WaitGroup
			earlier.Go(func() { reporter.GetStatus(t.Context()) })
			time.Sleep(time.Millisecond)
			_, err := c.Nodes[holder].Records.Write(t.Context(), key, record.Write{Data: []byte("text")})
			require.NoError(t, err)
			for range 3 {
				status := reporter.GetStatus(t.Context())
				records, err := c.Nodes[lagging].Replicas.Store(0).Get(key.Name)
				require.NoError(t, err)
				require.True(t, status.State != health.Healthy || len(records) > 0, "round=%d", round)
			}
			earlier.Wait()
			c.Network.ClearFaults()
		}
	})
}

// The last server acknowledges each version only after the next one has committed.
func TestClusterWithoutFaultsStaysHealthyUnderOverwrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		c.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond, Jitter: 2 * time.Millisecond})
		for index := range 7 {
			c.Network.SetLink(c.Address(index), c.Address(7), memnet.Link{Delay: 25 * time.Millisecond, Jitter: 20 * time.Millisecond})
		}
		var keys []record.Key
		for index := range 4 {
			keys = append(keys, record.Key{Name: fmt.Sprint("Manifest", index)})
		}
		defer startOverwrites(t, c.Nodes[1].Records, 5*time.Millisecond, keys...)()
		for start := time.Now(); time.Since(start) < 8*time.Second; time.Sleep(10 * time.Millisecond) {
			status := service.GetStatus(t.Context())
			for disk := range status.AllDisks() {
				require.Equal(t, health.DiskOnline, disk.State, "elapsed=%v, disk=%+v", time.Since(start), disk)
			}
			require.Equal(t, health.Healthy, status.State, "elapsed=%v", time.Since(start))
		}
	})
}

// A holder sends such a mark when the next version commits, and it can overtake that version in a send queue.
func TestMarkThatOmitsASlowerDiskIsNoMissedWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		time.Sleep(3 * time.Second) // The marks of the bucket's creation arrive.
		key := record.Key{Name: "Manifest"}
		holder := c.Nodes[0].Records.FindHolder(key)
		slow := (holder + 1) % len(c.Nodes)
		c.Network.SetLink(c.Address(slow), c.Address(holder), memnet.Link{Delay: 40 * time.Millisecond})
		_, err := c.Nodes[holder].Records.Write(t.Context(), key, record.Write{Data: []byte("text")})
		require.NoError(t, err)
		records, err := c.Nodes[holder].Replicas.Store(0).Get(key.Name)
		require.NoError(t, err)

		set := c.Nodes[holder].Replicas.Sets().Get(0)
		mark := message.MarkRequest{Key: key.Name, Revision: records[0].Revision, Acknowledged: set.AllPositions() &^ set.FindPositions(slow)}
		set.Notify(set.AllPositions(), rpc.MarkRecord, mark.Append(set.AppendPrefix(nil)), true)
		assert.Equal(t, health.Healthy, service.GetStatus(t.Context()).State)
	})
}
