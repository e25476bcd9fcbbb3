package access_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// startOutdatedKeyStore returns a KeyStore that gets the layout of server 0 only after delay.
func startOutdatedKeyStore(t *testing.T, cluster *testnode.Cluster, delay time.Duration) *access.KeyStore {
	return startKeyStoreAtLayout(t, cluster, cluster.Topology, delay)
}

func startKeyStoreAtLayout(t *testing.T, cluster *testnode.Cluster, initial *topology.Topology, delay time.Duration) *access.KeyStore {
	node := cluster.Nodes[0]
	layout := topology.NewTracker(initial)
	time.AfterFunc(delay, func() { layout.Install(node.Layout.Current()) })
	service, err := access.NewKeyStore(access.Options{
		Layout: layout, Records: node.Records, Gate: node.Gate, Stalls: node.Transport.Clock().Stalls(), GetTime: time.Now,
		ClusterSecrets: cluster.Config.ListClusterSecrets(),
		IDKey:          cluster.Config.DeriveStableKey("access key IDs"), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(service.Close)
	return service
}

func TestServerThatMissedAHandoverDoesNotUseTheOldCopies(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 6})
		node := cluster.Nodes[0]
		request := access.CreateRequest{Role: access.ReadOnly}
		earlier, err := node.Keys.CreateKey(t.Context(), request)
		require.NoError(t, err)
		started, err := node.LayoutRecord.Update(t.Context(), func(draft *topology.Topology) error {
			draft.NextKeyTableSets = []int{3, 4, 5}
			return nil
		})
		require.NoError(t, err)
		completed, err := node.Layout.WaitForSuccessor(t.Context(), started.Epoch)
		require.NoError(t, err)
		require.Equal(t, []int{3, 4, 5}, completed.KeyTableSets)

		later, err := node.Keys.CreateKey(t.Context(), request)
		require.NoError(t, err)
		_, err = startOutdatedKeyStore(t, cluster, time.Second).LookupKey(t.Context(), later.ID)
		require.NoError(t, err)

		require.NoError(t, startOutdatedKeyStore(t, cluster, time.Second).RevokeKey(t.Context(), earlier.ID))
		requireLookupResult(t, cluster, earlier, access.ErrUnknownKey)
	})
}
