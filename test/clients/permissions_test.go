package clients_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/audit"
	"skerry/test/cluster"
)

// createDocumentedKey creates a key with the example policy of the manual.
func createDocumentedKey(s *session) (key admin.Key) {
	page, err := os.ReadFile("../../docs/permissions.md")
	require.NoError(s.t, err)
	s.writeFile("pipeline.json", regexp.MustCompile("(?s)```json(.*?)```").FindSubmatch(page)[1])
	output, err := s.cluster.RunCommand("key", "create", "--config", s.cluster.ConfigFile, "--json",
		"--policy", filepath.Join(s.directory, "pipeline.json"), "--expires-in", "30d")
	require.NoError(s.t, err)
	require.NoError(s.t, json.Unmarshal(output, &key))
	assert.WithinDuration(s.t, time.Now().Add(30*24*time.Hour), key.Expires, time.Hour)
	return key
}

func TestPolicyAndAuditLogWithAServerDown(t *testing.T) {
	c := cluster.New(t, cluster.Options{ExtraConfig: "audit: {directory: audit, trusted_proxies: [127.0.0.1]}\n"})
	s := newSession(t, c, "genomes")
	s.requireClient("aws", "--version")
	c.Kill(3)
	for name, size := range map[string]int{"raw/a.bam": 9 << 20, "clinical/b.vcf": 10} {
		_, err := s.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: &name, Body: bytes.NewReader(generateData(size))})
		require.NoError(t, err)
	}
	key := createDocumentedKey(s)
	rootKey := c.AccessKey
	c.AccessKey = key.AccessKey
	c.SecretKey = key.SecretKey

	for _, arguments := range []string{
		"ls s3://genomes/raw/",
		"cp s3://genomes/raw/a.bam local",
		"cp local s3://genomes/scratch/uploaded",
		"cp s3://genomes/raw/a.bam s3://genomes/scratch/copied",
	} {
		s.runClient("aws", strings.Fields("s3 "+arguments)...)
	}
	for _, arguments := range []string{"ls s3://genomes/", "cp local s3://genomes/raw/a.bam", "rm s3://genomes/scratch/copied"} {
		_, err := s.captureOutput("aws", strings.Fields("s3 "+arguments)...)
		require.ErrorContains(t, err, "AccessDenied")
	}
	require.Contains(t, s.runClient("aws", "s3api", "delete-objects", "--bucket", "genomes", "--delete", "Objects=[{Key=raw/a.bam}]"), "AccessDenied")

	presigned := strings.TrimSpace(s.runClient("aws", "s3", "presign", "s3://genomes/clinical/b.vcf"))
	for target, expected := range map[string]int{
		presigned:                    http.StatusForbidden,
		s.endpoint + admin.ReadyPath: http.StatusOK,
		strings.Replace(s.endpoint, "://", "://"+rootKey+":wrong-secret@", 1) + "/-/admin/keys": http.StatusUnauthorized,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		require.NoError(t, err)
		request.Header.Set("X-Forwarded-For", "192.0.2.7")
		response, err := c.HTTPClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
	}

	c.Stop(0)
	auditLog, err := os.ReadFile(filepath.Join(c.Directory, "audit", "server0.jsonl"))
	require.NoError(t, err)
	assert.NotContains(t, summarizeAuditLog(t, auditLog), "unauthenticated")
	unauthenticatedLines, err := os.ReadFile(filepath.Join(c.Directory, "audit", "server0.unauthenticated.jsonl"))
	require.NoError(t, err)
	auditLog = append(auditLog, unauthenticatedLines...)
	keyNames := strings.NewReplacer(rootKey, "root", key.AccessKey, "pipeline")
	assert.Subset(t, strings.Split(keyNames.Replace(summarizeAuditLog(t, auditLog)), "\n"), []string{
		"127.0.0.1 root POST /-/admin/keys/create pipeline 200",
		"127.0.0.1 pipeline ListObjectsV2 genomes raw/ 200",
		"127.0.0.1 pipeline GetObject genomes raw/a.bam bytes=0-8388607 206",
		"127.0.0.1 pipeline UploadPartCopy genomes scratch/copied genomes/raw/a.bam bytes=0-8388607 200",
		"127.0.0.1 pipeline DeleteObject genomes scratch/copied 403 AccessDenied",
		"127.0.0.1 pipeline DeleteObjects genomes 200 raw/a.bam AccessDenied",
		"192.0.2.7 pipeline GetObject genomes clinical/b.vcf 403 AccessDenied presigned",
		"192.0.2.7 root GET /-/admin/keys 401 unauthenticated",
	})
	serverLog, err := os.ReadFile(c.LogPath(0))
	require.NoError(t, err)
	assert.Regexp(t, `admin action.*keys/create.*access_key=`+rootKey, string(serverLog))
	assert.Regexp(t, `authentication failed.*client=192.0.2.7`, string(serverLog))
	for _, omitted := range []string{key.SecretKey, "wrong-secret", "Signature", admin.ReadyPath} {
		assert.NotContains(t, string(auditLog)+string(serverLog), omitted)
	}
}

func TestDocumentedAuditQueryNamesTheOwnerOfARevokedKey(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ExtraConfig: "audit: {directory: audit}\n"})
	s := newSession(t, c, "genomes")
	s.requireClient("jq", "--version")
	output, err := c.RunCommand("key", "create", "--config", c.ConfigFile, "--json", "--description", "cleanup job")
	require.NoError(t, err)
	var key admin.Key
	require.NoError(t, json.Unmarshal(output, &key))
	for _, name := range []string{"raw/a.bam", "raw/b.bam"} {
		_, err = c.NewS3Client(0, key.AccessKey, key.SecretKey).DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
			Bucket: &s.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("other")}, {Key: &name}}},
		})
		require.NoError(t, err)
	}
	_, err = c.RunCommand("key", "revoke", "--config", c.ConfigFile, "--", key.SecretKey)
	require.ErrorContains(t, err, "does not exist")
	_, err = c.RunCommand("key", "revoke", "--config", c.ConfigFile, key.AccessKey)
	require.NoError(t, err)
	c.Stop(c.ListServers()...)

	lines := c.RunProcedure(cluster.Procedure{Page: "docs/audit.md", Heading: "Audit log", Replacements: []string{"/var/lib/skerry/", ""}})
	var entry audit.Entry
	require.NoError(t, json.Unmarshal([]byte(lines), &entry), "expected one line, found %q", lines)
	assert.Equal(t, "cleanup job", entry.KeyDescription)
	assert.Equal(t, []audit.Deletion{{Key: "raw/a.bam"}}, entry.Deletions)
	assert.NotContains(t, s.runClient("sh", "-c", `cat "$0"/audit/* "$0"/*.log`, c.Directory), key.SecretKey)
}

// summarizeAuditLog returns the fields of each line that are the same in every run.
func summarizeAuditLog(t *testing.T, log []byte) string {
	var summary strings.Builder
	for line := range bytes.Lines(log) {
		var e audit.Entry
		require.NoError(t, json.Unmarshal(line, &e))
		fields := strings.Fields(fmt.Sprintln(e.Client, e.AccessKey, e.Operation, e.CreatedKey, e.Bucket, e.Key, e.Prefix, e.Source, e.Range, e.Rule, e.Status, e.Error))
		for _, deletion := range e.Deletions {
			fields = append(fields, deletion.Key, deletion.Error)
		}
		if e.IsPresigned {
			fields = append(fields, "presigned")
		}
		if !e.IsAuthenticated {
			fields = append(fields, "unauthenticated")
		}
		summary.WriteString(strings.Join(fields, " ") + "\n")
	}
	return summary.String()
}
