package config

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const examplePath = "/etc/skerry/cluster.yaml"

func generateExample(t testing.TB) string {
	file := File{
		Servers: []ServerGroup{{Hosts: Patterns{"node{01...48}.example.org"}, S3Port: 9000, Disks: Patterns{"/mnt/disk{1...12}"}}},
		S3:      S3{AllowHTTP: true},
		Secrets: Secrets{AccessKey: "root", SecretKey: "example-secret"},
	}
	_, err := file.Generate("/")
	require.NoError(t, err)
	content, err := file.Encode()
	require.NoError(t, err)
	return string(content)
}

func TestRangesDescribeAFleet(t *testing.T) {
	extra := "heal:\n  sweep_cycle: 48h\nmemory:\n  object_cache: 2GiB\n"
	config, err := Parse([]byte(generateExample(t)+extra), examplePath)
	require.NoError(t, err)
	assert.Len(t, config.Topology.Sets, 36)
	assert.Equal(t, "http://node09.example.org:9000", config.Servers[8].S3URL)
	assert.Equal(t, ":9001", config.Servers[8].PeerBindAddress)
	assert.Equal(t, "/mnt/disk12", config.Servers[47].Disks[11])
	assert.Equal(t, 48*time.Hour, config.Heal.SweepCycle)
	assert.EqualValues(t, 2<<30, config.Memory.ObjectCache)
	assert.Equal(t, 1, config.CountColocatedServers(0))

	for _, name := range []string{"server8", "node09", "NODE09.example.org"} {
		index, err := config.FindServer(name)
		require.NoError(t, err)
		assert.Equal(t, 8, index)
	}
	_, err = config.FindServer("node0")
	assert.ErrorContains(t, err, "server0 to server47")
}

func TestWindowsTextIsEquivalent(t *testing.T) {
	content := generateExample(t)
	expected, err := Parse([]byte(content), examplePath)
	require.NoError(t, err)
	actual, err := Parse([]byte("\ufeff"+strings.ReplaceAll(content, "\n", "\r\n")), examplePath)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}

func TestErrorsNameLineAndCause(t *testing.T) {
	content := generateExample(t)
	for _, test := range []struct{ original, replacement, expected string }{
		{"version: 1\ncluster_id", "version: 2\ncluster_id", "version: expected 1, found 2"},
		{"s3_port:", "s3port:", "servers[0].s3port: unknown field; expected one of hosts, s3_port, peer_port, disks"},
		{"s3_port: 9000", "s3_port: http", `expected a non-negative integer, found the string "http"`},
		{"s3_port: 9000", "s3_port: 9.5", "expected a non-negative integer"},
		{"s3_port: 9000", "s3_port: 70000", "outside 1 to 65535"},
		{"s3_port: 9000", "peer_port: 9000", "already used by server0"},
		{"s3_port: 9000", "hosts: other", "duplicate field"},
		{"{01...48}", "{01-48}", "malformed range"},
		{"{01...48}", "{48...01}", "ends before it starts"},
		{"{01...48}", "{1...999999999}", "more than 4096"},
		{"'node{", "'http://node{", "omit any scheme and port"},
		{"{1...12}'", "{1...11}', /mnt/disk1/", "already used by server0"},
		{"{1...12}'", "{1...11}', /mnt/disk1/inner", "inside disk /mnt/disk1"},
		{"allow_http: true", "allow_http: sure", "expected true or false"},
		{"allow_http: true", "drain_timeout: 30", "expected a duration"},
		{"allow_http: true", "drain_timeout: -1s", "expected a duration"},
		{"allow_http: true", "drain_delay: -1s", "expected a duration"},
		{"allow_http: true", "tls_certificate: server.pem", "must be set together"},
		{"parity: 4", "parity: 8", "nearest valid parity is 7"},
		{"last_set: 35", "last_set: 36", "form sets 0 to 35"},
		{"example-secret", "hunter2", "expected 8 to 128"},
	} {
		line := 1 + strings.Count(content[:strings.Index(content, test.original)], "\n")
		_, err := Parse([]byte(strings.Replace(content, test.original, test.replacement, 1)), examplePath)
		require.ErrorContains(t, err, test.expected)
		assert.ErrorContains(t, err, fmt.Sprintf("%s: line %d: ", examplePath, line))
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestLayoutEditsAreRefused(t *testing.T) {
	content := generateExample(t)
	for original, replacement := range map[string]string{"parity: 4": "parity: 3", "...48}": "...64}", "last_set: 35": "last_set: 34"} {
		_, err := Parse([]byte(strings.Replace(content, original, replacement, 1)), examplePath)
		assert.ErrorContains(t, err, "would make stored objects unreachable")
	}
}

func TestDrainDelayIsZeroOnlyOnRequest(t *testing.T) {
	for fields, expected := range map[string]time.Duration{"": 2 * time.Second, ", drain_delay: 0s": 0, ", drain_delay: 5s": 5 * time.Second} {
		config, err := Parse([]byte(strings.Replace(generateExample(t), "allow_http: true", "{allow_http: true"+fields+"}", 1)), examplePath)
		require.NoError(t, err)
		assert.Equal(t, expected, config.S3.GetDrainDelay(), "fields=%q", fields)
	}
}

func TestHTTPOutsideLoopbackMustBeExplicit(t *testing.T) {
	content := generateExample(t)
	_, err := Parse([]byte(strings.Replace(content, "allow_http: true", "allow_http: false", 1)), examplePath)
	assert.ErrorContains(t, err, "needs TLS")

	exposed := File{Servers: ListLocalGroups(4, 1, 9000), BindAddress: "0.0.0.0"}
	_, err = exposed.Generate("/")
	assert.ErrorContains(t, err, "needs TLS")

	config, err := Parse([]byte(strings.Replace(content, "allow_http: true", "{tls_certificate: a.pem, tls_key: /b.pem}", 1)), examplePath)
	require.NoError(t, err)
	assert.Equal(t, "/etc/skerry/a.pem", config.S3.TLSCertificate)
	assert.Equal(t, "https://node01.example.org:9000", config.Servers[0].S3URL)
}

func TestLocalClusterRoundTrip(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, FileName)
	file := File{Servers: ListLocalGroups(4, 2, 7000)}
	expected, err := file.Generate(directory)
	require.NoError(t, err)
	require.NoError(t, file.Create(path))
	assert.ErrorIs(t, file.Create(path), fs.ErrExist)
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), info.Mode().Perm())

	actual, err := Load(path)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
	assert.Equal(t, "127.0.0.1:7006", actual.Servers[3].S3BindAddress)
	assert.Equal(t, "127.0.0.1:7007", actual.Servers[3].PeerAddress)
	assert.Equal(t, filepath.Join(directory, "server3", "disk1"), actual.Servers[3].Disks[1])
	assert.Equal(t, 4, actual.CountColocatedServers(0))
}

func TestExpandRanges(t *testing.T) {
	for pattern, expected := range map[string][]string{
		"plain":            {"plain"},
		"d{9...11}":        {"d9", "d10", "d11"},
		"r{1..2}n{09..10}": {"r1n09", "r1n10", "r2n09", "r2n10"},
	} {
		actual, err := ExpandRanges(pattern)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{generateExample(f), "", "---", "[]", "servers: &a [*a]", "version: 1\n---\nversion: 1"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if config, err := Parse(content, examplePath); err != nil {
			require.ErrorContains(t, err, examplePath)
		} else {
			require.Len(t, config.Servers, len(config.Topology.Servers))
		}
	})
}
