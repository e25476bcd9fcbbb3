package volume

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
)

// The ballast is a preallocated file that is deleted when the reserve turns out not to exist: another
// program has consumed it, or a quota forbids its use. Only a filesystem's root directory has one, because
// directories that share a filesystem would multiply it.
const (
	maxBallastSize = 256 << 20
	spaceProbeFile = "log/space" + TemporarySuffix
)

// ManageSpace measures the free space, maintains the ballast, and notices the end of a lack of space.
func (v *Volume) ManageSpace(backlog LogBacklog) error {
	if v.Device.LacksSpace.Load() && v.hasSpaceReturned() {
		v.Device.LacksSpace.Store(false)
	}
	if err := v.measureSpace(backlog); err != nil {
		return err
	}
	if v.Device.LacksSpace.Load() || v.Space.GetFree() < v.computeBallastSize() {
		return errors.Join(v.ReleaseBallast(), v.measureSpace(backlog))
	}
	// A recovery may need the space that its failed predecessor has released.
	if v.isBallastAllocated || v.Space.IsLow() || !v.Device.IsServing.Load() {
		return nil
	}
	v.isBallastAllocated = true
	if !isMountPoint(v.Device.FS, v.options.Directory) {
		return nil
	}
	if err := v.preallocateFile(v.ResolvePath(ballastFile), v.computeBallastSize()); err != nil {
		v.Logger.Warn("cannot preallocate the ballast file", "size", v.computeBallastSize(), "error", err)
	}
	return v.measureSpace(backlog)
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
