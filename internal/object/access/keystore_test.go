package access_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func startCluster(t testing.TB) (*testnode.Cluster, *access.Key) {
	cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 3})
	key, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadOnly, Buckets: []string{"genomes"}, Description: "pipeline"})
	require.NoError(t, err)
	return cluster, key
}

func runClusterTest(t *testing.T, test func(*testing.T, *testnode.Cluster, *access.Key)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster, key := startCluster(t)
		test(t, cluster, key)
	})
}

func requireLookupResult(t *testing.T, cluster *testnode.Cluster, key *access.Key, expectedErr error) {
	t.Helper()
	for _, node := range cluster.Nodes {
		found, err := node.Keys.LookupKey(t.Context(), key.ID)
		require.ErrorIs(t, err, expectedErr)
		if expectedErr == nil {
			require.Equal(t, key, found)
		}
	}
}

func TestCreationAndRevocationReachEveryServer(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, first *access.Key) {
		requireLookupResult(t, cluster, first, nil)
		created := make([]*access.Key, len(cluster.Nodes))
		var group sync.WaitGroup
		for index, node := range cluster.Nodes {
			group.Go(func() {
				var err error
				created[index], err = node.Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.Admin})
				assert.NoError(t, err)
			})
		}
		group.Wait()
		for _, key := range created {
			requireLookupResult(t, cluster, key, nil)
		}

		require.NoError(t, cluster.Nodes[1].Keys.RevokeKey(t.Context(), first.ID))
		time.Sleep(access.MaxRevocationDelay)
		requireLookupResult(t, cluster, first, access.ErrUnknownKey)
		listed, err := cluster.Nodes[2].Keys.ListKeys(t.Context())
		require.NoError(t, err)
		require.Len(t, listed, 1+len(created))
		for index, key := range listed {
			assert.Equal(t, index == 0, key.IsRoot)
			assert.Empty(t, string(key.Secret))
		}
		assert.ErrorIs(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), listed[0].ID), access.ErrInvalidKey)
		assert.ErrorIs(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), "absent"), access.ErrUnknownKey)
	})
}

func TestKeysTolerateAnyOneSetWithoutQuorum(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, key *access.Key) {
		for set := range cluster.Topology.Sets {
			attachSet := cluster.DetachSet(set)
			require.NoError(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), key.ID))
			next, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite})
			require.NoError(t, err)
			time.Sleep(15 * time.Second) // Pending writes to the set time out, so its copy stays outdated.
			attachSet()

			attachSet = cluster.DetachSet((set + 1) % len(cluster.Topology.Sets))
			requireLookupResult(t, cluster, key, access.ErrUnknownKey)
			requireLookupResult(t, cluster, next, nil)
			attachSet()
			key = next
		}
	})
}

func TestExpiredCacheIsNotUsed(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, key *access.Key) {
		requireLookupResult(t, cluster, key, nil)
		listed, err := cluster.Nodes[0].Keys.ListKeys(t.Context())
		require.NoError(t, err)
		attachSets := cluster.DetachSet(0, 1)
		time.Sleep(access.MaxRevocationDelay)
		requireLookupResult(t, cluster, key, access.ErrUnavailable)
		root, err := cluster.Nodes[0].Keys.LookupKey(t.Context(), listed[0].ID)
		require.NoError(t, err)
		assert.Equal(t, access.Admin, root.Role)
		attachSets()
		requireLookupResult(t, cluster, key, nil)
	})
}

func TestLookupsCauseBoundedReads(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, key *access.Key) {
		keys := cluster.Nodes[1].Keys
		for index := range 1000 {
			_, err := keys.LookupKey(t.Context(), fmt.Sprintf("SK%018d", index))
			require.ErrorIs(t, err, access.ErrUnknownKey)
		}
		assert.Zero(t, keys.GetRefreshCount())
		for range 1000 {
			_, err := keys.LookupKey(t.Context(), key.ID)
			require.NoError(t, err)
			time.Sleep(5 * time.Millisecond)
		}
		assert.InDelta(t, 5, keys.GetRefreshCount(), 1, "one read per second of virtual time")
	})
}

func TestCreateKeyValidatesItsRequest(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		for _, request := range []access.CreateRequest{
			{},
			{Role: access.Admin, Buckets: []string{"genomes"}},
			{Role: access.ReadOnly, Buckets: []string{""}},
			{Role: access.ReadOnly, Description: strings.Repeat("d", 257)},
		} {
			_, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), request)
			assert.ErrorIs(t, err, access.ErrInvalidKey)
		}
	})
}

func BenchmarkLookupKey(b *testing.B) {
	cluster, key := startCluster(b)
	for b.Loop() {
		if _, err := cluster.Nodes[1].Keys.LookupKey(b.Context(), key.ID); err != nil {
			b.Fatal(err)
		}
	}
}
