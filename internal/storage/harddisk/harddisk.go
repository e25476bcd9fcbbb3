// Package harddisk makes a vfs.FS as slow as one rotating disk, for benchmarks on hosts whose
// page cache would conceal seeks.
package harddisk

import (
	"cmp"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/hookfs"
)

// Model describes a disk. Zero values select 120 seeks/s and 200 MB/s.
type Model struct{ SeeksPerSecond, BytesPerSecond int64 }

// FS serves calls in arrival order with one actuator.
//
// A read costs its transfer time, and a seek unless it continues the previous access. Writes are
// buffered: the next fsync costs their transfer time and one seek. Metadata, the identity file and
// the index count as cached, so reading them is free. Shards are never cached.
type FS struct {
	vfs.FS
	model Model

	mutex      sync.Mutex
	busyUntil  time.Time
	headPath   string
	headOffset int64
	dirtyBytes int64
	seekCount  int64
}

// New returns one modelled disk. Use one per Store.
func New(inner vfs.FS, model Model) *FS {
	fs := &FS{model: Model{cmp.Or(model.SeeksPerSecond, 120), cmp.Or(model.BytesPerSecond, 200e6)}}
	fs.FS = hookfs.Wrap(inner, func(call hookfs.Call) (int, error) {
		time.Sleep(fs.scheduleCall(call))
		return call.Run()
	})
	return fs
}

// SeekCount returns the number of modelled seeks.
func (fs *FS) SeekCount() int64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.seekCount
}

// scheduleCall returns the queueing and service time of call.
func (fs *FS) scheduleCall(call hookfs.Call) time.Duration {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	size, seeks := int64(len(call.Data)), true
	switch {
	case call.Operation == hookfs.Write:
		fs.dirtyBytes += size
		return 0
	case call.Operation == hookfs.Sync:
		size, fs.dirtyBytes, fs.headPath = fs.dirtyBytes, 0, ""
	case call.Operation == hookfs.Read && !fs.isCached(call.Path):
		seeks = call.Path != fs.headPath || call.Offset != fs.headOffset
		fs.headPath, fs.headOffset = call.Path, call.Offset+size
	default:
		return 0
	}
	delay := max(0, time.Until(fs.busyUntil)) + time.Duration(float64(size)/float64(fs.model.BytesPerSecond)*float64(time.Second))
	if seeks {
		fs.seekCount++
		delay += time.Second / time.Duration(fs.model.SeeksPerSecond)
	}
	fs.busyUntil = time.Now().Add(delay)
	return delay
}

func (fs *FS) isCached(path string) bool {
	return strings.HasSuffix(path, "identity") || fs.PathBase(fs.PathDir(path)) == "index"
}
