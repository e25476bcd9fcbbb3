package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/test/cluster"
)

func TestPersonalKeysNeedNoConfigurationFile(t *testing.T) {
	c := cluster.New(t, cluster.Options{ExtraConfig: "s3: {region: eu-north-1}\n"})
	target := loadConfig(t, c.ConfigFile)
	newS3Client(target).RequireOK(t, http.MethodPut, "/genomes", "")
	newS3Client(target).RequireOK(t, http.MethodPut, "/genomes/sample", "content")
	keys := map[string]admin.Key{}
	for _, role := range []string{"admin", "monitor", "read-write"} {
		output, err := c.RunCommand("key", "create", "--config", c.ConfigFile, "--json", "--role", role)
		require.NoError(t, err)
		var key admin.Key
		require.NoError(t, json.Unmarshal(output, &key))
		keys[role] = key
	}

	const denied = "has role monitor, expected admin"
	for _, test := range []struct{ role, arguments, expected string }{
		{role: "admin", arguments: "key list", expected: keys["monitor"].AccessKey},
		{role: "admin", arguments: "heal throttle --min 0.5", expected: "50% to 100%"},
		{role: "admin", arguments: "disk replace server1 " + c.DiskPath(1, 0), expected: "holds a formatted disk"},
		{role: "admin", arguments: "secret rotate root-key", expected: "pass --config instead of --endpoint"},
		{role: "admin", arguments: "status --config " + c.ConfigFile, expected: "set only one"},
		{role: "monitor", arguments: "status", expected: "server3"},
		{role: "monitor", arguments: "can-stop server1 --wait 1m", expected: "safe to stop server1"},
		{role: "monitor", arguments: "upgrade", expected: "is finalized"},
		{role: "monitor", arguments: "key list", expected: denied},
		{role: "monitor", arguments: "key create", expected: denied},
		{role: "monitor", arguments: "locate genomes/sample", expected: denied},
		{role: "monitor", arguments: "heal sweep", expected: denied},
		{role: "monitor", arguments: "upgrade finalize --yes", expected: denied},
		{role: "read-write", arguments: "status", expected: "has role read-write, expected monitor"},
	} {
		command := newCommand(t, t.TempDir(), strings.Fields(test.arguments)...)
		command.Env = []string{
			"SKERRY_ENDPOINT=" + c.Endpoints[2],
			"SKERRY_ACCESS_KEY=" + keys[test.role].AccessKey,
			"SKERRY_SECRET_KEY=" + keys[test.role].SecretKey,
		}
		output, _ := command.CombinedOutput()
		assert.Contains(t, string(output), test.expected, "role=%s, arguments=%q", test.role, test.arguments)
	}

	monitor := keys["monitor"]
	for path, expected := range map[string]int{
		"/-/metrics": http.StatusOK, "/-/console/api/status": http.StatusOK, "/-/admin/pprof/heap": http.StatusForbidden,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Endpoints[0]+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth(monitor.AccessKey, monitor.SecretKey)
		response, err := c.HTTPClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, expected, response.StatusCode, "path=%s", path)
	}
	client := c.NewS3Client(0, monitor.AccessKey, monitor.SecretKey)
	_, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("genomes"), Key: new("sample")})
	assert.ErrorContains(t, err, "AccessDenied")
	_, err = client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new("genomes")})
	assert.ErrorContains(t, err, "AccessDenied")
	_, err = client.ListBuckets(t.Context(), &s3.ListBucketsInput{})
	assert.ErrorContains(t, err, "AccessDenied")
}
