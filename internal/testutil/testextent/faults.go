package testextent

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const hangPollInterval = 100 * time.Millisecond

// HangingFS blocks every operation while IsHung is set.
type HangingFS struct {
	vfs.FS
	IsHung atomic.Bool
}

func newHangingFS() *HangingFS {
	fs := &HangingFS{}
	fs.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		for fs.IsHung.Load() {
			time.Sleep(hangPollInterval)
		}
		return nil
	}))
	return fs
}

// ListFaults returns the ways in which a disk can stop serving.
func ListFaults() map[string]func(c *Cluster, position int) {
	return map[string]func(*Cluster, int){
		"paused server": func(c *Cluster, position int) { c.Network.Pause(c.Nodes[position].Address) },
		"hung disk":     func(c *Cluster, position int) { c.Nodes[position].FS.IsHung.Store(true) },
		"offline disk":  (*Cluster).DetachDisk,
	}
}

// DetachDisk takes a disk offline.
func (c *Cluster) DetachDisk(position int) { c.Nodes[position].Replicas.Detach(0) }
