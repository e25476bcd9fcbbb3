package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// formatDocument allows every action on allowed, and denies deniedAction on the space-separated resources of denied.
func formatDocument(allowed, deniedAction, denied string) []byte {
	return fmt.Appendf(nil, `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::%s"},
		{"Effect": "Deny", "Action": %q, "Resource": ["arn:aws:s3:::%s"]}]}`,
		allowed, deniedAction, strings.ReplaceAll(denied, " ", `", "arn:aws:s3:::`))
}

func TestPrefixIsAllowedOnlyIfAllItsKeysAre(t *testing.T) {
	for _, test := range []struct {
		allowed, denied, prefix string
		expected                bool
	}{
		{allowed: "genomes/*", denied: "genomes/raw/*", prefix: "scratch/", expected: true},
		{allowed: "genomes/*", denied: "genomes/raw/*", prefix: "raw-copy/", expected: true},
		{allowed: "genomes/*", denied: "genomes/raw/*", prefix: ""},
		{allowed: "genomes/*", denied: "genomes/raw/*", prefix: "ra"},
		{allowed: "genomes/*", denied: "genomes/raw/*", prefix: "raw/2027/"},
		{allowed: "genomes/*", denied: "genomes/*.bam", prefix: "scratch/"},
		{allowed: "genomes/*", denied: "genomes/r?w/*", prefix: "røw/"},
		{allowed: "genomes/*", denied: "genomes/manifest", prefix: "manifest"},
		{allowed: "genomes/*", denied: "genomes/manifest", prefix: "manifests/", expected: true},
		{allowed: "*", denied: "other/*", prefix: "", expected: true},
		{allowed: "genomes/*/tmp/*", denied: "other/*", prefix: "run7/tmp/a", expected: true},
		{allowed: "genomes/scratch/*", denied: "other/*", prefix: "scratch"},
		{allowed: "genomes/*.tmp", denied: "other/*", prefix: "a.tmp"},
		{allowed: "genomes/?", denied: "other/*", prefix: "*"},
	} {
		parsed, err := Parse(formatDocument(test.allowed, "s3:Delete*", test.denied))
		require.NoError(t, err)
		assert.Equal(t, test.expected, parsed.AllowsPrefix(DeleteObject, "genomes", test.prefix), "%+v", test)
	}
}

func TestDenyThatProtectsNoObjectOfItsBucketIsRefused(t *testing.T) {
	for _, test := range []struct{ action, resources string }{
		{action: "s3:Delete*", resources: "genomes"},
		{action: "s3:*", resources: "genomes"},
		{action: "s3:DeleteObject", resources: "*-raw"},
		{action: "s3:DeleteObject", resources: "genomes other/*"},
	} {
		document := formatDocument("*", test.action, test.resources)
		_, err := Parse(document)
		assert.ErrorContains(t, err, "matches none of its objects", "%+v", test)
		assert.True(t, Load(document).Allows(Request{Action: GetObject, Bucket: "genomes", Key: "a"}), "a stored key must keep working: %+v", test)
	}
	for action, resources := range map[string]string{
		"s3:DeleteBucket": "genomes", "s3:Delete*": "genomes genomes/raw/*", "s3:*": "*-raw *-raw/*", "s3:Put*": "genomes*",
	} {
		_, err := Parse(formatDocument("*", action, resources))
		assert.NoError(t, err)
	}
}

func TestStoredDenyOnABucketPreventsDeletions(t *testing.T) {
	stored := Load(formatDocument("*", "s3:Delete*", "genomes"))
	assert.False(t, stored.Allows(Request{Action: DeleteObject, Bucket: "genomes", Key: "a"}))
	assert.False(t, stored.AllowsPrefix(DeleteObject, "genomes", "raw/"))
	assert.True(t, stored.Allows(Request{Action: DeleteObject, Bucket: "other", Key: "a"}))
	assert.True(t, Load(formatDocument("*", "s3:DeleteBucket", "genomes")).AllowsPrefix(DeleteObject, "genomes", ""))
}
