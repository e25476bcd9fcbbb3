package cluster

import (
	"os"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"skerry/internal/cli/launch"
	"skerry/internal/config"
)

// recreateWithParity gives a cluster that has never run a parityCount that only earlier releases of `skerry init` accept.
func (c *Cluster) recreateWithParity(parityCount int) {
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(c.t, err)
	var file config.File
	require.NoError(c.t, yaml.Unmarshal(content, &file))
	require.NoError(c.t, os.RemoveAll(c.Directory))
	file.Layout = config.Layout{Parity: parityCount}
	_, err = launch.CreateCluster(c.ConfigFile, file, launch.CreateOptions{FormatDisks: true})
	require.NoError(c.t, err)
}
