package faultfs

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type usageFS struct {
	vfs.FS
	getUsage func() vfs.DiskUsage
}

func (fs *usageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.getUsage(), nil }

// WithDiskUsage returns a filesystem that behaves like inner, but reports the result of getUsage.
func WithDiskUsage(inner vfs.FS, getUsage func() vfs.DiskUsage) vfs.FS {
	return &usageFS{FS: inner, getUsage: getUsage}
}

// NewFillable returns a filesystem that reports less free space than a disk's reserve while isFull is set.
func NewFillable(inner vfs.FS, isFull *atomic.Bool) vfs.FS {
	return WithDiskUsage(inner, func() vfs.DiskUsage {
		if isFull.Load() {
			return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 16 << 20}
		}
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	})
}
