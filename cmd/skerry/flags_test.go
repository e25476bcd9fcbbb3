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
