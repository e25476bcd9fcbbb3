package volume

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"skerry/internal/format/errcode"
)

const (
	minReserveBytes = 16 << 20
	maxReserveBytes = 4 << 30
	// maxMetadataReserve bounds the part of the reserve that only the index and catalog may use.
	maxMetadataReserve = 32 << 20
	// maxInodeReserve covers the files of a compaction of the index.
	maxInodeReserve = 1024
)

// Space estimates the filesystem's free bytes between two measurements.
type Space struct{ capacity, free, reserve atomic.Int64 }

// GetCapacity returns the size of the filesystem in bytes, or 0 if it reports none.
func (s *Space) GetCapacity() int64 { return s.capacity.Load() }

// GetFree returns the free bytes, including the reserve.
func (s *Space) GetFree() int64 { return s.free.Load() }

// GetReserve returns the bytes that new data may not use.
func (s *Space) GetReserve() int64 { return s.reserve.Load() }

// Charge accounts for size bytes that cannot be refused.
func (s *Space) Charge(size int64) { s.free.Add(-size) }

// GetAvailable returns the bytes that the log and extent files may still consume.
func (s *Space) GetAvailable(mayUseReserve bool) int64 {
	if mayUseReserve {
		return s.free.Load() - min(s.reserve.Load()/8, maxMetadataReserve)
	}
	return s.free.Load() - s.reserve.Load()
}

// Allocate accounts for size bytes, or returns errcode.DiskFull.
func (s *Space) Allocate(size int, mayUseReserve bool) error {
	if s.GetAvailable(mayUseReserve) < int64(size) {
		return errcode.DiskFull
	}
	s.free.Add(-int64(size))
	return nil
}

// IsLow reports whether reclaiming space is more urgent than saving seeks.
func (s *Space) IsLow() bool { return s.free.Load() < 2*s.reserve.Load() }

// update records a measurement, of which pendingSize bytes are promised. A filesystem that reports no
// usage has no limit. If isFull is set, only the reserve counts as free, whatever usage says.
func (s *Space) update(usage vfs.DiskUsage, pendingSize int64, isFull bool) {
	capacity := int64(usage.TotalBytes)
	free, reserve := int64(math.MaxInt64), int64(maxReserveBytes)
	if capacity > 0 {
		free = int64(usage.AvailBytes) - pendingSize
		reserve = min(max(capacity/50, minReserveBytes), maxReserveBytes, capacity/4)
	}
	if isFull {
		free = min(free, reserve)
	}
	s.capacity.Store(capacity)
	s.reserve.Store(reserve)
	s.free.Store(free)
}

// AllocateLogSpace charges both devices, because each segment on flash moves to the disk.
func (v *Volume) AllocateLogSpace(size int, mayUseReserve bool) error {
	if v.FlashSpace.GetAvailable(mayUseReserve) < int64(size) {
		return errcode.DiskFull
	}
	if err := v.Space.Allocate(size, mayUseReserve); err != nil {
		return err
	}
	v.FlashSpace.free.Add(-int64(size))
	return nil
}

// ChargeLogSpace is AllocateLogSpace for bytes that cannot be refused.
func (v *Volume) ChargeLogSpace(size int64) {
	v.Space.Charge(size)
	v.FlashSpace.Charge(size)
}

// IsLogSpaceLow reports whether Space.IsLow holds for either device.
func (v *Volume) IsLogSpaceLow() bool { return v.Space.IsLow() || v.FlashSpace.IsLow() }

// measureFilesystem updates space from the filesystem of directory, which may be "" for none.
func (v *Volume) measureFilesystem(space *Space, directory string, pendingSize int64) error {
	if directory == "" {
		space.update(vfs.DiskUsage{}, 0, false)
		return nil
	}
	usage, err := v.Device.FS.GetDiskUsage(directory)
	if err != nil && !errors.Is(err, vfs.ErrUnsupported) {
		return err
	}
	lacksInodes := err == nil && v.lacksInodes(directory)
	// A user's quota, for example, shows only in failed calls.
	space.update(usage, pendingSize, lacksInodes || v.Device.LacksSpace.Load())
	return nil
}

// lacksInodes reports whether the filesystem of directory has only the inodes left that deletions need.
func (v *Volume) lacksInodes(directory string) bool {
	opened, err := v.Device.StoredFS.OpenDir(directory)
	if err != nil {
		return false // CheckDirectory reports a lasting cause
	}
	defer opened.Close()
	var stats unix.Statfs_t
	return unix.Fstatfs(int(opened.Fd()), &stats) == nil && stats.Ffree < min(stats.Files/4, maxInodeReserve)
}

// LogBacklog describes the bytes of the log that will still take space from a filesystem.
type LogBacklog struct {
	// PendingBytes wait for a commit, and FlashBytes for their move to the disk.
	PendingBytes, FlashBytes int64
}

// measureSpace refreshes v.Space and v.FlashSpace.
func (v *Volume) measureSpace(backlog LogBacklog) error {
	if err := v.measureFilesystem(&v.Space, v.options.Directory, max(backlog.PendingBytes, backlog.FlashBytes)); err != nil {
		return err
	}
	return v.measureFilesystem(&v.FlashSpace, v.flash.Directory(), backlog.PendingBytes)
}
