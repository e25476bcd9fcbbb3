package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
	"skerry/internal/config"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/localdisk"
	"skerry/internal/storage/volume"
)

type diskCommand struct {
	Replace     diskReplaceCommand     `cmd:"" help:"Adopt an emptied or new disk on a running server and rebuild it."`
	Format      diskFormatCommand      `cmd:"" help:"Format this machine's empty disks before the server's first start."`
	Copy        diskCopyCommand        `cmd:"" help:"Copy a running server's disks to this machine, which then takes its place."`
	DeclareLost diskDeclareLostCommand `cmd:"" help:"Tell a set to stop waiting for a disk that will not return."`
}

type diskArguments struct {
	adminFlags
	Server string `arg:"" help:"Server name, such as server3."`
	Path   string `arg:"" type:"path" help:"The disk's path in the configuration."`
}

// makeRequest translates Path to the configured path if both name the same local directory.
func (a diskArguments) makeRequest(cluster *config.Config) admin.DiskRequest {
	request := admin.DiskRequest{Server: a.Server, Path: filepath.Clean(a.Path)}
	index, err := cluster.FindServer(a.Server)
	if err != nil || slices.Contains(cluster.Servers[index].Disks, request.Path) {
		return request
	}
	for _, path := range cluster.Servers[index].Disks {
		if isSameDirectory(path, a.Path) {
			request.Path = path
		}
	}
	return request
}

func isSameDirectory(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}

type directoriesFlag struct {
	AllowDirectories bool `env:"SKERRY_ALLOW_DIRECTORIES" help:"Accept a path of a real host at which no filesystem is mounted."`
}

// requireMount keeps the data of an unmounted disk off the filesystem that holds its mount point.
func (f directoriesFlag) requireMount(owner config.Server, path string) error {
	if f.AllowDirectories || owner.IsLocal() || localdisk.IsMountRoot(path) {
		return nil
	}
	return localdisk.NewUnmountedError(path)
}

type diskReplaceCommand struct {
	diskArguments
	directoriesFlag
}

func (c *diskReplaceCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatReplacement, func(ctx context.Context, s *session) (health.DiskStatus, error) {
		if err := s.cluster.RefuseAmbiguousNames(c.Server); err != nil {
			return health.DiskStatus{}, err
		}
		request := c.makeRequest(s.cluster)
		request.AllowsDirectory = c.AllowDirectories
		return s.ReplaceDisk(ctx, request)
	})
}

type diskDeclareLostCommand struct {
	diskArguments
	Yes bool `help:"Confirm that the disk's data will not return."`
}

func (c *diskDeclareLostCommand) Run(ctx context.Context) error {
	if !c.Yes {
		return errors.New("a lost disk counts against its set's parity until it is rebuilt; " +
			"pass --yes if its data will not return")
	}
	return runRequest(ctx, c.adminFlags, report.FormatLostDisk, func(ctx context.Context, s *session) (admin.LostDiskReport, error) {
		if err := s.cluster.RefuseAmbiguousNames(c.Server); err != nil {
			return admin.LostDiskReport{}, err
		}
		return s.DeclareLost(ctx, c.makeRequest(s.cluster))
	})
}

type diskFormatCommand struct {
	localServerFlags
	directoriesFlag
}

func (c *diskFormatCommand) Run(ctx context.Context) error {
	cluster, index, err := c.loadServer()
	if err != nil {
		return err
	}
	disks := server.DescribeDisks(cluster, index)
	for _, path := range disks.Paths {
		if _, err := volume.ReadIdentity(vfs.Default, path); errors.Is(err, disk.ErrUnformatted) {
			if err := c.requireMount(cluster.Servers[index], path); err != nil {
				return err
			}
		}
	}
	if isAdded := index >= len(cluster.Topology.Servers); isAdded {
		layout, err := sendRequest(ctx, adminFlags{configFlag: c.configFlag, Timeout: time.Minute}, getLayout)
		if err != nil {
			return fmt.Errorf("only the running cluster knows the sets of an added server: %w", err)
		}
		disks.Layout.Install(layout)
	}
	formatted, err := disks.FormatDisks(vfs.Default)
	for _, path := range formatted {
		fmt.Println("Formatted", path)
	}
	if err == nil {
		fmt.Printf("All disks of %s are formatted.\n", cluster.Servers[index].Name)
	}
	return err
}
