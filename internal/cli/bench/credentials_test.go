package bench

import (
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// newRoleOptions starts a real cluster in virtual time, because the mock has no STS. The role allows action.
func newRoleOptions(t *testing.T, action string) Options {
	cluster := testnode.Start(t, testnode.Options{ServerCount: 4})
	permissions, err := policy.Parse([]byte(`{"Version": "2012-10-17", "Statement": {"Effect": "Allow", "Action": "` + action + `", "Resource": "*"}}`))
	require.NoError(t, err)
	trust, err := policy.ParseTrust([]byte(`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "sts:AssumeRole"}}`))
	require.NoError(t, err)
	_, err = cluster.Nodes[0].Keys.CreateRole(t.Context(), access.IAMRole{Name: benchRoleName, Policy: permissions, Trust: trust})
	require.NoError(t, err)
	options := newTestOptions(t, "assume-role")
	handler := cluster.Nodes[0].NewHTTPHandler(cluster.Config, slog.New(slog.DiscardHandler))
	addMemoryEndpoints(t, &options, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Millisecond) // A run without a duration has no rate.
		handler.ServeHTTP(w, r)
	}))
	options.AccessKey, options.SecretKey, options.ClientCount, options.MaxOperations = cluster.Config.AccessKey, cluster.Config.SecretKey, 1, 1000
	return options
}

func TestCredentialWithoutItsPermissionIsAWrongAnswer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		report, err := Run(t.Context(), newRoleOptions(t, "s3:PutObject"), io.Discard)
		require.NoError(t, err)
		require.Positive(t, report.WrongAnswers)
	})
}
