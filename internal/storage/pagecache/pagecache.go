// Package pagecache inspects and bypasses the kernel's page cache. A file without a descriptor,
// such as one of vfs.MemFS, has no cached pages.
package pagecache

import (
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/hookfs"
)

// BlockSize is the alignment of direct I/O in bytes: the physical sector size of current disks.
const BlockSize = 4096

// Model is a file without a descriptor that has its own page cache, as those of package modeldisk do.
type Model interface {
	IsCached(offset int64, size int) bool
	Evict(offset, size int64)
	MarkUsed(offset int64, size int)
}

// NeedsDeviceRead reports whether reading size bytes at offset waits for a device. It is false for an in-memory file.
func NeedsDeviceRead(file vfs.File, offset int64, size int) bool {
	_, isModel := hookfs.UnwrapFile(file).(Model)
	hasDevice := isModel || file.Fd() != vfs.InvalidFd
	return hasDevice && !Contains(file, offset, size)
}

// Contains reports whether size bytes at offset can be read without I/O. It starts none, unlike a
// read with RWF_NOWAIT.
func Contains(file vfs.File, offset int64, size int) bool {
	if model, isModel := hookfs.UnwrapFile(file).(Model); isModel {
		return model.IsCached(offset, size)
	}
	pageSize := os.Getpagesize()
	skippedSize := int(offset % int64(pageSize))
	length := skippedSize + size
	address, err := unix.MmapPtr(int(file.Fd()), offset-int64(skippedSize), nil, uintptr(length), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.MunmapPtr(address, uintptr(length)) }() // fails only for an invalid range
	residency := make([]byte, (length+pageSize-1)/pageSize)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(address), uintptr(length), uintptr(unsafe.Pointer(&residency[0])))
	return errno == 0 && !slices.ContainsFunc(residency, func(page byte) bool { return page&1 == 0 })
}

// CheckResidencyQueries returns an error if a system call filter makes Contains always false.
func CheckResidencyQueries() error {
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, 0, 0, 0); errno != 0 {
		return os.NewSyscallError("mincore", errno)
	}
	return nil
}

// Evict drops the clean pages of size bytes at offset. A size of 0 extends to the end of the file.
func Evict(file vfs.File, offset, size int64) error {
	if model, isModel := hookfs.UnwrapFile(file).(Model); isModel {
		model.Evict(offset, size)
		return nil
	}
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), offset, size, unix.FADV_DONTNEED)
}

// MarkUsed makes the kernel count size bytes at offset as recently used, as a read would, but without copying
// them. It does nothing unless all are cached. sink is /dev/null, open for writing.
func MarkUsed(file vfs.File, offset int64, size int, sink *os.File) {
	if !Contains(file, offset, size) {
		return
	}
	if model, isModel := hookfs.UnwrapFile(file).(Model); isModel {
		model.MarkUsed(offset, size)
		return
	}
	_, _ = unix.Sendfile(int(sink.Fd()), int(file.Fd()), &offset, size) // An error leaves the pages their age.
}

// Direct is the option to open a file whose I/O bypasses the page cache. Read it with ReadDirect.
var Direct vfs.OpenOption = directOption{}

type directOption struct{}

func (directOption) Apply(file vfs.File) {
	// The filesystems that refuse the flag, such as tmpfs, have no device behind their cache.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

// ReadDirect fills b from a file that was opened with Direct. Neither b nor offset needs alignment.
func ReadDirect(file vfs.File, b []byte, offset int64) error {
	if file.Fd() == vfs.InvalidFd {
		_, err := file.ReadAt(b, offset)
		return err
	}
	skippedSize := int(offset % BlockSize)
	isAligned := skippedSize == 0 && len(b)%BlockSize == 0 && computeMisalignment(b) == 0
	if isAligned {
		return readAligned(file, b, offset, len(b))
	}
	requiredSize := skippedSize + len(b)
	aligned, pooled := GetAlignedBuffer(int(RoundUp(int64(requiredSize))))
	defer buffer.Put(pooled)
	if err := readAligned(file, aligned, offset-int64(skippedSize), requiredSize); err != nil {
		return err
	}
	copy(b, aligned[skippedSize:])
	return nil
}

// readAligned fills at least requiredSize bytes of aligned.
func readAligned(file vfs.File, aligned []byte, offset int64, requiredSize int) error {
	readSize, err := file.ReadAt(aligned, offset)
	if readSize >= requiredSize {
		return nil
	}
	if readSize%BlockSize != 0 && errors.Is(err, unix.EINVAL) {
		return io.EOF // ReadAt continued at the unaligned end of the file
	}
	return err
}

// WriteDirect writes b to a file that was opened with Direct. offset and len(b) are aligned.
func WriteDirect(file vfs.File, b []byte, offset int64) error {
	aligned, pooled := GetAlignedBuffer(len(b))
	defer buffer.Put(pooled)
	copy(aligned, b)
	_, err := file.WriteAt(aligned, offset)
	return err
}

// WriteZeros writes size zeros to a file that was opened with Direct. offset and size are aligned.
func WriteZeros(file vfs.File, offset int64, size int) error {
	aligned, pooled := GetAlignedBuffer(size)
	defer buffer.Put(pooled)
	clear(aligned)
	_, err := file.WriteAt(aligned, offset)
	return err
}

// RoundUp returns the smallest multiple of BlockSize that is not below size.
func RoundUp(size int64) int64 { return (size + BlockSize - 1) / BlockSize * BlockSize }

// GetAlignedBuffer returns size bytes at an aligned address within pooled, which is from buffer.Get.
func GetAlignedBuffer(size int) (aligned, pooled []byte) {
	pooled = buffer.Get(size + BlockSize)
	return pooled[BlockSize-computeMisalignment(pooled):][:size], pooled
}

func computeMisalignment(b []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(b))) % BlockSize)
}
