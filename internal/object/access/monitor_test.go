package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

func TestOnlyMonitorKeysOutlastALossOfQuorum(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, reader *access.Key) {
		monitor, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.Monitor})
		require.NoError(t, err)
		requireLookupResult(t, cluster, monitor, nil)
		attachSets := cluster.DetachSet(0, 1)
		time.Sleep(time.Minute)
		requireLookupResult(t, cluster, monitor, nil)
		requireLookupResult(t, cluster, reader, access.ErrUnavailable)

		attachSets()
		require.NoError(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), monitor.ID))
		time.Sleep(access.MaxRevocationDelay)
		requireLookupResult(t, cluster, monitor, access.ErrUnknownKey)
	})
}

func TestOutageDoesNotRestoreARevokedMonitorKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		monitor, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.Monitor})
		require.NoError(t, err)
		requireLookupResult(t, cluster, monitor, nil)
		require.NoError(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), monitor.ID))
		time.Sleep(access.MaxRevocationDelay)
		cluster.DetachSet(0, 1)
		requireLookupResult(t, cluster, monitor, access.ErrUnknownKey)
	})
}
