// Package launch creates clusters and runs a local one as child processes.
package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
)

// CreateOptions selects the steps that need all servers to be on this machine.
type CreateOptions struct {
	FormatDisks bool
	// RequireFreePorts creates nothing if CheckPorts fails.
	RequireFreePorts bool
}

// CreateCluster completes file and writes it to configPath.
// It refuses to overwrite a configuration or a formatted disk.
func CreateCluster(configPath string, file config.File, options CreateOptions) (*config.Config, error) {
	if _, err := os.Lstat(configPath); err == nil {
		return nil, fmt.Errorf("%s already exists; refusing to overwrite a cluster", configPath)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	directory := filepath.Dir(configPath)
	cluster, err := file.Generate(directory)
	if err != nil {
		return nil, err
	}
	if options.RequireFreePorts {
		if err := CheckPorts(cluster); err != nil {
			return nil, err
		}
	}
	if options.FormatDisks {
		if err := CheckUnformatted(cluster.Servers); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if err := file.Create(configPath); err != nil || !options.FormatDisks {
		return cluster, err
	}
	return cluster, FormatServers(cluster, cluster.Topology, 0)
}

// FormatServers formats the disks of the local servers from firstID on, which must be in layout.
func FormatServers(cluster *config.Config, layout *topology.Topology, firstID int) error {
	var formats errgroup.Group
	for id := firstID; id < len(cluster.Servers); id++ {
		formats.Go(func() error {
			disks := server.DescribeDisks(cluster, id)
			disks.Layout.Install(layout)
			_, err := disks.FormatDisks(vfs.Default)
			return err
		})
	}
	if err := formats.Wait(); err != nil {
		return fmt.Errorf("%w; after fixing this, finish with `skerry disk format`", err)
	}
	return nil
}

// CheckUnformatted returns an error if a path of one of the local servers holds a disk.
func CheckUnformatted(servers []config.Server) error {
	for _, member := range servers {
		for _, path := range member.Disks {
			if identity, err := volume.ReadIdentity(vfs.Default, path); err == nil {
				return fmt.Errorf("%s is a disk of cluster %s; refusing to overwrite it", path, identity.ClusterID)
			} else if !errors.Is(err, disk.ErrUnformatted) {
				return err
			}
		}
	}
	return nil
}
