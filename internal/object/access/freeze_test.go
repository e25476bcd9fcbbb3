package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

func TestRevocationAndExpiryIncludeAFreeze(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, revoked *access.Key) {
		expired, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.Admin, Expires: time.Now().Add(8 * time.Second)})
		require.NoError(t, err)
		requireLookupResult(t, cluster, expired, nil)
		require.NoError(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), revoked.ID))

		frozen := cluster.Nodes[3]
		stalls := frozen.Transport.Clock().Stalls()
		stalls.AdvanceTo(stalls.Now() + 10*time.Second)
		for _, key := range []*access.Key{revoked, expired} {
			_, err := frozen.Keys.LookupKey(t.Context(), key.ID)
			assert.ErrorIs(t, err, access.ErrUnknownKey)
		}
	})
}
