package report

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/admin"
)

func TestKeyListShowsTheRoleThatAPolicyLeaves(t *testing.T) {
	for action, expected := range map[string]string{"s3:Get*": "read-only", "s3:*Object": "read-write"} {
		document := `{"Version": "2012-10-17", "Statement": {"Effect": "Allow", "Action": "` + action + `", "Resource": "*"}}`
		assert.Contains(t, FormatKeys([]admin.Key{{KeyRequest: admin.KeyRequest{Role: "read-write", Policy: []byte(document)}}}), expected)
	}
}
