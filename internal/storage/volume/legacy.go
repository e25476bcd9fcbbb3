package volume

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/flash"
)

// RaiseClosedDisk is Volume.RaiseVersions for a disk that no process has open. It needs no master key.
func RaiseClosedDisk(fs vfs.FS, directory string, minimum format.Versions) error {
	lock, err := fs.Lock(fs.PathJoin(directory, lockFile))
	if err != nil {
		return fmt.Errorf("lock directory=%q: %w", directory, err)
	}
	stored, err := readIdentityContent(fs, directory)
	if err == nil {
		stored.versions = stored.versions.Merge(minimum)
		err = raiseIdentityFile(fs, directory, stored, stored.encode())
	}
	return errors.Join(err, lock.Close())
}

// raiseIdentityFile is replaceIdentityFile for a disk that has not recovered yet, and that an earlier release may have filled to the last byte.
func raiseIdentityFile(fs vfs.FS, directory string, stored storedIdentity, encoded []byte) error {
	if err := replaceIdentityFile(fs, directory, identityFile, encoded); !device.IsOutOfSpace(err) {
		return err
	}
	path := fs.PathJoin(directory, identityFile)
	if info, err := fs.Stat(path); err == nil && info.Size() == int64(len(encoded)) && !stored.needsRewrite {
		return overwriteMetafile(fs, path, encoded)
	}
	// A start would release both files too.
	for _, relativePath := range []string{ballastFile, fs.PathJoin(LogDirectory, flash.SpareName)} {
		if err := fs.Remove(fs.PathJoin(directory, relativePath)); device.IgnoreNotExist(err) != nil {
			return err
		}
	}
	return replaceIdentityFile(fs, directory, identityFile, encoded)
}

// overwriteMetafile needs no space. It requires two intact copies in separate sectors, so that a power loss leaves one of them.
// Readers prefer the first copy, which therefore changes last.
func overwriteMetafile(fs vfs.FS, path string, encoded []byte) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	copySize := len(encoded) / 2
	for _, offset := range []int{copySize, 0} {
		if _, err = file.WriteAt(encoded[offset:offset+copySize], int64(offset)); err == nil {
			err = file.SyncData()
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}
