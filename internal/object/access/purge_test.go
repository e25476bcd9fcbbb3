package access_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

var readOnlyRequest = access.CreateRequest{Role: access.ReadOnly}

// requireRevoked restarts a server, because a running one remembers the revocations that it has seen.
func requireRevoked(t *testing.T, cluster *testnode.Cluster, key *access.Key) {
	t.Helper()
	time.Sleep(access.MaxRevocationDelay)
	cluster.Restart(3)
	cluster.WaitUntilHealthy()
	for _, set := range cluster.Nodes[0].Layout.Current().KeyTableSets {
		attachSet := cluster.DetachSet(set)
		time.Sleep(access.MaxRevocationDelay)
		requireLookupResult(t, cluster, key, access.ErrUnknownKey)
		attachSet()
	}
}

func TestFullTablePurgesRevokedIDsOnceEveryCopyHasThem(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, revoked *access.Key) {
		keys := cluster.Nodes[0].Keys
		valid, err := keys.CreateKey(t.Context(), readOnlyRequest)
		require.NoError(t, err)
		requireLookupResult(t, cluster, revoked, nil)
		attachSet := cluster.DetachSet(0)
		require.NoError(t, keys.RevokeKey(t.Context(), revoked.ID))
		require.NoError(t, keys.FillWithRevokedIDs(t.Context()))
		_, err = keys.CreateKey(t.Context(), readOnlyRequest)
		require.ErrorIs(t, err, access.ErrUnavailable)
		time.Sleep(15 * time.Second) // Pending writes to the set time out, so its copy keeps the key.
		attachSet()
		cluster.WaitUntilHealthy()

		created, err := keys.CreateKey(t.Context(), readOnlyRequest)
		require.NoError(t, err)
		require.ErrorIs(t, keys.RevokeKey(t.Context(), revoked.ID), access.ErrUnknownKey, "the ID is purged")
		requireLookupResult(t, cluster, valid, nil)
		requireLookupResult(t, cluster, created, nil)
		requireRevoked(t, cluster, revoked)
	})
}

func TestPausedWriterRestoresNoPurgedKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, key *access.Key) {
		resume := make(chan struct{})
		var writer sync.WaitGroup
		writer.Go(func() { assert.NoError(t, cluster.Nodes[1].Keys.RewriteTable(t.Context(), func() { <-resume })) })
		time.Sleep(time.Second)
		assert.NoError(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), key.ID))
		assert.NoError(t, cluster.Nodes[0].Keys.PurgeRevokedIDs(t.Context()))
		close(resume)
		writer.Wait()
		requireRevoked(t, cluster, key)
	})
}

func TestLateHandoverRestoresNoPurgedKey(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 6})
		node := cluster.Nodes[0]
		key, err := node.Keys.CreateKey(t.Context(), readOnlyRequest)
		require.NoError(t, err)
		started, err := node.LayoutRecord.Update(t.Context(), func(draft *topology.Topology) error {
			draft.NextKeyTableSets = []int{3, 4, 5}
			return nil
		})
		require.NoError(t, err)
		_, err = node.Layout.WaitForSuccessor(t.Context(), started.Epoch)
		require.NoError(t, err)
		require.NoError(t, node.Keys.RevokeKey(t.Context(), key.ID))
		require.NoError(t, node.Keys.PurgeRevokedIDs(t.Context()))

		outdated := startKeyStoreAtLayout(t, cluster, started, time.Second)
		require.Error(t, outdated.CopyTableToNextSets(t.Context(), started))
		requireRevoked(t, cluster, key)
	})
}

func TestPurgeKeepsTheRevocationOfARootKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		retireRootKey(t, cluster, 0, 1, 2, 3)
		require.NoError(t, cluster.Nodes[0].Keys.PurgeRevokedIDs(t.Context()))
		requireRevoked(t, cluster, &access.Key{ID: testnode.AccessKey})
	})
}

func TestExpiredKeysMakeRoomForNewOnes(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, permanent *access.Key) {
		node := cluster.Nodes[0]
		lasting, err := node.Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadOnly, Expires: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		require.NoError(t, node.Keys.AddKeys(t.Context(), 9, 100<<10, time.Now().Add(time.Minute)))
		created, err := node.Admin.CreateKey(t.Context(), admin.KeyRequest{Role: "read-only"})
		require.NoError(t, err)
		assert.Contains(t, created.Warning, "88% full")
		require.NoError(t, node.Keys.AddKeys(t.Context(), 2, 100<<10, time.Now().Add(time.Minute)))
		_, err = node.Keys.CreateKey(t.Context(), readOnlyRequest)
		require.ErrorContains(t, err, "the key table is full")

		time.Sleep(time.Minute + 10*time.Second)
		created, err = node.Admin.CreateKey(t.Context(), admin.KeyRequest{Role: "read-only"})
		require.NoError(t, err)
		assert.Empty(t, created.Warning)
		requireLookupResult(t, cluster, permanent, nil)
		requireLookupResult(t, cluster, lasting, nil)
	})
}

func TestOneKeyPerJobKeepsTheTableSmall(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		keys := cluster.Nodes[0].Keys
		for range 12 {
			require.NoError(t, keys.AddKeys(t.Context(), 1000, 400, time.Now().Add(time.Second)))
			time.Sleep(10 * time.Second)
			_, err := keys.CreateKey(t.Context(), readOnlyRequest)
			require.NoError(t, err)
			entryCount, err := keys.CountTableEntries(t.Context())
			require.NoError(t, err)
			assert.Less(t, entryCount, 4200)
		}
		listed, err := keys.ListKeys(t.Context())
		require.NoError(t, err)
		assert.Len(t, listed, 14, "the root key and the permanent keys")
	})
}
