package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDefaultConfigIsThePackagesUnlessADevelopmentClusterExists(t *testing.T) {
	developmentFile, systemFile := filepath.Join(t.TempDir(), "cluster.yaml"), filepath.Join(t.TempDir(), "cluster.yaml")
	assert.Equal(t, developmentFile, selectDefaultConfig(developmentFile, systemFile))
	require.NoError(t, os.WriteFile(systemFile, nil, 0o600))
	assert.Equal(t, systemFile, selectDefaultConfig(developmentFile, systemFile))
	require.NoError(t, os.WriteFile(developmentFile, nil, 0o600))
	assert.Equal(t, developmentFile, selectDefaultConfig(developmentFile, systemFile))
}
