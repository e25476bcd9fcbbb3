package admin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

func TestContendedKeysAreRankedByRecentWaits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		c.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond})
		createContention := func(name string, duration time.Duration) {
			defer startOverwrites(t, c.Nodes[0].Records, time.Millisecond, slices.Repeat([]record.Key{c.Nodes[0].Objects.LocateObject(bucket, name)}, 8)...)()
			time.Sleep(duration)
		}
		createContention("Earlier", time.Second)
		time.Sleep(40 * time.Second)
		createContention("Earlier", 10*time.Millisecond)
		createContention("Current", 100*time.Millisecond)
		report, err := service.ListLocks(t.Context(), admin.LockRequest{Limit: 2, Contended: true})
		require.NoError(t, err)
		require.Len(t, report.Locks, 2)
		assert.Equal(t, "Current", report.Locks[0].Key)
		assert.Greater(t, report.Locks[1].TotalWaits, report.Locks[0].TotalWaits)

		time.Sleep(11 * time.Second)
		report, err = service.ListLocks(t.Context(), admin.LockRequest{Limit: 2, Contended: true})
		require.NoError(t, err)
		assert.Empty(t, report.Locks)
	})
}
