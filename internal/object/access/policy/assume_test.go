package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/access/policy"
)

func TestIdentityPolicyDecidesWhichRolesAKeyAssumes(t *testing.T) {
	const roles, objects = `"arn:aws:iam::000000000000:role/job-*"`, `"arn:aws:s3:::*"`
	parse := func(effect, actions, resources string) (*policy.Policy, error) {
		return policy.Parse([]byte(`{"Version": "2012-10-17", "Statement": {"Effect": "` + effect + `", "Action": [` + actions + `], "Resource": [` + resources + `]}}`))
	}
	for _, test := range []struct {
		effect, actions, resources  string
		expected, expectedForOthers policy.Decision
		readsObjects, needsVersion5 bool
	}{
		{effect: "Allow", actions: `"sts:AssumeRole"`, resources: roles, expected: policy.Allowed, needsVersion5: true},
		{effect: "Allow", actions: `"sts:*"`, resources: `"*"`, expected: policy.Allowed, expectedForOthers: policy.Allowed, needsVersion5: true},
		{effect: "Deny", actions: `"sts:AssumeRole"`, resources: roles, expected: policy.Denied, needsVersion5: true},
		{effect: "Allow", actions: `"*"`, resources: `"*"`, expected: policy.Allowed, expectedForOthers: policy.Allowed, readsObjects: true},
		{effect: "Allow", actions: `"*"`, resources: objects, readsObjects: true},
		{effect: "Allow", actions: `"s3:*"`, resources: `"*"`, readsObjects: true},
		{effect: "Allow", actions: `"*"`, resources: roles + "," + objects, expected: policy.Allowed, readsObjects: true, needsVersion5: true},
	} {
		parsed, err := parse(test.effect, test.actions, test.resources)
		require.NoError(t, err, "%+v", test)
		request := policy.Request{Action: policy.AssumeRole, Context: &policy.Context{}}
		require.Equal(t, test.expected, parsed.EvaluateAssumption(request, "job-7"), "%+v", test)
		require.Equal(t, test.expectedForOthers, parsed.EvaluateAssumption(request, "other"), "%+v", test)
		require.Equal(t, test.readsObjects, parsed.Allows(policy.Request{Action: policy.GetObject, Bucket: "job-7", Key: "key"}), "%+v", test)
		require.Equal(t, test.needsVersion5, parsed.NeedsVersion5(), "%+v", test)
	}
	for actions, resources := range map[string]string{
		`"sts:AssumeRole"`: objects, `"s3:GetObject"`: roles, `"sts:AssumeRole", "s3:GetObject"`: roles,
		`"sts:AssumeRole", "sts:TagSession"`: `"*"`, `"sts:*"`: `"arn:aws:iam::111111111111:role/job", "*"`,
	} {
		_, err := parse("Allow", actions, resources)
		require.Error(t, err, "actions=%s resources=%s", actions, resources)
	}
}
