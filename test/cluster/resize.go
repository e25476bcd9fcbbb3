package cluster

import (
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/config"
)

// WaitForExit waits until a server exits by itself, and returns its exit code.
func (c *Cluster) WaitForExit(server int) int {
	c.t.Helper()
	return c.waitForExit(server)
}

// AddServers runs `skerry cluster add`, and returns the new servers without starting them.
func (c *Cluster) AddServers(serverCount, disksPerServer int) []int {
	c.t.Helper()
	_, err := c.RunCommand("cluster", "add", "--config", c.ConfigFile, "--yes",
		"--servers", strconv.Itoa(serverCount), "--disks", strconv.Itoa(disksPerServer))
	require.NoError(c.t, err)
	return c.AdoptAddedServers()
}

// AdoptAddedServers returns the servers that were added to ConfigFile, and makes them available to Start.
func (c *Cluster) AdoptAddedServers() []int {
	c.t.Helper()
	grown, err := config.Load(c.ConfigFile)
	require.NoError(c.t, err)
	firstID := len(c.Endpoints)
	for _, server := range grown.Servers[firstID:] {
		c.Endpoints = append(c.Endpoints, server.S3URL)
		c.processes = append(c.processes, nil)
	}
	return c.ListServers()[firstID:]
}

// RemoveServers runs `skerry cluster remove`.
func (c *Cluster) RemoveServers(servers ...int) {
	c.t.Helper()
	arguments := []string{"cluster", "remove", "--config", c.ConfigFile, "--yes"}
	for _, server := range servers {
		arguments = append(arguments, formatServerName(server))
	}
	_, err := c.RunCommand(arguments...)
	require.NoError(c.t, err)
}

// WaitUntilSettled waits until no data has to move, and returns the output of `skerry cluster wait`.
func (c *Cluster) WaitUntilSettled(timeout time.Duration) (output string) {
	c.t.Helper()
	// One command is limited to commandTimeout.
	c.WaitUntil(timeout, func() error {
		result, err := c.RunCommand("cluster", "wait", "--config", c.ConfigFile)
		output = string(result)
		return err
	})
	return output
}
