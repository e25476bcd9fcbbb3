package access_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func describeRole(t testing.TB, name string) access.IAMRole {
	permissions, err := policy.Parse([]byte(`{"Version":"2012-10-17","Statement":{"Effect":"Allow","Action":"s3:*","Resource":"*"}}`))
	require.NoError(t, err)
	trust, err := policy.ParseTrust([]byte(`{"Statement":{"Effect":"Allow","Principal":"*","Action":"sts:AssumeRole"}}`))
	require.NoError(t, err)
	return access.IAMRole{Name: name, Policy: permissions, Trust: trust}
}

// assumeNewRole creates the role "job" and returns a session of it.
func assumeNewRole(t testing.TB, keys *access.KeyStore, parent *access.Key) *access.Credentials {
	role, err := keys.CreateRole(t.Context(), describeRole(t, "job"))
	require.NoError(t, err)
	issued, err := keys.IssueCredentials(access.Session{Role: role, Name: "run-1", Policy: role.Policy}, parent, time.Hour)
	require.NoError(t, err)
	return issued
}

func requireSessionResult(t *testing.T, cluster *testnode.Cluster, issued *access.Credentials, expectedErr error) {
	t.Helper()
	for _, node := range cluster.Nodes {
		caller, secret, err := node.Keys.LookupCaller(t.Context(), issued.AccessKeyID, issued.Token)
		require.ErrorIs(t, err, expectedErr)
		if expectedErr == nil {
			require.Equal(t, issued.Secret, secret)
			require.Equal(t, issued.Role, caller.Session.Role)
			require.Equal(t, issued.Policy, caller.Session.Policy)
			require.Equal(t, []string{issued.Name, issued.Subject, issued.Issuer}, []string{caller.Session.Name, caller.Session.Subject, caller.Session.Issuer})
		}
	}
}

func TestSessionEndsWithItsExpiryItsRoleAndItsParentKey(t *testing.T) {
	type ending func(*testing.T, *access.KeyStore, *access.Key)
	for name, test := range map[string]struct {
		endSession  ending
		expectedErr error
	}{
		"expiry": {func(*testing.T, *access.KeyStore, *access.Key) { time.Sleep(time.Hour) }, access.ErrExpiredToken},
		"parent key": {func(t *testing.T, keys *access.KeyStore, parent *access.Key) {
			require.NoError(t, keys.RevokeKey(t.Context(), parent.ID))
		}, access.ErrUnknownKey},
		"role with a successor": {func(t *testing.T, keys *access.KeyStore, parent *access.Key) {
			require.NoError(t, keys.DeleteRole(t.Context(), "job"))
			assumeNewRole(t, keys, parent)
		}, access.ErrUnknownKey},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, parent *access.Key) {
				issued := assumeNewRole(t, cluster.Nodes[0].Keys, parent)
				requireSessionResult(t, cluster, issued, nil)
				test.endSession(t, cluster.Nodes[1].Keys, parent)
				time.Sleep(access.MaxRevocationDelay)
				requireSessionResult(t, cluster, issued, test.expectedErr)
			})
		})
	}
}

func TestServerThatIsCutOffRejectsTheSessionOfADeletedRole(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, parent *access.Key) {
		issued, isolated := assumeNewRole(t, cluster.Nodes[0].Keys, parent), cluster.Nodes[3]
		caller, _, err := isolated.Keys.LookupCaller(t.Context(), issued.AccessKeyID, issued.Token)
		require.NoError(t, err)
		cluster.Network.Pause(cluster.Address(3))
		require.NoError(t, cluster.Nodes[0].Keys.DeleteRole(t.Context(), "job"))
		deletedAt := isolated.Transport.Clock().Stalls().Now()
		for err == nil {
			var validUntil time.Duration
			if validUntil, err = isolated.Keys.RecheckCaller(t.Context(), caller); err == nil {
				require.LessOrEqual(t, validUntil, deletedAt+access.MaxRevocationDelay)
				require.Less(t, isolated.Transport.Clock().Stalls().Now(), validUntil)
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.ErrorIs(t, err, access.ErrUnavailable)
	})
}

