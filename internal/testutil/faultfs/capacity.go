package faultfs

import (
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/hookfs"
)

// LimitedFS gives the files below one directory a capacity, beyond which writes fail with ENOSPC.
// It counts only the files that were written through it, and models neither holes nor preallocation.
type LimitedFS struct {
	vfs.FS
	directory string
	capacity  int64

	mutex        sync.Mutex
	fileSizes    map[string]int64
	usedBytes    int64
	refusedCount int
}

// NewLimited wraps inner.
func NewLimited(inner vfs.FS, directory string, capacity int64) *LimitedFS {
	fs := &LimitedFS{directory: directory, capacity: capacity, fileSizes: map[string]int64{}}
	fs.FS = hookfs.Wrap(inner, func(call hookfs.Call) (int, error) {
		if strings.HasPrefix(call.Path, directory) && !fs.admitCall(call) {
			return 0, syscall.ENOSPC
		}
		return call.Run()
	})
	return fs
}

func (fs *LimitedFS) admitCall(call hookfs.Call) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	switch {
	case call.Operation == hookfs.Write:
		growth := max(0, call.Offset+int64(len(call.Data))-fs.fileSizes[call.Path])
		if fs.usedBytes+growth > fs.capacity {
			fs.refusedCount++
			return false
		}
		fs.usedBytes += growth
		fs.fileSizes[call.Path] += growth
	case call.Operation == hookfs.Remove:
		for path, size := range fs.fileSizes {
			if strings.HasPrefix(path+"/", call.Path+"/") {
				fs.usedBytes -= size
				delete(fs.fileSizes, path)
			}
		}
	case call.TruncatesFile:
		freedBytes := max(0, fs.fileSizes[call.Path]-call.Offset)
		fs.usedBytes -= freedBytes
		fs.fileSizes[call.Path] -= freedBytes
	case call.ReplacesFile:
		fs.usedBytes -= fs.fileSizes[call.Path]
		fs.fileSizes[call.Path] = fs.fileSizes[call.SourcePath]
		delete(fs.fileSizes, call.SourcePath)
	}
	return true
}

// GetDiskUsage implements vfs.FS.
func (fs *LimitedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if !strings.HasPrefix(path, fs.directory) {
		return fs.FS.GetDiskUsage(path)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return vfs.DiskUsage{TotalBytes: uint64(fs.capacity), UsedBytes: uint64(fs.usedBytes), AvailBytes: uint64(fs.capacity - fs.usedBytes)}, nil
}

// SetFreeBytes models another program that takes all other space.
func (fs *LimitedFS) SetFreeBytes(freeBytes int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.usedBytes = fs.capacity - freeBytes
}

// CountRefusedWrites returns the number of writes that have failed with ENOSPC.
func (fs *LimitedFS) CountRefusedWrites() int {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.refusedCount
}
