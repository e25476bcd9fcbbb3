package volume

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
)

// The ballast is a preallocated file that is released when the reserve turns out not to exist: another
// program has consumed it, or a quota forbids its use. Only a filesystem's root directory has a large one, because
// directories that share a filesystem multiply it.
const (
	maxBallastSize = 256 << 20
	// startBallastSize is the part that only a start releases, because a disk must write before it serves any read.
	startBallastSize = 2 << 20
	spaceProbeFile   = "log/space" + TemporarySuffix
)

// ManageSpace measures the free space, maintains the ballast, and notices the end of a lack of space.
func (v *Volume) ManageSpace(backlog LogBacklog) error {
	isStarting := v.Space.GetCapacity() == 0 // not measured yet
	if v.Device.LacksSpace.Load() && v.hasSpaceReturned() {
		v.Device.LacksSpace.Store(false)
	}
	if err := v.measureSpace(backlog); err != nil {
		return err
	}
	if v.Device.LacksSpace.Load() || v.Space.GetFree() < v.computeBallastSize() {
		if !isStarting {
			return errors.Join(v.shrinkBallast(), v.measureSpace(backlog))
		}
		return errors.Join(v.ReleaseBallast(), v.measureSpace(backlog))
	}
	// A recovery may need the space that its failed predecessor has released.
	if v.isBallastAllocated || v.Space.GetCapacity() == 0 || v.Space.IsLow() || !v.Device.IsServing.Load() {
		return nil
	}
	v.isBallastAllocated = true
	size := v.computeBallastSize()
	if !isMountPoint(v.Device.FS, v.options.Directory) {
		size = min(size, 2*startBallastSize)
	}
	if err := v.preallocateFile(v.ResolvePath(ballastFile), size); err != nil {
		v.Logger.Warn("cannot preallocate the ballast file", "size", size, "error", err)
	}
	return v.measureSpace(backlog)
}

// shrinkBallast releases all but startBallastSize bytes.
func (v *Volume) shrinkBallast() error {
	v.isBallastAllocated = false
	path := v.ResolvePath(ballastFile)
	if _, err := v.Device.StoredFS.Stat(path); err != nil {
		return device.IgnoreNotExist(err)
	}
	file, err := v.Device.StoredFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Only a truncation that lowers the size frees the blocks beyond it.
	if errors.Join(hookfs.Truncate(file, startBallastSize+1), hookfs.Truncate(file, startBallastSize), file.Close()) != nil {
		return v.ReleaseBallast()
	}
	return nil
}

// HasBallast reports whether ReleaseBallast may free space.
func (v *Volume) HasBallast() bool {
	_, err := v.Device.StoredFS.Stat(v.ResolvePath(ballastFile))
	return !errors.Is(err, os.ErrNotExist)
}

// ReleaseBallast deletes the ballast, if there is one. ManageSpace must not be running on another goroutine.
func (v *Volume) ReleaseBallast() error {
	v.isBallastAllocated = false
	return device.IgnoreNotExist(v.Device.FS.Remove(v.ResolvePath(ballastFile)))
}

func (v *Volume) computeBallastSize() int64 { return min(v.Space.GetReserve()/2, maxBallastSize) }

// hasSpaceReturned reports whether each device of the disk has room for more than the released ballast.
func (v *Volume) hasSpaceReturned() bool {
	for _, directory := range []string{v.options.Directory, v.flash.Directory()} {
		if directory == "" {
			continue
		}
		path := v.Device.FS.PathJoin(directory, spaceProbeFile)
		err := v.preallocateFile(path, 2*v.computeBallastSize())
		_ = v.Device.StoredFS.Remove(path) // absent if its creation has failed
		if device.IsOutOfSpace(err) {
			return false
		}
	}
	return true
}

func (v *Volume) preallocateFile(path string, size int64) error {
	file, err := v.Device.StoredFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}

func isMountPoint(fs vfs.FS, directory string) bool {
	info, err := fs.Stat(directory)
	parentInfo, parentErr := fs.Stat(directory + "/..")
	return err == nil && parentErr == nil && info.DeviceID() != parentInfo.DeviceID()
}