func TestRoleIsNoAccessKey(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, parent *access.Key) {
		keys := cluster.Nodes[0].Keys
		issued := assumeNewRole(t, keys, parent)
		for _, id := range []string{issued.Role.ID, "role/job", issued.AccessKeyID} {
			_, _, err := keys.LookupCaller(t.Context(), id, "")
			require.ErrorIs(t, err, access.ErrUnknownKey, id)
			require.ErrorIs(t, keys.RevokeKey(t.Context(), id), access.ErrUnknownKey, id)
		}
		listed, err := keys.ListKeys(t.Context())
		require.NoError(t, err)
		require.Len(t, listed, 2)
	})
}

func TestConcurrentCreationsLeaveAtMostOneRoleOfAName(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, _ *access.Key) {
		var creations sync.WaitGroup
		var createdCount atomic.Int64
		for _, node := range cluster.Nodes {
			creations.Go(func() {
				if _, err := node.Keys.CreateRole(t.Context(), describeRole(t, "job")); err == nil {
					createdCount.Add(1)
				} else {
					assert.ErrorIs(t, err, access.ErrInvalidRole)
				}
			})
		}
		creations.Wait()
		roles, err := cluster.Nodes[0].Keys.ListRoles(t.Context())
		require.NoError(t, err)
		require.Len(t, roles, int(createdCount.Load()))
		require.LessOrEqual(t, len(roles), 1)
	})
}

func TestRoleNeedsAFinalizedUpgrade(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4})
		_, err := cluster.Nodes[0].Keys.CreateRole(t.Context(), describeRole(t, "job"))
		require.ErrorIs(t, err, format.ErrNotFinalized)
	})
}

func TestInvalidTokensAreRefusedWithoutReadingTheKeyTable(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, parent *access.Key) {
		keys := cluster.Nodes[0].Keys
		issued := assumeNewRole(t, keys, parent)
		foreign, err := access.IssueForeignCredentials()
		require.NoError(t, err)
		sibling, err := keys.IssueCredentials(*issued.Session, parent, time.Hour)
		require.NoError(t, err)
		requireSessionResult(t, cluster, issued, nil)

		tokens := []string{sibling.Token, foreign.Token, issued.Token + "A", issued.Token + "\n", strings.Repeat("A", access.MaxTokenLength+4)}
		for index := range issued.Token {
			replacement := map[bool]string{false: "A", true: "B"}[issued.Token[index] == 'A']
			tokens = append(tokens, issued.Token[:index]+replacement+issued.Token[index+1:], issued.Token[:max(index, 1)])
		}
		refreshCount, startTime := keys.GetRefreshCount(), time.Now()
		for _, token := range tokens {
			_, _, err := keys.LookupCaller(t.Context(), issued.AccessKeyID, token)
			require.ErrorIs(t, err, access.ErrInvalidToken, token)
		}
		_, _, err = keys.LookupCaller(t.Context(), foreign.AccessKeyID, foreign.Token)
		require.ErrorIs(t, err, access.ErrInvalidToken)
		require.Equal(t, refreshCount, keys.GetRefreshCount())
		require.Zero(t, time.Since(startTime))
	})
}

func TestLargestSessionFitsIntoAToken(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testnode.Cluster, parent *access.Key) {
		session := *assumeNewRole(t, cluster.Nodes[0].Keys, parent).Session
		const start, end = `{"Version":"2012-10-17","Statement":{"Effect":"Allow","Action":"s3:*","Resource":"*"},"Id":"`, `"}`
		var err error
		session.Policy, err = policy.Parse([]byte(start + strings.Repeat("x", 2048-len(start+end)) + end))
		require.NoError(t, err)
		session.Name, session.Subject, session.Issuer = strings.Repeat("n", 64), strings.Repeat("s", 255), strings.Repeat("i", 255)
		issued, err := cluster.Nodes[0].Keys.IssueCredentials(session, nil, time.Hour)
		require.NoError(t, err)
		requireSessionResult(t, cluster, issued, nil)
	})
}
