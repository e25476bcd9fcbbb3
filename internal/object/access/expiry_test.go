package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

func TestKeyExpiresOnEveryServer(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		request := access.CreateRequest{Role: access.Admin, Expires: time.Now().Add(10 * time.Second)}
		key, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(8 * time.Second)
		requireLookupResult(t, cluster, key, nil)
		time.Sleep(2 * time.Second)
		requireLookupResult(t, cluster, key, access.ErrUnknownKey)
		_, err = cluster.Nodes[0].Keys.CreateKey(t.Context(), request)
		require.ErrorIs(t, err, access.ErrInvalidKey)
	})
}
