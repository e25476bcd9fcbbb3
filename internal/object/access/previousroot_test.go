package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/config"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func TestRetirementRevokesThePreviousRootKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		rotating := *cluster.Config
		rotating.PreviousRootKey = &config.Credentials{AccessKey: "previous", SecretKey: "leaked secret"}
		cluster.Config = &rotating
		for index := range cluster.Nodes {
			cluster.Restart(index)
		}
		cluster.WaitUntilHealthy()
		previous := &access.Key{ID: "previous", Secret: "leaked secret", Role: access.Admin, IsRoot: true}
		requireLookupResult(t, cluster, previous, nil)

		_, err := cluster.Nodes[0].Admin.PrepareRetirement(t.Context(), admin.RetirementRequest{
			Fingerprint: rotating.FingerprintSecrets(), PreviousFingerprint: rotating.FingerprintPreviousSecrets(),
		})
		require.NoError(t, err)
		time.Sleep(access.MaxRevocationDelay)
		requireLookupResult(t, cluster, previous, access.ErrUnknownKey)
		listed, err := cluster.Nodes[0].Keys.ListKeys(t.Context())
		require.NoError(t, err)
		for _, key := range listed {
			require.NotEqual(t, previous.ID, key.ID)
		}

		cluster.Restart(1)
		cluster.WaitUntilHealthy()
		attachSets := cluster.DetachSet(0, 1)
		_, err = cluster.Nodes[1].Keys.LookupKey(t.Context(), previous.ID)
		require.Error(t, err, "after a restart with the same configuration, without quorum")
		_, err = cluster.Nodes[1].Keys.LookupKey(t.Context(), rotating.AccessKey)
		require.NoError(t, err)
		attachSets()
		requireLookupResult(t, cluster, previous, access.ErrUnknownKey)
	})
}

// retireRootKey rotates the root key on servers, which keep the previous one in their configuration.
func retireRootKey(t *testing.T, cluster *testnode.Cluster, servers ...int) {
	rotating := *cluster.Config
	rotating.PreviousRootKey = &config.Credentials{AccessKey: testnode.AccessKey, SecretKey: testnode.SecretKey}
	rotating.AccessKey, rotating.SecretKey = "next", "next secret"
	cluster.Config = &rotating
	for _, index := range servers {
		cluster.Restart(index)
	}
	time.Sleep(10 * time.Second)
	require.NoError(t, cluster.Nodes[servers[0]].Keys.RevokePreviousRootKey(t.Context()))
	time.Sleep(access.MaxRevocationDelay)
}

func TestServerThatMissedARotationRejectsItsRootKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		outdated := cluster.Config
		cluster.Stop(3)
		retireRootKey(t, cluster, 0, 1, 2)
		cluster.Config = outdated
		cluster.Restart(3)
		attachSets := cluster.DetachSet(0, 1)
		cluster.Nodes[3].Keys.WaitUntilLoaded(t.Context())
		time.Sleep(30 * time.Second)
		attachSets()
		time.Sleep(30 * time.Second)
		_, err := cluster.Nodes[3].Keys.LookupKey(t.Context(), testnode.AccessKey)
		require.ErrorIs(t, err, access.ErrUnknownKey)
	})
}

func TestRemovedServerRejectsARetiredRootKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		members := cluster.AddServers(4, 1)
		require.NoError(t, cluster.RemoveServers(0, 1, 2, 3))
		cluster.WaitUntilSettled()
		_, err := cluster.Nodes[0].Keys.LookupKey(t.Context(), testnode.AccessKey)
		require.NoError(t, err)
		retireRootKey(t, cluster, members...)
		_, err = cluster.Nodes[0].Keys.LookupKey(t.Context(), testnode.AccessKey)
		require.ErrorIs(t, err, access.ErrUnknownKey)
	})
}

func TestRootKeyIsNoAuthorAfterItsRetirement(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		root, err := cluster.Nodes[0].Keys.LookupKey(t.Context(), testnode.AccessKey)
		require.NoError(t, err)
		authorID := cluster.Nodes[0].Keys.GetAuthorID(access.Caller{Key: root})
		require.NoError(t, testobject.GetError(cluster.Nodes[1].Keys.FindAuthor(t.Context(), authorID)))
		retireRootKey(t, cluster, 0, 1, 2, 3)
		require.ErrorIs(t, testobject.GetError(cluster.Nodes[1].Keys.FindAuthor(t.Context(), authorID)), access.ErrUnknownKey)

		reused := *cluster.Config
		reused.AccessKey, reused.PreviousRootKey = testnode.AccessKey, nil
		cluster.Config = &reused
		cluster.Restart(1)
		require.ErrorIs(t, testobject.GetError(cluster.Nodes[1].Keys.FindAuthor(t.Context(), authorID)), access.ErrUnknownKey)
	})
}
