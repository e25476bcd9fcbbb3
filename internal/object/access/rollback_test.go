package access_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestPolicyThatARollbackWouldDisableIsRefused(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version2})
		for action, expected := range map[string]error{
			"s3:Put*": nil, "s3:PutEnc*": format.ErrNotFinalized, "s3:PutEncryptionConfiguration": format.ErrNotFinalized,
		} {
			parsed, err := policy.Parse([]byte(`{"Version":"2012-10-17","Statement":{"Effect":"Allow","Action":["` + action + `","s3:GetObject"],"Resource":"*"}}`))
			require.NoError(t, err)
			_, err = cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite, Policy: parsed})
			assert.ErrorIs(t, err, expected, action)
		}
	})
}
