package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAppendedServersLeaveTheInitialLayoutUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	file := File{
		Servers: []ServerGroup{{Hosts: Patterns{"node{01...48}"}, Disks: Patterns{"/mnt/disk{1...12}"}, Racks: Patterns{"rack{1...6}"}}},
		S3:      S3{AllowHTTP: true},
	}
	initial, err := file.Generate(filepath.Dir(path))
	require.NoError(t, err)
	require.NoError(t, file.Create(path))

	grown := initial
	for _, hosts := range []string{"node{49...64}", "node{65...80}"} {
		groups := []ServerGroup{{Hosts: Patterns{hosts}, Disks: Patterns{"/mnt/disk{1...8}"}, Racks: Patterns{"new{1...4}"}}}
		expected, err := grown.WithServers(groups)
		require.NoError(t, err)
		require.NoError(t, grown.AppendServers(path, groups))
		assert.ErrorContains(t, grown.AppendServers(path, groups), "is already used")
		grown, err = Load(path)
		require.NoError(t, err)
		assert.Equal(t, expected.Servers, grown.Servers)
		assert.Equal(t, initial.Topology, grown.Topology)
	}
	assert.Equal(t, "new4", grown.Servers[79].Rack)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Contains(t, string(content), "# Determines where objects are stored.")
	_, err = grown.ContinueLocalGroups(16, 1)
	assert.ErrorContains(t, err, "pass --hosts")
}
