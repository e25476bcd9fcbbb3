package config

import (
	"slices"

	"go.yaml.in/yaml/v3"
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
