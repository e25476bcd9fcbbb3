package blockingfs

import (
	"syscall"
	"time"
	"unsafe"
)

// The runtime has no public form of these functions, but promises to keep them: go.dev/issue/67401.

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

//go:linkname readNanoseconds runtime.nanotime
func readNanoseconds() int64

// An offset is passed in one register, so this fails to compile for a 32-bit machine.
const _ uintptr = 1 << 32

// systemCall takes a descriptor, and optionally the further arguments of pwrite(2).
type systemCall struct {
	trap   uintptr
	data   []byte
	offset int64

	result uintptr
	errno  syscall.Errno
	// duration omits the wait for a processor after the call.
	duration time.Duration
}

// invoke must not grow its stack while the runtime considers it to be in the system call.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (c *systemCall) invoke(descriptor uintptr, releasesProcessor bool) {
	if releasesProcessor {
		enterBlockingSystemCall()
	} else {
		enterSystemCall()
	}
	start := readNanoseconds()
	c.result, _, c.errno = syscall.RawSyscall6(
		c.trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))), uintptr(len(c.data)), uintptr(c.offset), 0, 0)
	c.duration = time.Duration(readNanoseconds() - start)
	exitSystemCall()
}
