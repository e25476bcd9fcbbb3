package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

func TestAgeOfCachedKeysIncludesAFreeze(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, key *access.Key) {
		requireLookupResult(t, cluster, key, nil)
		require.NoError(t, cluster.Nodes[0].Keys.RevokeKey(t.Context(), key.ID))

		frozen := cluster.Nodes[3]
		stalls := frozen.Transport.Clock().Stalls()
		stalls.AdvanceTo(stalls.Now() + 10*time.Second)
		_, err := frozen.Keys.LookupKey(t.Context(), key.ID)
		assert.ErrorIs(t, err, access.ErrUnknownKey)
	})
}
