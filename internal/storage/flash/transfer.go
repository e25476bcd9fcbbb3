package flash

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/scheduler"
)

// incompleteCopyPath is the file on the disk that receives a segment. Only a complete copy gets the
// segment's name, so the disk has precedence if a crash leaves a segment on both devices.
const incompleteCopyPath = LogDirectory + "/moving.tmp"

// Attach durably creates flashDirectory with a copy of a closed disk's index. It does not modify the disk.
func Attach(fs vfs.FS, diskDirectory, flashDirectory string) error {
	for _, subdirectory := range []string{LogDirectory, IndexDirectory} {
		if err := fs.MkdirAll(path.Join(flashDirectory, subdirectory), 0o700); err != nil {
			return err
		}
	}
	if err := copyIndex(fs, diskDirectory, flashDirectory); err != nil {
		return err
	}
	return errors.Join(device.SyncDirectory(fs, flashDirectory), device.SyncDirectory(fs, path.Dir(flashDirectory)))
}

// Detach durably copies the segments and the index of a closed disk from flashDirectory, which it does not
// modify. It calls recordDamage for a copy that lacks an unreadable block, before that copy gets storedPath.
func Detach(fs vfs.FS, diskDirectory, flashDirectory string, recordDamage func(storedPath string) error) error {
	if err := emptyDirectory(fs, path.Join(diskDirectory, IndexDirectory)); err != nil {
		return err
	}
	names, flashErr := listSegments(fs, flashDirectory)
	movedNames, diskErr := listSegments(fs, diskDirectory)
	// The previous process may have ended before the name of a copy was durable.
	if err := errors.Join(flashErr, diskErr, device.SyncDirectory(fs, path.Join(diskDirectory, LogDirectory))); err != nil {
		return err
	}
	copyPath := path.Join(diskDirectory, incompleteCopyPath)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return slices.Contains(movedNames, name) }) {
		copier := segmentCopier{fs: fs, flashDirectory: flashDirectory}
		if err := copier.copySegment(name, copyPath); err != nil {
			return err
		}
		segmentPath := path.Join(diskDirectory, LogDirectory, name)
		if copier.source.HasBadSector {
			if err := recordDamage(segmentPath); err != nil {
				return err
			}
		}
		if err := renameDurably(fs, copyPath, segmentPath); err != nil {
			return err
		}
	}
	return copyIndex(fs, flashDirectory, diskDirectory)
}

// MoveSegment moves the first size bytes of a segment to the disk, and deletes it on flash. Other calls
// may only read the segment meanwhile. d.StoredFS must wrap fs. A move that has failed can be repeated.
func (fs *FS) MoveSegment(d *device.Device, segmentPath string, size int64) error {
	source := path.Join(fs.flashDirectory, LogDirectory, path.Base(segmentPath))
	if fs.Contains(segmentPath) {
		copyPath := path.Join(fs.diskDirectory, incompleteCopyPath)
		if err := copyAsMaintenance(d, source, copyPath, size); err != nil {
			return errors.Join(err, device.IgnoreNotExist(d.StoredFS.Remove(copyPath)))
		}
		if err := d.StoredFS.Rename(copyPath, segmentPath); err != nil {
			return err
		}
	}
	if err := device.SyncDirectory(d.StoredFS, path.Dir(segmentPath)); err != nil {
		return err
	}
	return d.StoredFS.Remove(source)
}

func copyAsMaintenance(d *device.Device, sourcePath, destinationPath string, size int64) (err error) {
	source, err := d.StoredFS.Open(sourcePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	destination, err := d.StoredFS.Create(destinationPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, destination.Close()) }()
	_ = hookfs.Allocate(destination, 0, size) // only makes the file contiguous
	pooled := buffer.Get(device.MaintenanceWriteSize)
	defer buffer.Put(pooled)
	for offset := int64(0); offset < size; offset += device.MaintenanceWriteSize {
		chunk := pooled[:min(size-offset, device.MaintenanceWriteSize)]
		if readSize, err := source.ReadAt(chunk, offset); readSize < len(chunk) {
			return d.ClassifyReadError(sourcePath, err)
		}
		err := d.RunQueued(context.Background(), scheduler.Maintenance, func() error {
			if _, err := destination.WriteAt(chunk, offset); err != nil {
				return err
			}
			return destination.SyncData()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeObsoleteFiles deletes the duplicate and incomplete files of an earlier run.
func removeObsoleteFiles(fs vfs.FS, diskDirectory, flashDirectory string) error {
	// The previous process may have ended before the name of a copy was durable.
	if err := device.SyncDirectory(fs, path.Join(diskDirectory, LogDirectory)); err != nil {
		return err
	}
	names, err := listSegments(fs, flashDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		_, err := fs.Stat(path.Join(diskDirectory, LogDirectory, name))
		if err == nil {
			err = fs.Remove(path.Join(flashDirectory, LogDirectory, name))
		}
		if device.IgnoreNotExist(err) != nil {
			return err
		}
	}
	for _, incomplete := range []string{path.Join(diskDirectory, incompleteCopyPath), path.Join(flashDirectory, LogDirectory, SpareName)} {
		if err := fs.Remove(incomplete); device.IgnoreNotExist(err) != nil {
			return err
		}
	}
	return emptyDirectory(fs, path.Join(diskDirectory, IndexDirectory))
}

func listSegments(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(path.Join(directory, LogDirectory))
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, SegmentSuffix) }), err
}

// copyIndex copies nothing of a missing or unreadable index, which is then rebuilt from the log.
func copyIndex(fs vfs.FS, sourceDirectory, destinationDirectory string) error {
	source := path.Join(sourceDirectory, IndexDirectory)
	destination := path.Join(destinationDirectory, IndexDirectory)
	names, err := fs.List(source)
	if device.IgnoreNotExist(err) != nil {
		return err
	}
	for _, name := range names {
		err := vfs.Copy(fs, path.Join(source, name), path.Join(destination, name))
		if errors.Is(err, syscall.EIO) {
			return emptyDirectory(fs, destination)
		}
		if err != nil {
			return err
		}
	}
	return device.SyncDirectory(fs, destination)
}

func emptyDirectory(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := fs.Remove(path.Join(directory, name)); err != nil {
			return err
		}
	}
	return device.SyncDirectory(fs, directory)
}

func renameDurably(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return device.SyncDirectory(fs, path.Dir(newPath))
}
