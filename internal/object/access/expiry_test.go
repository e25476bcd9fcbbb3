package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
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

// The encoding of format version 1 would store these keys without their restrictions.
func TestRestrictedKeysNeedAFinalizedUpgrade(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version1})
		for _, request := range []access.CreateRequest{
			{Role: access.Monitor},
			{Role: access.ReadWrite, Policy: &policy.Policy{}},
			{Role: access.ReadWrite, Expires: time.Now().Add(time.Hour)},
		} {
			_, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), request)
			require.ErrorIs(t, err, format.ErrNotFinalized)
		}
	})
}
