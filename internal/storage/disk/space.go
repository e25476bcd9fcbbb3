package disk

import (
	"errors"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
)

const (
	minReserveBytes = 16 << 20
	maxReserveBytes = 4 << 30
	// maxMetadataReserve bounds the part of the reserve that only the index and catalog may use.
	maxMetadataReserve = 32 << 20
	maxBallastSize     = 256 << 20
)

// space estimates the filesystem's free bytes between two measurements.
type space struct{ capacity, free, reserve atomic.Int64 }

// getAvailable returns the bytes that the log and extent files may still consume.
func (s *space) getAvailable(mayUseReserve bool) int64 {
	if mayUseReserve {
		return s.free.Load() - min(s.reserve.Load()/8, maxMetadataReserve)
	}
	return s.free.Load() - s.reserve.Load()
}

func (s *space) allocate(size int, mayUseReserve bool) error {
	if s.getAvailable(mayUseReserve) < int64(size) {
		return ErrFull
	}
	s.free.Add(-int64(size))
	return nil
}

func (s *space) isLow() bool { return s.free.Load() < 2*s.reserve.Load() }

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// update records a measurement, of which pendingSize bytes are promised. A filesystem that reports no
// usage has no limit.
func (s *space) update(usage vfs.DiskUsage, pendingSize int64) {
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

// allocateLogSpace charges both devices, because each segment on flash moves to the disk.
func (s *Store) allocateLogSpace(size int, mayUseReserve bool) error {
	if s.flashSpace.getAvailable(mayUseReserve) < int64(size) {
		return ErrFull
	}
	if err := s.space.allocate(size, mayUseReserve); err != nil {
		return err
	}
	s.flashSpace.free.Add(-int64(size))
	return nil
}

func (s *Store) isLogSpaceLow() bool { return s.space.isLow() || s.flashSpace.isLow() }

// readUsage returns the zero value if directory is "", or if its filesystem reports no usage.
func (s *Store) readUsage(directory string) (vfs.DiskUsage, error) {
	if directory == "" {
		return vfs.DiskUsage{}, nil
	}
	usage, err := s.device.FS.GetDiskUsage(directory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return vfs.DiskUsage{}, nil
	}
	return usage, err
}

// measureSpace refreshes s.space and s.flashSpace.
func (s *Store) measureSpace() error {
	usage, err := s.readUsage(s.options.Directory)
	if err != nil {
		return err
	}
	flashUsage, err := s.readUsage(s.flash.Directory())
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pendingSize := s.log.getPendingSize()
	s.flashSpace.update(flashUsage, pendingSize)
	var unmovedSize int64
	for _, unmoved := range s.listFlashSegmentsLocked() {
		unmovedSize += unmoved.Size()
	}
	s.space.update(usage, max(pendingSize, unmovedSize))
	return nil
}

// manageSpace measures the free space and maintains the ballast: a preallocated file that is
// deleted when another program has consumed the reserve. Only a filesystem's root directory has
// one, because directories that share a filesystem would multiply it.
func (s *Store) manageSpace() error {
	if err := s.measureSpace(); err != nil {
		return err
	}
	fs, path := s.device.FS, s.resolvePath(ballastFile)
	size := min(s.space.reserve.Load()/2, maxBallastSize)
	if s.space.free.Load() < size {
		s.isBallastSettled = false
		return errors.Join(device.IgnoreNotExist(fs.Remove(path)), s.measureSpace())
	}
	if s.isBallastSettled || s.space.isLow() {
		return nil
	}
	s.isBallastSettled = true
	if !isMountPoint(fs, s.options.Directory) {
		return nil
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := file.Preallocate(0, size); err != nil {
		s.options.Logger.Warn("cannot preallocate the ballast file", "size", size, "error", err)
	}
	return errors.Join(file.Close(), s.measureSpace())
}

func isMountPoint(fs vfs.FS, directory string) bool {
	info, err := fs.Stat(directory)
	parentInfo, parentErr := fs.Stat(directory + "/..")
	return err == nil && parentErr == nil && info.DeviceID() != parentInfo.DeviceID()
}
