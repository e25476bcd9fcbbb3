// Package faultfs injects disk faults into a vfs.FS.
package faultfs

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/hookfs"
)

// Fault selects calls and states what happens to them.
type Fault struct {
	// Operations is a bit set. Zero selects every operation.
	Operations hookfs.Operation
	// PathContains selects the paths that contain it.
	PathContains string
	// OpensDescriptor selects only the calls that need a new file descriptor.
	OpensDescriptor bool
	// SkipCount is the number of selected calls that succeed before the fault starts.
	SkipCount int64

	Delay time.Duration
	// Hang blocks calls until the fault is cleared.
	Hang bool
	// Err is returned instead of running the call.
	Err error
	// FlipsBit corrupts the data that a read returns.
	FlipsBit bool
}

// NewIOError returns a Fault that fails operations with EIO.
func NewIOError(operations hookfs.Operation) Fault {
	return Fault{Operations: operations, Err: syscall.EIO}
}

// NewOutOfSpace returns a Fault that fails allocating calls with ENOSPC.
func NewOutOfSpace() Fault {
	return Fault{Operations: hookfs.Write | hookfs.Create, Err: syscall.ENOSPC}
}

// NewReadOnly returns a Fault that fails modifying calls with EROFS.
func NewReadOnly() Fault {
	return Fault{Operations: hookfs.Write | hookfs.Create | hookfs.Modify | hookfs.Remove, Err: syscall.EROFS}
}

// NewResourceExhaustion returns a Fault that fails every open, create and list with errno, such as
// EMFILE, ENFILE or ENOMEM. Files that are already open keep working.
func NewResourceExhaustion(errno syscall.Errno) Fault {
	return Fault{OpensDescriptor: true, Err: errno}
}

func (f *Fault) selectsCall(call hookfs.Call) bool {
	selectsOperation := f.Operations == 0 || f.Operations&call.Operation != 0
	selectsDescriptorUse := !f.OpensDescriptor || call.OpensDescriptor
	return selectsOperation && selectsDescriptorUse && strings.Contains(call.Path, f.PathContains)
}

type activeFault struct {
	Fault
	callCount atomic.Int64
	cleared   chan struct{}
}

// FS is a filesystem with injectable faults. It is safe for concurrent use.
type FS struct {
	vfs.FS
	// BadSectors holds the unreadable sectors.
	BadSectors *BadSectors
	unsynced   unsyncedSectors

	mutex  sync.Mutex
	faults []*activeFault // copied on write
}

// New returns a filesystem that behaves like inner until Inject is called.
func New(inner vfs.FS) *FS { return NewWithBadSectors(inner, &BadSectors{}) }

// NewWithBadSectors is New with sectors that the caller keeps across restarts and crash images.
func NewWithBadSectors(inner vfs.FS, sectors *BadSectors) *FS {
	fs := &FS{BadSectors: sectors}
	fs.FS = hookfs.Wrap(inner, fs.applyFaults)
	return fs
}

// Inject activates fault until clearFault is called.
func (fs *FS) Inject(fault Fault) (clearFault func()) {
	active := &activeFault{Fault: fault, cleared: make(chan struct{})}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.faults = append(slices.Clip(fs.faults), active)
	return sync.OnceFunc(func() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		fs.faults = slices.DeleteFunc(slices.Clone(fs.faults), func(other *activeFault) bool { return other == active })
		close(active.cleared)
	})
}

func (fs *FS) applyFaults(call hookfs.Call) (int, error) {
	fs.mutex.Lock()
	faults := fs.faults
	fs.mutex.Unlock()
	flipsBit := false
	for _, fault := range faults {
		if !fault.selectsCall(call) || fault.callCount.Add(1) <= fault.SkipCount {
			continue
		}
		time.Sleep(fault.Delay)
		if fault.Hang {
			<-fault.cleared
		}
		if fault.Err != nil {
			return 0, &os.PathError{Op: "injected fault", Path: call.Path, Err: fault.Err}
		}
		flipsBit = flipsBit || fault.FlipsBit
	}
	size, err := fs.BadSectors.runCall(call)
	if err == nil {
		fs.unsynced.observeCall(call)
	}
	if flipsBit && call.Operation == hookfs.Read && size > 0 {
		call.Data[size/2] ^= 1
	}
	return size, err
}

// FlipByte durably inverts the byte at offset of an existing file.
func FlipByte(fs vfs.FS, path string, offset int64) (err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var data [1]byte
	if _, err := file.ReadAt(data[:], offset); err != nil {
		return err
	}
	if _, err := file.WriteAt([]byte{^data[0]}, offset); err != nil {
		return err
	}
	return file.Sync()
}
