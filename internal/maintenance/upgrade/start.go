package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/clock"
	"skerry/internal/format"
	"skerry/internal/storage/volume"
)

const (
	// identityTimeout bounds how long a hung disk delays the start. If only that disk shows the newer
	// version, it fails to open, and the peers refuse this server.
	identityTimeout = 2 * time.Second
	// migrationTimeout lets a server whose disks are all old images learn the cluster's version from a peer.
	migrationTimeout      = 5 * time.Second
	migrationPollInterval = 10 * time.Millisecond
)

// CheckDisks returns the lowest format version of the disks at paths, or an error if this binary
// does not support one of them. It modifies nothing, and must precede opening the first disk.
func CheckDisks(fs vfs.FS, paths []string) (lowest format.Version, err error) {
	type result struct {
		versions format.Versions
		err      error
	}
	results := make(chan result, len(paths))
	for _, path := range paths {
		go func() {
			versions, err := volume.ReadVersions(fs, path)
			results <- result{versions, err}
		}()
	}
	lowest = format.Newest
	timeout := time.After(identityTimeout)
	for range paths {
		select {
		case r := <-results:
			if errors.Is(r.err, format.ErrUnsupported) {
				return 0, fmt.Errorf("%w; an upgrade was finalized, so this server needs the newer release", r.err)
			}
			if r.err == nil {
				lowest = min(lowest, r.versions.Disk)
			}
		case <-timeout:
			return lowest, nil
		}
	}
	return lowest, nil
}

// RequireMigration waits briefly for gate to reach format.OldestWritable, and otherwise returns format.ErrNotMigrated.
// lowest is the result of CheckDisks. A server without an older disk only logs the error, because it may be a replacement that awaits its peers.
func RequireMigration(ctx context.Context, gate *format.Gate, lowest format.Version, logger *slog.Logger) error {
	deadline := time.Now().Add(migrationTimeout)
	for gate.Version() < format.OldestWritable && clock.Sleep(ctx, migrationPollInterval) {
		if time.Now().Before(deadline) {
			continue
		}
		if lowest < format.OldestWritable {
			return fmt.Errorf("a disk has format version %d, and no other disk or peer shows a later one; %w. Nothing was modified", lowest, format.ErrNotMigrated)
		}
		logger.Error("the disks stay closed until a peer shows the cluster's format version", "cause", format.ErrNotMigrated)
		break
	}
	return nil
}
