package access_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

func TestNoBucketPolicyLiftsASessionPolicy(t *testing.T) {
	sessionPolicy, err := policy.Parse([]byte(`{"Version": "2012-10-17", "Statement": {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::genomes/job/*"}}`))
	require.NoError(t, err)
	caller := access.Caller{Session: &access.Session{Role: &access.IAMRole{Name: "worker"}, Name: "job", Policy: sessionPolicy}}
	for _, principal := range []string{"*", policy.FormatRoleARN("worker"), caller.GetPrincipal().FormatARN()} {
		grant, err := policy.ParseBucketPolicy("genomes", fmt.Appendf(nil,
			`{"Statement": {"Effect": "Allow", "Principal": {"AWS": %q}, "Action": "s3:GetObject", "Resource": "arn:aws:s3:::genomes/*"}}`, principal))
		require.NoError(t, err)
		for key, expected := range map[string]error{"job/a": nil, "other/a": access.ErrDenied} {
			needed := access.Permission{Request: policy.Request{Action: policy.GetObject, Bucket: "genomes", Key: key}}
			assert.ErrorIs(t, caller.Authorize(needed, &policy.BucketAccess{Policy: grant}), expected, "principal=%s, key=%s", principal, key)
		}
	}
}
