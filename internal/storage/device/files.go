package device

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format/errcode"
)

// RemoveFile deletes path, if it exists. An error takes the device offline.
func (d *Device) RemoveFile(path string) error {
	defer d.Handles.Evict(path)
	return d.RunCritical("remove file", func() error { return IgnoreNotExist(d.FS.Remove(path)) })
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// IgnoreNotExist maps the error for an absent file to nil.
func IgnoreNotExist(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// IsOutOfSpace reports whether err means that a filesystem or a quota is full.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IgnoreNotFound maps errcode.ShardNotFound to nil.
func IgnoreNotFound(err error) error {
	if errors.Is(err, errcode.ShardNotFound) {
		return nil
	}
	return err
}
