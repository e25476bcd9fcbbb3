package localdisk

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/storage/volume"
)

// layoutWriteInterval lets a burst of epochs share one write, and spaces the attempts on a full disk.
const layoutWriteInterval = 100 * time.Millisecond

// writeLayout stores layout in the disk at path. The initial layout needs no copy.
func writeLayout(fs vfs.FS, path string, layout *topology.Topology) error {
	if layout.Epoch == topology.InitialEpoch {
		return nil
	}
	encoded, err := layout.Encode()
	if err != nil {
		return err
	}
	return volume.WriteLayout(fs, path, encoded)
}

// loadLayout installs the layout of the disk at path, which must belong to this cluster, and returns its epoch.
func (s Server) loadLayout(fs vfs.FS, path string) (epoch uint64, err error) {
	encoded, err := volume.ReadLayout(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return topology.InitialEpoch, nil
	} else if err != nil {
		return 0, err
	}
	layout, err := topology.Decode(encoded, s.Layout.Current())
	if err != nil {
		return 0, err
	}
	s.Layout.Install(layout)
	return layout.Epoch, nil
}

// exchangeLayouts gives both the server and the disk the newer of their layouts. A disk that the
// layout no longer uses thereby stays out of service at the next start, also without a peer.
func (s *supervisor) exchangeLayouts(fs vfs.FS) {
	options := &s.manager.options
	epoch, err := options.loadLayout(fs, s.path)
	if err != nil {
		s.logger.Warn("the disk's copy of the layout is unreadable, and will be replaced", "cause", err)
	}
	s.storedEpoch.Store(epoch)
	if layout := options.Layout.Current(); layout.Epoch > epoch {
		s.storeLayout(fs, layout)
	}
}

func (s *supervisor) storeLayout(fs vfs.FS, layout *topology.Topology) (isStored bool) {
	if err := writeLayout(fs, s.path, layout); err != nil {
		s.logger.Warn("disk did not store the layout", "epoch", layout.Epoch, "cause", err)
		return false
	}
	s.storedEpoch.Store(layout.Epoch)
	return true
}

// copyLayouts writes each new layout to the open disk, until ctx ends.
func (s *supervisor) copyLayouts(ctx context.Context, fs vfs.FS) {
	options := &s.manager.options
	backoff := clock.Backoff{Min: layoutWriteInterval, Max: maxReopenDelay}
	for {
		layout, err := options.Layout.WaitForSuccessor(ctx, s.storedEpoch.Load())
		if err != nil {
			return
		}
		if s.storeLayout(fs, layout) {
			backoff.Reset()
		}
		if !backoff.Sleep(ctx) {
			return
		}
	}
}

// GetStoredEpoch returns the highest epoch of a layout that is durable on one of the disks.
func (m *Manager) GetStoredEpoch() (epoch uint64) {
	for _, s := range m.supervisors {
		epoch = max(epoch, s.storedEpoch.Load())
	}
	return epoch
}

// WaitForStoredEpoch returns once GetStoredEpoch has reached a published epoch, after timeout, or when ctx ends.
func (m *Manager) WaitForStoredEpoch(ctx context.Context, epoch uint64, timeout time.Duration) {
	const pollInterval = 5 * time.Millisecond
	m.options.Layout.ExpectEpoch(epoch)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for m.GetStoredEpoch() < epoch && ctx.Err() == nil {
		clock.Sleep(ctx, pollInterval)
	}
}
