package config

import (
	"cmp"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"

	"skerry/internal/cluster/topology"
)

// WithServers returns a copy of c that has the servers of groups as well. Its Topology stays the initial layout.
func (c *Config) WithServers(groups []ServerGroup) (*Config, error) {
	grown := *c
	grown.source.Servers = slices.Concat(c.source.Servers, groups)
	grown.source.Layout.InitialServers = len(c.Topology.Servers)
	var err error
	grown.Servers, err = grown.source.resolveServers(c.baseDirectory)
	return &grown, err
}

// AppendServers adds groups to the file at path, from which c was loaded, as EditSecrets edits it.
func (c *Config) AppendServers(path string, groups []ServerGroup) error {
	layout := c.source.Layout
	layout.InitialServers = len(c.Topology.Servers)
	return editSections(path, func(name string, value *yaml.Node) error {
		switch name {
		case "layout":
			return value.Encode(layout)
		case "servers":
			var added yaml.Node
			if err := added.Encode(groups); err != nil {
				return err
			}
			for _, group := range added.Content {
				group.Style = yaml.FlowStyle
				value.Content = append(value.Content, group)
			}
		}
		return nil
	})
}

// ContinueLocalGroups is ListLocalGroups for servers that follow those of c, with the next names and ports.
func (c *Config) ContinueLocalGroups(serverCount, disksPerServer int) ([]ServerGroup, error) {
	if serverCount < 1 || serverCount > topology.MaxServerCount || disksPerServer < 1 || disksPerServer > topology.MaxDisksPerServer {
		return nil, fmt.Errorf("%d servers x %d disks: expected 1 to %d servers with 1 to %d disks",
			serverCount, disksPerServer, topology.MaxServerCount, topology.MaxDisksPerServer)
	}
	highestPort := 0
	for _, group := range c.source.Servers {
		s3Port := cmp.Or(group.S3Port, DefaultS3Port)
		highestPort = max(highestPort, s3Port, cmp.Or(group.PeerPort, s3Port+1))
	}
	if index := slices.IndexFunc(c.Servers, func(server Server) bool { return !isLoopback(server.Host) }); index >= 0 {
		return nil, fmt.Errorf("host %s could not reach a server on 127.0.0.1; pass --hosts and --mounts", c.Servers[index].Host)
	}
	firstID := len(c.Servers)
	return ListLocalGroups(firstID+serverCount, disksPerServer, highestPort+1-2*firstID)[firstID:], nil
}
