package pinnedfs

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Lock implements vfs.FS with a lock on the open file, which also excludes the POSIX locks of vfs.Default.
// That holds a process-wide mutex during its system calls and identifies a lock by its path, so a hung
// disk would block all other disks, and its own replacement.
func (fs *FS) Lock(path string) (io.Closer, error) {
	if !isSystemFS(fs.inner) {
		return fs.FS.Lock(path)
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := setLock(file, unix.F_WRLCK); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return fileLock{file: file}, nil
}

type fileLock struct{ file vfs.File }

// Close unlocks explicitly, because a child process shares the open file until its exec.
func (l fileLock) Close() error { return errors.Join(setLock(l.file, unix.F_UNLCK), l.file.Close()) }

func setLock(file vfs.File, lockType int16) error {
	return os.NewSyscallError("fcntl", unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType}))
}
