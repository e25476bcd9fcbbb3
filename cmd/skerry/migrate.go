package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/config"
	"skerry/internal/format"
	"skerry/internal/server"
	"skerry/internal/storage/localdisk"
)

// peerProbeTimeout is how long a machine that is switched off delays a migration.
const peerProbeTimeout = 3 * time.Second

type upgradeMigrateCommand struct {
	configFlag
	confirmationFlag
}

func (c *upgradeMigrateCommand) Run(ctx context.Context) error {
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	olderPaths, err := planMigration(cluster)
	if err != nil {
		return err
	}
	if len(olderPaths) > 0 {
		if err := c.migrateDisks(ctx, cluster, olderPaths); err != nil {
			return err
		}
	}
	fmt.Printf("The disks of this machine have format version %d or later. Start the servers once all machines are migrated.\n", format.OldestWritable)
	return nil
}

func (c *upgradeMigrateCommand) migrateDisks(ctx context.Context, cluster *config.Config, paths []string) error {
	plan := fmt.Sprintf("This raises %d disks to format version %d. Releases before commit 8726206 can then no longer open them.", len(paths), format.OldestWritable)
	if err := c.confirmPlan(ctx, plan); err != nil {
		return err
	}
	// The disks would claim that the whole cluster has that version, while a running server still writes an older one.
	if running := listRunningServers(ctx, cluster); len(running) > 0 {
		return fmt.Errorf("stop these servers first: %s; if they were migrated already, just start this machine's server, which learns the version from them",
			strings.Join(running, ", "))
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	var failures []error
	for _, path := range paths {
		if err := localdisk.MigrateDisk(vfs.Default, path); err != nil {
			failures = append(failures, fmt.Errorf("migrate %s: %w", path, err))
		} else {
			fmt.Println("Migrated", path)
		}
	}
	return errors.Join(failures...)
}

// planMigration returns the disks on this machine that precede format.OldestWritable, of any of the cluster's servers.
func planMigration(cluster *config.Config) (olderPaths []string, err error) {
	hasDisk := false
	for index, member := range cluster.Servers {
		plan := server.DescribeDisks(cluster, index).PlanMigration(vfs.Default)
		if len(plan.AbsentPaths) == len(member.Disks) {
			continue
		}
		hasDisk = true
		olderPaths = append(olderPaths, plan.OlderPaths...)
		for _, path := range slices.Sorted(maps.Keys(plan.AbsentPaths)) {
			// Only an open disk can confirm that its flash holds no plaintext.
			if len(plan.OlderPaths) > 0 && cluster.RequireEncryption && member.FlashDirectory != "" {
				return nil, fmt.Errorf("mount or replace %s first, or requests with AES256 would get 503: %w", path, plan.AbsentPaths[path])
			}
			fmt.Printf("Skipped %s, which is raised when it returns: %v\n", path, plan.AbsentPaths[path])
		}
	}
	if !hasDisk {
		return nil, errors.New("this user can read no disk of the cluster on this machine; mount the disks, and run the command as the server's user")
	}
	for _, path := range olderPaths {
		if err := checkIdentityOwner(path); err != nil {
			return nil, err
		}
	}
	return olderPaths, nil
}

// checkIdentityOwner refuses to replace the identity file by one that the server's user could not overwrite.
func checkIdentityOwner(path string) error {
	info, err := os.Stat(filepath.Join(path, "identity"))
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() {
		return fmt.Errorf("the files of %s belong to user ID %d; run the command as that user", path, owner)
	}
	return nil
}

// listRunningServers returns the servers whose peer port accepts a connection, which works with every release.
func listRunningServers(ctx context.Context, cluster *config.Config) []string {
	names := make([]string, len(cluster.Servers))
	dialer := net.Dialer{Timeout: peerProbeTimeout}
	var probes sync.WaitGroup
	for index, member := range cluster.Servers {
		probes.Go(func() {
			if conn, err := dialer.DialContext(ctx, "tcp", member.PeerAddress); err == nil {
				names[index] = member.Name
				_ = conn.Close()
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
