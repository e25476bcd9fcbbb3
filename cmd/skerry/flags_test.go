package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestDefaultConfigIsThePackagesUnlessADevelopmentClusterExists(t *testing.T) {
	developmentFile, systemFile := filepath.Join(t.TempDir(), "cluster.yaml"), filepath.Join(t.TempDir(), "cluster.yaml")
	assert.Equal(t, developmentFile, selectDefaultConfig(developmentFile, systemFile))
	require.NoError(t, os.WriteFile(systemFile, nil, 0o600))
	assert.Equal(t, systemFile, selectDefaultConfig(developmentFile, systemFile))
	require.NoError(t, os.WriteFile(developmentFile, nil, 0o600))
	assert.Equal(t, developmentFile, selectDefaultConfig(developmentFile, systemFile))
}

func TestDefaultConfigIgnoresAnUnsearchableWorkingDirectory(t *testing.T) {
	systemFile := filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, os.WriteFile(systemFile, nil, 0o600))
	// A file in the path stands for missing permissions, which do not apply to root.
	assert.Equal(t, systemFile, selectDefaultConfig(filepath.Join(systemFile, developmentConfigFile), systemFile))
}

func TestHostThatIsNamedLikeAnotherServerIsRefused(t *testing.T) {
	c := cluster.Initialize(t, cluster.Options{})
	directory := t.TempDir()
	_, err := c.RunCommand("init", "--dir", directory, "--hosts", "server{1...4}.invalid", "--mounts", "/mnt/disk1", "--allow-http")
	require.NoError(t, err)
	configPath := filepath.Join(directory, "cluster.yaml")
	for _, arguments := range []string{
		"can-stop server2", "drain server2 --force", "disk replace server2 /mnt/disk1", "disk declare-lost server2 /mnt/disk1 --yes", "cluster remove server2",
	} {
		_, err := c.RunCommand(append(strings.Fields(arguments), "--config", configPath)...)
		assert.ErrorContains(t, err, "server3.invalid. or server2.invalid.", arguments)
	}
	index, err := loadConfig(t, configPath).FindServer("server2.invalid.")
	require.NoError(t, err)
	assert.Equal(t, 1, index)
}

func TestUnmountedPathOfARealHostIsFormattedOnlyOnRequest(t *testing.T) {
	c := cluster.Initialize(t, cluster.Options{})
	directory, diskPath := t.TempDir(), t.TempDir()
	_, err := c.RunCommand("init", "--dir", directory, "--hosts", "node{1...4}.invalid", "--mounts", diskPath, "--allow-http")
	require.NoError(t, err)
	arguments := []string{"disk", "format", "--name", "server0", "--config", filepath.Join(directory, "cluster.yaml")}
	_, err = c.RunCommand(arguments...)
	require.ErrorContains(t, err, "no filesystem is mounted at "+diskPath)
	entries, err := os.ReadDir(diskPath)
	require.NoError(t, err)
	require.Empty(t, entries)

	output, err := c.RunCommand(append(arguments, "--allow-directories")...)
	require.NoError(t, err)
	assert.Contains(t, string(output), "Formatted "+diskPath)
	_, err = c.RunCommand(arguments...)
	assert.NoError(t, err, "a formatted directory needs no flag")
}
