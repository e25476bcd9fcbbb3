package clients_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestLifecycleRulesApplyWithAServerDown(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ExtraConfig: "audit: {directory: audit}\n"})
	s := newSession(t, c, "scratch")
	s.requireClient("aws", "--version")
	for _, key := range []string{"logs/recent", "raw/kept", "raw/tagged", "tmp/a", "tmp/b", "tmp/c/d", "tmpfile"} {
		s.putObject(key, []byte(key), "")
	}
	s.runClient("aws", "s3api", "put-object-tagging", "--bucket", s.bucket, "--key", "raw/tagged", "--tagging", "TagSet=[{Key=temporary,Value=yes}]")
	// Server 0 is the first choice for the expiry of set 0.
	c.Kill(0)
	s.endpoint = c.Endpoints[1]
	s.sdk = c.NewS3Client(1, c.AccessKey, c.SecretKey)

	const rules = `{"Rules": [
		{"ID": "prefix", "Status": "Enabled", "Filter": {"Prefix": "tmp/"}, "Expiration": {"Date": "2020-01-01"}},
		{"ID": "tag", "Status": "Enabled", "Filter": {"And": {"Prefix": "raw/", "Tags": [{"Key": "temporary", "Value": "yes"}]}},
			"Expiration": {"Date": "2020-01-01"}},
		{"ID": "age", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
		{"ID": "disabled", "Status": "Disabled", "Prefix": "", "Expiration": {"Date": "2020-01-01"}}]}`
	s.runClient("aws", "s3api", "put-bucket-lifecycle-configuration", "--bucket", s.bucket, "--lifecycle-configuration", rules)
	assert.JSONEq(t, `["prefix", "tag", "age", "disabled"]`,
		s.runClient("aws", "s3api", "get-bucket-lifecycle-configuration", "--bucket", s.bucket, "--query", "Rules[].ID"))

	c.WaitUntil(2*time.Minute, func() error {
		listing, err := s.sdk.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &s.bucket})
		if err != nil {
			return err
		}
		var keys []string
		for _, entry := range listing.Contents {
			keys = append(keys, *entry.Key)
		}
		if expected := []string{"logs/recent", "raw/kept", "tmpfile"}; !slices.Equal(keys, expected) {
			return fmt.Errorf("keys=%q, expected %q", keys, expected)
		}
		return nil
	})

	s.runClient("aws", "s3api", "delete-bucket-lifecycle", "--bucket", s.bucket)
	_, err := s.captureOutput("aws", "s3api", "get-bucket-lifecycle-configuration", "--bucket", s.bucket)
	assert.ErrorContains(t, err, "NoSuchLifecycleConfiguration")

	var auditLog []byte
	for _, server := range c.ListServers()[1:] {
		c.Stop(server)
		lines, err := os.ReadFile(filepath.Join(c.Directory, "audit", fmt.Sprintf("server%d.jsonl", server)))
		require.NoError(t, err)
		auditLog = append(auditLog, lines...)
	}
	assert.Contains(t, summarizeAuditLog(t, auditLog), "LifecycleDeleteObject scratch raw/tagged tag 204")
}

func TestMinIOClientAddsLifecycleRules(t *testing.T) {
	t.Parallel()
	s := newSession(t, cluster.New(t, cluster.Options{}), "scratch")
	s.requireClient("mc", "alias", "list", "skerry")
	s.runClient("mc", "ilm", "rule", "add", "--expire-days=3", "skerry/scratch")
	s.runClient("mc", "ilm", "rule", "add", "--expire-days=1", "--prefix=tmp/", "--tags=a=1&b=2", "skerry/scratch")
	assert.Regexp(t, `"Days":3.*"Days":1.*"Prefix":"tmp/"`, s.runClient("mc", "ilm", "rule", "export", "skerry/scratch"))
}
