package hookfs

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Allocate assigns disk blocks to size bytes at offset. Unlike vfs.File.Preallocate it extends the
// file, because ext4 ignores a later PunchHole beyond the end.
func Allocate(file vfs.File, offset, size int64) error { return callFallocate(file, 0, offset, size) }

// PunchHole frees size bytes at offset, which then read as zeros. The file keeps its size.
func PunchHole(file vfs.File, offset, size int64) error {
	return callFallocate(file, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// transparentFile is a wrapper whose offsets are those of the file that it wraps.
type transparentFile interface{ UnwrapFile() vfs.File }

// UnwrapFile returns the file below all hooks and other wrappers that keep its offsets.
func UnwrapFile(file vfs.File) vfs.File {
	switch wrapper := file.(type) {
	case transparentFile:
		return UnwrapFile(wrapper.UnwrapFile())
	case *hookedFile:
		return UnwrapFile(wrapper.File)
	default:
		return file
	}
}

// callFallocate supplies the modes that vfs.File lacks. A hook sees the call as Modify.
func callFallocate(file vfs.File, mode uint32, offset, size int64) error {
	if wrapper, isWrapper := file.(transparentFile); isWrapper {
		return callFallocate(wrapper.UnwrapFile(), mode, offset, size)
	}
	if hooked, isHooked := file.(*hookedFile); isHooked {
		call := Call{Operation: Modify, Path: hooked.path}
		return hooked.hook.intercept(call, func() error { return callFallocate(hooked.File, mode, offset, size) })
	}
	if file.Fd() != vfs.InvalidFd {
		for {
			// tmpfs returns EINTR for the Go runtime's preemption signals.
			if err := unix.Fallocate(int(file.Fd()), mode, offset, size); !errors.Is(err, unix.EINTR) {
				return os.NewSyscallError("fallocate", err)
			}
		}
	}
	// An in-memory file has neither blocks nor holes.
	info, err := file.Stat()
	if err != nil || mode&unix.FALLOC_FL_PUNCH_HOLE == 0 || offset >= info.Size() {
		return err
	}
	_, err = file.WriteAt(make([]byte, min(size, info.Size()-offset)), offset)
	return err
}

// Truncate frees the bytes from size on. An in-memory file, which cannot shrink, keeps them.
// A hook sees the call as Modify.
func Truncate(file vfs.File, size int64) error {
	if wrapper, isWrapper := file.(transparentFile); isWrapper {
		return Truncate(wrapper.UnwrapFile(), size)
	}
	if hooked, isHooked := file.(*hookedFile); isHooked {
		call := Call{Operation: Modify, Path: hooked.path, Offset: size, TruncatesFile: true}
		return hooked.hook.intercept(call, func() error { return Truncate(hooked.File, size) })
	}
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("ftruncate", unix.Ftruncate(int(file.Fd()), size))
}
