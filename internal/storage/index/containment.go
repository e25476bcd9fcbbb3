package index

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/fair"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const retryDelay = 5 * time.Millisecond

// newContainedFS returns a filesystem whose uncached reads are queued in readClass.
func (x *Index) newContainedFS(readClass scheduler.Class) vfs.FS {
	return hookfs.Wrap(x.device.MaintenanceFS, func(call hookfs.Call) (int, error) { return x.containCall(call, readClass) })
}

// containCall conceals write errors, on which Pebble would end the process. The first one takes
// the device offline, and every later modification is discarded.
func (x *Index) containCall(call hookfs.Call, readClass scheduler.Class) (int, error) {
	size, err := x.runCall(call, readClass)
	accessesTable := call.Operation&(hookfs.Read|hookfs.Lookup|hookfs.Create) != 0 && strings.HasSuffix(call.Path, ".sst")
	if device.IsResourceExhausted(err) || accessesTable && x.device.GetError() != nil {
		time.Sleep(retryDelay) // Pebble repeats failed background work at once
	}
	return size, err
}

func (x *Index) runCall(call hookfs.Call, readClass scheduler.Class) (int, error) {
	switch call.Operation {
	case hookfs.Read:
		return x.runRead(call, readClass)
	case hookfs.Lookup:
		_, err := call.Run()
		if !errors.Is(err, vfs.ErrUnsupported) {
			_ = x.CheckError(device.IgnoreNotExist(err))
		}
		return 0, err
	default:
		var endsCompaction bool
		err := x.device.RunCritical("write index", func() error {
			_, err := call.Run()
			if endsCompaction = device.IsOutOfSpace(err) && x.compactions.isOutput(filepath.Base(call.Path)); endsCompaction {
				return nil
			}
			if call.Operation == hookfs.Remove && errors.Is(err, os.ErrNotExist) {
				return nil
			}
			return err
		})
		if endsCompaction && err == nil {
			x.compactions.postpone()
			return 0, errcode.DiskFull
		}
		if call.Operation == hookfs.Create {
			return 0, err
		}
		return len(call.Data), nil
	}
}

// runRead reports damage only for an error that persists while the device can read other blocks. An
// outage would otherwise cost every affected disk a rebuild of its index.
func (x *Index) runRead(call hookfs.Call, class scheduler.Class) (int, error) {
	x.device.IndexReads.Add(1)
	size, err := x.scheduleRead(call, class)
	if !isMediumError(err) || x.device.RunCritical("read after a read error", x.device.Probe) != nil {
		return size, err
	}
	if size == 0 { // a partial read has moved the file's offset
		size, err = x.scheduleRead(call, class)
	}
	if isMediumError(err) {
		x.ReportDamage(err)
	}
	return size, err
}

func isMediumError(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, errcode.IndexNotCached) && !device.IsResourceExhausted(err)
}

// scheduleRead queues a read that needs a seek. Most index reads are served by the page cache.
func (x *Index) scheduleRead(call hookfs.Call, class scheduler.Class) (size int, err error) {
	needsSeek := x.device.IsFileRotating(call.Path) && pagecache.NeedsDeviceRead(call.File, call.Offset, len(call.Data))
	if !needsSeek {
		return call.Run()
	}
	if mustAvoidSeek(call) {
		return 0, errcode.IndexNotCached
	}
	x.device.IndexSeeks.Add(1)
	if class == scheduler.Maintenance && x.isOversized.Load() {
		// These pages would displace those that the Preloader keeps. An error leaves them to the kernel.
		defer func() { _ = pagecache.Evict(call.File, call.Offset, int64(len(call.Data))) }()
	}
	for {
		err = x.device.RunQueuedForFile(fair.WithOwner(context.Background(), fair.Index), call.Path, class, func() (err error) {
			size, err = call.Run()
			return err
		})
		if !errors.Is(err, errcode.DiskBusy) {
			return size, err
		}
		time.Sleep(retryDelay)
	}
}

// indexFile is a file that Pebble writes.
type indexFile struct {
	vfs.File
	path        string
	device      *device.Device
	compactions *compactionFiles
	offset      int64 // of the next Write
}

// Write names its offset, so that runCall can repeat it after a full filesystem has taken a part of data.
func (f *indexFile) Write(data []byte) (int, error) {
	if err := f.compactions.allocate(filepath.Base(f.path), int64(len(data))); err != nil {
		return 0, err
	}
	size, err := f.WriteAt(data, f.offset)
	f.offset += int64(size)
	return size, err
}

// SyncTo is called after every maintenanceWriteSize bytes. On a rotating disk it syncs them,
// because commits would otherwise wait for the transfer of a whole table.
func (f *indexFile) SyncTo(int64) (fullSync bool, err error) {
	if !f.device.IsFileRotating(f.path) {
		return false, nil
	}
	return true, f.SyncData()
}

// indexFS creates Pebble's files in memory once the device is offline.
type indexFS struct {
	vfs.FS
	// sequentialFS is FS for compactions and long scans.
	sequentialFS vfs.FS
	device       *device.Device
	compactions  *compactionFiles
	memory       *vfs.MemFS
}

func (fs *indexFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && !fs.compactions.addOutput(fs.PathBase(path)) {
		fs.device.SleepWhileOnline(compactionRetryDelay) // Pebble repeats the compaction at once
		return nil, errcode.DiskFull
	}
	file, err := fs.FS.Create(path, category)
	if errors.Is(err, errcode.DiskFull) {
		return nil, err
	}
	if err != nil {
		return fs.memory.Create(fs.PathBase(path), category)
	}
	// Pebble does not order this directory entry before the marker file that refers to it. If a
	// power loss kept only the marker, the index would have to be rebuilt.
	if strings.HasPrefix(fs.PathBase(path), "MANIFEST") {
		// An error takes the device offline.
		_ = fs.device.RunCritical("sync index directory", func() error { return device.SyncDirectory(fs.FS, fs.PathDir(path)) })
	}
	return &indexFile{File: file, path: path, device: fs.device, compactions: fs.compactions}, nil
}

func (fs *indexFS) Remove(path string) error {
	endDeletion := fs.compactions.beginDeletion(fs.PathBase(path))
	defer endDeletion()
	defer fs.compactions.release(fs.PathBase(path))
	return fs.FS.Remove(path)
}

func (fs *indexFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, err := fs.memory.Open(fs.PathBase(path)); err == nil {
		return file, nil
	}
	// Pebble opens a table again with this option for each sequential reader.
	if slices.Contains(options, vfs.SequentialReadsOption) && fs.device.IsFileRotating(path) {
		return openReadAheadFile(fs.sequentialFS, path)
	}
	return fs.FS.Open(path, options...)
}

// Lock needs no file: the Store has locked the whole directory.
func (fs *indexFS) Lock(path string) (io.Closer, error) { return fs.memory.Lock(fs.PathBase(path)) }
