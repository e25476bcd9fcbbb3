// Package pinnedfs keeps the calls of one disk from reaching another that is later mounted at its path.
//
// Neither a file's content nor its time or size identifies a disk, because a clone shares them all.
// Its device and inode numbers do, for as long as any file of that filesystem is open.
package pinnedfs

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/hookfs"
)

// FileID identifies a file of the operating system. It is zero for an in-memory file.
type FileID struct{ Device, Inode uint64 }

// ReadFileID returns the ID of the file or directory at path.
func ReadFileID(fs vfs.FS, path string) (FileID, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return FileID{}, err
	}
	stat, isSystemFile := info.Sys().(*syscall.Stat_t)
	if !isSystemFile {
		return FileID{}, nil
	}
	return FileID{Device: uint64(stat.Dev), Inode: stat.Ino}, nil //nolint:unconvert // The type of Dev depends on the platform.
}

type pin struct {
	path string
	id   FileID
}

// FS fails each call that resolves a path once a pinned path names another file, or none.
type FS struct {
	vfs.FS
	inner        vfs.FS
	reportChange func(cause error) error
	pins         atomic.Pointer[[]pin]
}

// Wrap returns an FS without pins. A refused call returns the result of reportChange.
func Wrap(inner vfs.FS, reportChange func(cause error) error) *FS {
	fs := &FS{inner: inner, reportChange: reportChange}
	fs.FS = hookfs.Wrap(inner, fs.guardCall)
	fs.pins.Store(&[]pin{})
	return fs
}

// PinPath records which file is at path. It must not be called concurrently with itself.
func (fs *FS) PinPath(path string) error {
	id, err := ReadFileID(fs.inner, path)
	if err == nil {
		fs.pins.Store(new(slices.Concat(*fs.pins.Load(), []pin{{path: path, id: id}})))
	}
	return err
}

// checkPins returns an error unless each pinned path still names its file. That needs no seek.
func (fs *FS) checkPins() error {
	for _, pinned := range *fs.pins.Load() {
		id, err := ReadFileID(fs.inner, pinned.path)
		if errors.Is(err, os.ErrNotExist) || err == nil && id != pinned.id {
			// Callers ignore os.ErrNotExist, so the error must not wrap it.
			return fs.reportChange(fmt.Errorf("path=%q was deleted, unmounted or replaced", pinned.path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (fs *FS) guardCall(call hookfs.Call) (int, error) {
	usesDescriptor := call.Operation&(hookfs.Read|hookfs.Write|hookfs.Sync) != 0
	if !usesDescriptor && isSystemFS(fs.inner) {
		if err := fs.checkPins(); err != nil {
			return 0, err
		}
	}
	return call.Run()
}

// isSystemFS is false for an in-memory filesystem, which has neither mounts nor descriptors.
func isSystemFS(fs vfs.FS) bool { return vfs.Root(fs) == vfs.Root(vfs.Default) }
