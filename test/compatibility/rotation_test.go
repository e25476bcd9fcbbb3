package compatibility_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/internal/config"
	"skerry/internal/object/access"
	"skerry/test/cluster"
)

func listBuckets(t *testing.T, c *cluster.Cluster, server int, key config.Credentials) error {
	_, err := c.NewS3Client(server, key.AccessKey, key.SecretKey).ListBuckets(t.Context(), &s3.ListBucketsInput{})
	return err
}

func requireAccepted(t *testing.T, c *cluster.Cluster, keys ...config.Credentials) {
	t.Helper()
	for _, server := range c.ListServers() {
		for index, key := range keys {
			require.NoError(t, listBuckets(t, c, server, key), "server=%d, key index=%d", server, index)
		}
	}
}

func editConfig(t *testing.T, c *cluster.Cluster, original, replacement string) {
	t.Helper()
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(content), original))
	require.NoError(t, os.WriteFile(c.ConfigFile, []byte(strings.Replace(string(content), original, replacement, 1)), 0o600))
}

func TestRootKeyRotation(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ExtraConfig: "# An operator's comment.\nmemory: {object_cache: 64MiB}\n"})
	requireRefusal(t, c, "has no previous secret", "secret", "retire")
	previous := loadConfig(t, c).ListRootKeys()[0]
	l := startLoad(t, c, previous, "previous/")

	runCommand(t, c, "secret", "rotate", "root-key")
	requireRefusal(t, c, "rotation is unfinished", "secret", "rotate", "root-key")
	l.restartServers(1, 0, 2)
	requireRefusal(t, c, "new configuration first: server3", "secret", "retire")
	l.restartServers(3)
	l.verifyHistory()

	l = startLoad(t, c, loadConfig(t, c).ListRootKeys()[0], "current/")
	rotatingConfig, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	runCommand(t, c, "secret", "retire")
	time.Sleep(access.MaxRevocationDelay)
	for _, server := range c.ListServers() {
		require.ErrorContains(t, listBuckets(t, c, server, previous), "InvalidAccessKeyId", "before the second restart")
	}
	// Another host's copy of the file still has the revoked key.
	require.NoError(t, os.WriteFile(c.ConfigFile, rotatingConfig, 0o600))
	runCommand(t, c, "secret", "retire")
	l.restartServers(c.ListServers()...)
	l.verifyHistory()
	for _, server := range c.ListServers() {
		require.ErrorContains(t, listBuckets(t, c, server, previous), "InvalidAccessKeyId")
	}
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	require.Contains(t, string(content), "# An operator's comment.\nmemory: {object_cache: 64MiB}")
	require.NotContains(t, string(content), previous.SecretKey)
}

func TestClusterSecretRotation(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{DisksPerServer: 3})
	revoked := createKey(t, c, "read-only")
	keys := []config.Credentials{createKey(t, c, "read-write")}
	l := startLoad(t, c, keys[0], "")
	previous := hex.EncodeToString(loadConfig(t, c).ClusterSecret)

	// Keys are created through server0. It restarts last, so only `secret retire` re-encrypts them.
	runCommand(t, c, "secret", "rotate", "cluster-secret")
	l.restartServers(3, 2, 1)
	runCommand(t, c, "key", "revoke", revoked.AccessKey)
	keys = append(keys, createKey(t, c, "read-only"))
	requireAccepted(t, c, keys...)
	requireRefusal(t, c, "new configuration first: server0", "secret", "retire")
	l.restartServer(0, func() { requireRefusal(t, c, "server0 did not answer", "secret", "retire") })

	runCommand(t, c, "secret", "retire")
	for _, server := range []int{1, 0, 2, 3} {
		l.restartServers(server)
		requireAccepted(t, c, keys...)
		keys = append(keys, createKey(t, c, "read-only"))
		requireAccepted(t, c, keys...)
	}
	l.verifyHistory()
	require.ErrorContains(t, listBuckets(t, c, 0, revoked), "InvalidAccessKeyId")
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	require.NotContains(t, string(content), previous)
}

// The ID of a key from format version 1 depends on the cluster secret.
func TestKeyOfTheFirstReleaseOutlastsTheClusterSecret(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, firstReleaseArchive)
	startAllServers(c)
	for _, step := range [][]string{{"secret", "rotate", "cluster-secret"}, {"secret", "retire"}} {
		runCommand(t, c, step...)
		c.Stop(c.ListServers()...)
		startAllServers(c)
		verifyStoredKey(t, c)
	}
}

func TestKeyResetAfterTheClusterSecretIsLost(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	lost := createKey(t, c, "read-only")
	requireRefusal(t, c, "none was discarded", "key", "reset", "--yes")
	requireAccepted(t, c, lost)
	c.Stop(c.ListServers()...)
	editConfig(t, c, hex.EncodeToString(loadConfig(t, c).ClusterSecret), strings.Repeat("ab", 32))
	startAllServers(c)

	requireRefusal(t, c, "discard the keys with `skerry key reset`", "key", "create")
	runCommand(t, c, "key", "reset", "--yes")
	requireAccepted(t, c, createKey(t, c, "read-only"))
	require.ErrorContains(t, listBuckets(t, c, 0, lost), "InvalidAccessKeyId")
}

func TestAddressChange(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	l := startLoad(t, c, createKey(t, c, "read-write"), "")
	basePort := cluster.ReservePorts(t, 2*len(c.Endpoints))
	formatPorts := func(s3Port int) string { return fmt.Sprintf("s3_port: %d, peer_port: %d", s3Port, s3Port+1) }
	for _, server := range []int{0, 3, 1, 2} {
		s3Port := basePort + 2*server
		editConfig(t, c, formatPorts(loadConfig(t, c).Servers[server].S3Port), formatPorts(s3Port))
		l.restartServer(server, func() { c.Endpoints[server] = loadConfig(t, c).Servers[server].S3URL })
	}
	l.verifyHistory()
}
