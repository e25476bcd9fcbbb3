package operations_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/config"
	"skerry/test/cluster"
)

// copyConfig returns the path of a copy of the cluster's current file.
func (f *fixture) copyConfig(name string) string {
	content, err := os.ReadFile(f.ConfigFile)
	require.NoError(f.t, err)
	path := filepath.Join(filepath.Dir(f.ConfigFile), name)
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	return path
}

// requireUnchangedRefusal runs a command that must fail and leave the file at configPath unchanged.
func (f *fixture) requireUnchangedRefusal(configPath, expectedMessage, commandLine string) {
	f.t.Helper()
	expected, err := os.ReadFile(configPath)
	require.NoError(f.t, err)
	_, err = f.RunCommand(append(strings.Fields(commandLine), "--config", configPath)...)
	require.ErrorContains(f.t, err, expectedMessage, commandLine)
	actual, err := os.ReadFile(configPath)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual, commandLine)
}

func (f *fixture) restartTogether(servers ...int) {
	f.Stop(servers...)
	f.Start(servers...)
	f.WaitForState("healthy", stateTimeout)
}

func TestOutdatedConfigIsNotEdited(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	outdatedPath := f.copyConfig("outdated.yaml")
	f.requireCommand("secret", "rotate", "encryption-key")
	f.requireCommand("secret", "rotate", "cluster-secret")
	f.restartTogether(3)
	for _, commandLine := range []string{
		"secret rotate root-key", "secret rotate cluster-secret", "secret rotate encryption-key", "cluster add --servers 4 --yes",
	} {
		f.requireUnchangedRefusal(outdatedPath, "lacks a secret that server3 uses", commandLine)
	}

	outdatedPath = f.copyConfig("outdated.yaml")
	f.AddServers(4, 1)
	f.requireUnchangedRefusal(outdatedPath, "lacks server4", "secret rotate root-key")
	f.Stop(2, 3)
	f.requireUnchangedRefusal(f.ConfigFile, "too few servers of set 0 answer", "secret rotate root-key")
}

func TestConfigWithARetiredSecretIsNotEdited(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	f.requireCommand("secret", "rotate", "cluster-secret")
	outdatedPath := f.copyConfig("outdated.yaml")
	f.restartTogether(f.ListServers()...)
	f.requireCommand("secret", "retire")
	f.restartTogether(f.ListServers()...)
	for _, commandLine := range []string{"secret rotate root-key", "cluster add --servers 4 --yes"} {
		f.requireUnchangedRefusal(outdatedPath, "no longer accepts", commandLine)
	}
}

func TestRetireNeedsThePreviousSecretOnTheAnsweringServer(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	f.requireCommand("key", "create", "--description", "pipeline")
	previous := hex.EncodeToString(f.loadConfig().ClusterSecret)
	setSecrets := func(previous string) {
		require.NoError(t, config.EditSecrets(f.ConfigFile, func(secrets *config.Secrets) error {
			secrets.ClusterSecret = strings.Repeat("ab", 32)
			secrets.Previous.ClusterSecret = previous
			return nil
		}))
	}
	setSecrets("")
	f.restartTogether(f.ListServers()...)
	setSecrets(previous)
	f.requireUnchangedRefusal(f.ConfigFile, "other values of secrets.previous", "secret retire")

	f.restartTogether(f.ListServers()...)
	f.requireCommand("secret", "retire")
	f.restartTogether(f.ListServers()...)
	require.Contains(t, f.requireCommand("key", "list"), "pipeline")
}

func TestCommandsBesideRunningRemovedServers(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{ExtraConfig: "heal: {garbage_grace: 1s}\n"}))
	f.requireCommand("key", "create", "--description", "pipeline")
	removed := f.ListServers()
	members := f.AddServers(4, 1)
	f.Start(members...)
	f.WaitUntilSettled(3 * stateTimeout)
	f.RemoveServers(removed...)
	f.WaitUntilSettled(3 * stateTimeout)
	f.requireCommand("can-stop", "server0")
	f.requireCommand("upgrade", "finalize", "--yes")

	f.requireCommand("secret", "rotate", "cluster-secret")
	f.restartTogether(members...)
	_, err := f.RunCommand("status", "--wait-healthy", "1m", "--endpoint", f.Endpoints[0])
	require.NoError(t, err, "server0 has reconnected to every member")
	_, err = f.RunCommand("key", "create", "--endpoint", f.Endpoints[0])
	require.ErrorContains(t, err, "server0: the server was removed")
	f.requireCommand("key", "create", "--description", "during the rotation")
	f.requireUnchangedRefusal(f.ConfigFile, "switch off these removed servers", "secret retire")

	f.Stop(removed...)
	f.requireCommand("secret", "retire")
	f.restartTogether(members...)
	keys := f.requireCommand("key", "list")
	require.Contains(t, keys, "pipeline")
	require.Contains(t, keys, "during the rotation")
}
