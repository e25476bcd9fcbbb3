package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/config"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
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
