package upgrade

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/volume"
)

// identityTimeout bounds how long a hung disk delays the start. If only that disk shows the newer
// version, it fails to open, and the peers refuse this server.
const identityTimeout = 2 * time.Second

// RefuseDowngrade returns an error if any of the disks at paths has a format version that this
// binary does not support. It modifies nothing, and must precede opening the first disk.
func RefuseDowngrade(fs vfs.FS, paths []string) error {
	results := make(chan error, len(paths))
	for _, path := range paths {
		go func() {
			_, err := volume.ReadVersions(fs, path)
			results <- err
		}()
	}
	timeout := time.After(identityTimeout)
	for range paths {
		select {
		case err := <-results:
			if errors.Is(err, format.ErrUnsupported) {
				return fmt.Errorf("%w; an upgrade was finalized, so this server needs the newer release", err)
			}
		case <-timeout:
			return nil
		}
	}
	return nil
}
