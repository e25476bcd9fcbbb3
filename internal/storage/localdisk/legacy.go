package localdisk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/volume"
)

// migratedVersions are what a disk records once its whole cluster has reached format.OldestWritable.
var migratedVersions = format.Versions{Disk: format.OldestWritable, Cluster: format.OldestWritable}

// checkMigration returns format.ErrNotMigrated until the configuration, a disk or a peer has shown that the cluster
// has reached format.OldestWritable. Opening a disk raises it, and its own release could then no longer read it.
func (s *supervisor) checkMigration() error {
	options := &s.manager.options
	if options.Gate.Version() >= format.OldestWritable {
		return nil
	}
	identity, identityErr := s.readIdentity()
	versions, versionsErr := accessDirectory(s, volume.ReadVersions)
	if errors.Join(identityErr, versionsErr) != nil || identity.ClusterID != options.ClusterID || !versions.Includes(migratedVersions) {
		return fmt.Errorf("no disk or peer has shown the cluster's format version yet; %w", format.ErrNotMigrated)
	}
	options.RaiseVersions(migratedVersions)
	return nil
}

// Migration lists the paths of one stopped server on this machine.
type Migration struct {
	// OlderPaths hold a disk that MigrateDisk would change.
	OlderPaths []string
	// AbsentPaths has the reason for each path without a readable disk of the server.
	AbsentPaths map[string]error
}

// PlanMigration modifies nothing. On another server's machine, all paths are absent.
func (s Server) PlanMigration(fs vfs.FS) Migration {
	plan := Migration{AbsentPaths: map[string]error{}}
	for _, path := range s.Paths {
		if identity, err := volume.ReadIdentity(fs, path); err == nil && identity.ClusterID == s.ClusterID {
			_, _ = s.loadLayout(fs, path) // It has the sets of an added server. Another disk may have an intact copy.
		}
	}
	for _, path := range s.Paths {
		versions, err := s.readOwnVersions(fs, path)
		if err != nil {
			plan.AbsentPaths[path] = err
		} else if !versions.Includes(migratedVersions) {
			plan.OlderPaths = append(plan.OlderPaths, path)
		}
	}
	return plan
}

func (s Server) readOwnVersions(fs vfs.FS, path string) (format.Versions, error) {
	identity, err := volume.ReadIdentity(fs, path)
	if err == nil {
		err = s.checkIdentity(identity)
	}
	if err != nil {
		return format.Versions{}, err
	}
	return volume.ReadVersions(fs, path)
}

// MigrateDisk records format.OldestWritable on the closed disk at path, as finalizing to that version did.
// All servers must be stopped. The disk's data is converted in the background, once it is open.
func MigrateDisk(fs vfs.FS, path string) error {
	return volume.RaiseClosedDisk(fs, path, migratedVersions)
}
