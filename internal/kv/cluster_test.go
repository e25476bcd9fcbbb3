package kv_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func runCluster(t *testing.T, serverCount int, test func(*testing.T, *testnode.Cluster)) {
	t.Helper()
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: serverCount, DisksPerServer: 2})
		c.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond, Jitter: time.Millisecond})
		test(t, c)
	})
}

func writeText(t *testing.T, records *kv.Store, key record.Key, text string) {
	t.Helper()
	_, err := records.Write(t.Context(), key, record.Write{ETag: text, Data: []byte(text)})
	require.NoError(t, err)
}

func requireText(t *testing.T, c *testnode.Cluster, key record.Key, expected string) {
	t.Helper()
	for _, node := range c.Nodes {
		if node != nil {
			value, err := node.Records.Get(t.Context(), key, true)
			require.NoError(t, err)
			require.Equal(t, expected, string(value.Data))
		}
	}
}

func TestConditions(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		for index, step := range []struct {
			write    record.Write
			expected error
		}{
			{record.Write{Condition: record.Condition{IfMatch: "*"}}, record.ErrNotFound},
			{record.Write{ETag: "a", Condition: record.Condition{IfNoneMatch: "*"}}, nil},
			{record.Write{ETag: "b", Condition: record.Condition{IfNoneMatch: "*"}}, record.ErrPreconditionFailed},
			{record.Write{ETag: "b", Condition: record.Condition{IfMatch: "b"}}, record.ErrPreconditionFailed},
			{record.Write{ETag: "b", Condition: record.Condition{IfRevision: revisioned.Revision{Token: 1}}}, record.ErrPreconditionFailed},
			{record.Write{Delete: true, Condition: record.Condition{IfMatch: "a"}}, nil},
		} {
			_, err := c.Nodes[index%4].Records.Write(t.Context(), key, step.write)
			require.ErrorIs(t, err, step.expected, "step=%d", index)
		}
		_, err := c.Nodes[0].Records.Get(t.Context(), key, true)
		require.ErrorIs(t, err, record.ErrNotFound)
	})
}

func TestIncrementsApplyExactlyOnceWhileHolderIsPaused(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Counter"}
		holder := c.Nodes[0].Records.FindHolder(key)
		writeText(t, c.Nodes[0].Records, key, "0")
		var successCount atomic.Int64
		var clients sync.WaitGroup
		deadline := time.Now().Add(3 * time.Second)
		for _, node := range slices.Delete(slices.Clone(c.Nodes), holder, holder+1) {
			clients.Go(func() {
				for time.Now().Before(deadline) {
					value, err := node.Records.Get(t.Context(), key, true)
					assert.NoError(t, err)
					count, _ := strconv.Atoi(string(value.Data))
					next := strconv.Itoa(count + 1)
					_, err = node.Records.Write(t.Context(), key, record.Write{ETag: next, Data: []byte(next), Condition: record.Condition{IfMatch: value.ETag}})
					if !errors.Is(err, record.ErrPreconditionFailed) && assert.NoError(t, err) {
						successCount.Add(1)
					}
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		c.Network.Pause(c.Address(holder))
		time.Sleep(100 * time.Millisecond)
		countAtPause := successCount.Load()
		time.Sleep(time.Second)
		assert.Greater(t, successCount.Load(), countAtPause, "another holder must take over")
		c.Network.Resume(c.Address(holder))
		clients.Wait()
		requireText(t, c, key, strconv.FormatInt(successCount.Load(), 10))
	})
}

func TestGatewaysThatDisagreeOnHolderBothProgress(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		other := (holder + 1) % 8
		c.Network.SetBlackhole(c.Address(holder), c.Address(other), true)
		time.Sleep(2 * time.Second)
		// The second choice would relay to the first, unless it is cut off as well.
		other = c.Nodes[other].Records.FindHolder(key)
		c.Network.SetBlackhole(c.Address(holder), c.Address(other), true)
		time.Sleep(2 * time.Second)
		require.NotEqual(t, holder, c.Nodes[other].Records.FindHolder(key))
		var clients sync.WaitGroup
		for _, server := range []int{holder, holder, other, other} {
			clients.Go(func() {
				for range 50 {
					_, err := c.Nodes[server].Records.Write(t.Context(), key, record.Write{Data: []byte("text")})
					assert.NoError(t, err)
				}
			})
		}
		clients.Wait()
		require.NotZero(t, c.Nodes[holder].Records.Stats().RevocationCount)
	})
}

func TestRewriteFencesEarlierConfirmation(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, confirmCount := record.Key{Name: "Key"}, 0
		_, err := c.Nodes[0].Records.Write(t.Context(), key, record.Write{Confirm: func(ctx context.Context) error {
			if confirmCount++; confirmCount == 1 {
				_, err := c.Nodes[1].Records.Rewrite(ctx, key)
				require.ErrorIs(t, err, record.ErrNotFound)
			}
			return nil
		}})
		require.NoError(t, err)
		require.Equal(t, 2, confirmCount)
	})
}

func TestScopeGuardsWrites(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		records, key := c.Nodes[0].Records, record.Key{Name: "obucket\x00key"}
		_, err := records.Write(t.Context(), key, record.Write{})
		require.ErrorIs(t, err, record.ErrScopeClosed)
		_, err = records.Write(t.Context(), record.Key{Name: recordname.FormatScope("bucket")}, record.Write{Meta: []byte{record.ScopeOpen}})
		require.NoError(t, err)
		writeText(t, records, key, "text")
	})
}

func TestMissingQuorumIsNeverReportedAsAbsence(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		for server := 2; server < 8; server++ {
			c.Crash(server)
		}
		_, err := c.Nodes[0].Records.Get(t.Context(), record.Key{Name: "Absent"}, false)
		require.ErrorIs(t, err, record.ErrUnavailable)
		_, _, err = c.Nodes[0].Records.Scan(t.Context(), record.ScanRequest{Limit: 1})
		require.ErrorIs(t, err, record.ErrUnavailable)
	})
}

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
		key, text := record.Key{Name: "Key"}, strings.Repeat("0123456789", 1001)
		writeText(t, c.Nodes[0].Records, key, text)
		for server := range 8 {
			c.ReplaceDisk(server, 0)
			c.WaitUntilHealthy()
		}
		for server := range 8 {
			c.Crash(server)
		}
		for server := range 6 {
			c.Restart(server)
		}
		requireText(t, c, key, text)
	})
}

func TestRollbackDoesNotResurrectPurgedKey(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		deleted, kept := record.Key{Name: "Deleted"}, record.Key{Name: "Kept"}
		writeText(t, c.Nodes[0].Records, deleted, "old")
		writeText(t, c.Nodes[0].Records, kept, "kept")
		time.Sleep(3 * time.Second)
		snapshot := c.FS(3)
		c.Crash(3)
		c.Restart(3)
		_, err := c.Nodes[0].Records.Write(t.Context(), deleted, record.Write{Delete: true})
		require.NoError(t, err)
		c.WaitUntilHealthy()
		purgedCount, err := c.Nodes[0].Replicas.Purge(t.Context(), 0, func(revisioned.Record) bool { return true })
		require.NoError(t, err)
		require.Equal(t, 1, purgedCount)

		c.Stop(3)
		c.SetFS(3, snapshot)
		c.Restart(3)
		c.WaitUntilHealthy()
		for _, stored := range c.Nodes[0].Replicas.Inspect(t.Context(), 0, deleted.Name) {
			require.NoError(t, stored.Err)
			require.Empty(t, stored.Records)
		}
		requireText(t, c, kept, "kept")
	})
}
