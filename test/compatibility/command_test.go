package compatibility_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/config"
	"skerry/test/cluster"
)

func runCommand(t *testing.T, c *cluster.Cluster, arguments ...string) string {
	t.Helper()
	output, err := c.RunCommand(append(arguments, "--config", c.ConfigFile)...)
	require.NoError(t, err, "%s", output)
	return string(output)
}

func requireRefusal(t *testing.T, c *cluster.Cluster, expected string, arguments ...string) {
	t.Helper()
	_, err := c.RunCommand(append(arguments, "--config", c.ConfigFile)...)
	require.ErrorContains(t, err, expected)
}

func createKey(t *testing.T, c *cluster.Cluster, role string) config.Credentials {
	t.Helper()
	var key admin.Key
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, c, "key", "create", "--json", "--role", role)), &key))
	return config.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey}
}

func loadConfig(t *testing.T, c *cluster.Cluster) *config.Config {
	t.Helper()
	loaded, err := config.Load(c.ConfigFile)
	require.NoError(t, err)
	return loaded
}
