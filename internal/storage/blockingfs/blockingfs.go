// Package blockingfs keeps slow writes and syncs from occupying Go processors.
//
// A goroutine keeps its processor during a system call until the runtime's monitor notices, which
// takes about as long as a sync of a fast disk. With a dozen disks, requests then wait for a processor
// while cores are idle. Additional processors would be no remedy: the garbage collector takes a
// quarter of them, and with it all cores. See journal/blocking-disk-calls.md.
package blockingfs

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minBlockingTime exceeds the cost of passing a processor to another thread.
const minBlockingTime = 100 * time.Microsecond

// Wrap returns a filesystem whose writable files release the Go processor in slow calls of
// WriteAt and SyncData. It leaves files that do not belong to the operating system as they are.
func Wrap(inner vfs.FS) vfs.FS { return blockingFS{FS: inner} }

type blockingFS struct{ vfs.FS }

func (b blockingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := b.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return wrapFile(inner, path), nil
}

func (b blockingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := b.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return wrapFile(inner, path), nil
}

func (b blockingFS) Unwrap() vfs.FS { return b.FS }

type file struct {
	vfs.File
	descriptor syscall.Conn
	path       string
	// Each call is expected to take as long as the previous one of its kind.
	hasSlowWrites, hasSlowSyncs atomic.Bool
}

func wrapFile(inner vfs.File, path string) vfs.File {
	descriptor, isSystemFile := inner.(syscall.Conn)
	if !isSystemFile {
		return inner
	}
	return &file{File: inner, descriptor: descriptor, path: path}
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.performCall("write", &f.hasSlowWrites, systemCall{trap: syscall.SYS_PWRITE64, data: data, offset: offset})
	if err != nil || size == len(data) {
		return size, err
	}
	restSize, err := f.File.WriteAt(data[size:], offset+int64(size))
	return size + restSize, err
}

func (f *file) SyncData() error {
	_, err := f.performCall("fdatasync", &f.hasSlowSyncs, systemCall{trap: syscall.SYS_FDATASYNC})
	return err
}

func (f *file) performCall(name string, isSlow *atomic.Bool, call systemCall) (int, error) {
	raw, err := f.descriptor.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = raw.Control(func(descriptor uintptr) {
		call.invoke(descriptor, isSlow.Load())
		for call.errno == syscall.EINTR {
			call.invoke(descriptor, true)
		}
	})
	isSlow.Store(call.duration >= minBlockingTime)
	if err == nil && call.errno != 0 {
		err = call.errno
	}
	if err != nil {
		return 0, &fs.PathError{Op: name, Path: f.path, Err: err}
	}
	return int(call.result), nil
}
