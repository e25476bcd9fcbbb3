package volume

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
)

const (
	minReserveBytes = 16 << 20
	maxReserveBytes = 4 << 30
	// maxMetadataReserve bounds the part of the reserve that only the index and catalog may use.
	maxMetadataReserve = 32 << 20
	maxBallastSize     = 256 << 20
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
// usage has no limit.
func (s *Space) update(usage vfs.DiskUsage, pendingSize int64) {
	capacity := int64(usage.TotalBytes)
	if capacity == 0 {
		s.free.Store(math.MaxInt64)
		s.reserve.Store(maxReserveBytes)
		return
	}
	s.capacity.Store(capacity)
	s.reserve.Store(min(max(capacity/50, minReserveBytes), maxReserveBytes, capacity/4))
	s.free.Store(int64(usage.AvailBytes) - pendingSize)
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

// readUsage returns the zero value if directory is "", or if its filesystem reports no usage.
func (v *Volume) readUsage(directory string) (vfs.DiskUsage, error) {
	if directory == "" {
		return vfs.DiskUsage{}, nil
	}
	usage, err := v.Device.FS.GetDiskUsage(directory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return vfs.DiskUsage{}, nil
	}
	return usage, err
}

// LogBacklog describes the bytes of the log that will still take space from a filesystem.
type LogBacklog struct {
	// PendingBytes wait for a commit, and FlashBytes for their move to the disk.
	PendingBytes, FlashBytes int64
}

// measureSpace refreshes v.Space and v.FlashSpace.
func (v *Volume) measureSpace(backlog LogBacklog) error {
	usage, err := v.readUsage(v.options.Directory)
	if err != nil {
		return err
	}
	flashUsage, err := v.readUsage(v.flash.Directory())
	if err != nil {
		return err
	}
	v.FlashSpace.update(flashUsage, backlog.PendingBytes)
	v.Space.update(usage, max(backlog.PendingBytes, backlog.FlashBytes))
	return nil
}

// ManageSpace measures the free space and maintains the ballast: a preallocated file that is
// deleted when another program has consumed the reserve. Only a filesystem's root directory has
// one, because directories that share a filesystem would multiply it.
func (v *Volume) ManageSpace(backlog LogBacklog) error {
	if err := v.measureSpace(backlog); err != nil {
		return err
	}
	fs, path := v.Device.FS, v.ResolvePath(ballastFile)
	size := min(v.Space.reserve.Load()/2, maxBallastSize)
	if v.Space.free.Load() < size {
		v.isBallastSettled = false
		return errors.Join(device.IgnoreNotExist(fs.Remove(path)), v.measureSpace(backlog))
	}
	if v.isBallastSettled || v.Space.IsLow() {
		return nil
	}
	v.isBallastSettled = true
	if !isMountPoint(fs, v.options.Directory) {
		return nil
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := file.Preallocate(0, size); err != nil {
		v.Logger.Warn("cannot preallocate the ballast file", "size", size, "error", err)
	}
	return errors.Join(file.Close(), v.measureSpace(backlog))
}

func isMountPoint(fs vfs.FS, directory string) bool {
	info, err := fs.Stat(directory)
	parentInfo, parentErr := fs.Stat(directory + "/..")
	return err == nil && parentErr == nil && info.DeviceID() != parentInfo.DeviceID()
}
