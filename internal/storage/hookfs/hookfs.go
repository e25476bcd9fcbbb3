// Package hookfs routes the calls of a vfs.FS through one function. Counters, error containment,
// fault injection and the hard-disk model are all such functions.
package hookfs

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Operation is a class of filesystem calls. Operations combine into bit sets.
type Operation uint8

const (
	// Read covers Read and ReadAt.
	Read Operation = 1 << iota
	// Write covers Write and WriteAt.
	Write
	// Sync covers fsync and fdatasync, of files and directories.
	Sync
	// Lookup covers opening for reading, Stat, List and GetDiskUsage.
	Lookup
	// Create covers opening for writing and Lock.
	Create
	// Modify covers Rename, Link, MkdirAll and Preallocate.
	Modify
	// Remove covers Remove and RemoveAll.
	Remove
)

// Call is an intercepted call.
type Call struct {
	Operation Operation
	Path      string
	// File, Data and Offset are set for Read and Write.
	File   vfs.File
	Data   []byte
	Offset int64
	// SourcePath is the file that the call renames to Path.
	SourcePath string
	// ReplacesFile is set if the call discards a file that exists at Path.
	ReplacesFile bool
	// TruncatesFile is set if the call makes Offset the size of the file.
	TruncatesFile bool
	// OpensDescriptor is set if the call needs a new file descriptor.
	OpensDescriptor bool

	// A Call without a function is a ReadAt or WriteAt on File, which saves an allocation.
	function func() (int, error)
}

// Run executes the call and returns the number of bytes transferred.
func (c Call) Run() (int, error) {
	switch {
	case c.function != nil:
		return c.function()
	case c.Operation == Read:
		return c.File.ReadAt(c.Data, c.Offset)
	default:
		return c.File.WriteAt(c.Data, c.Offset)
	}
}

// Hook returns the result of call. It must return an error for a Lookup or Create that it does
// not run.
type Hook func(call Call) (int, error)

// Wrap returns a filesystem that passes every call of inner, except Close, to hook.
func Wrap(inner vfs.FS, hook Hook) vfs.FS { return &hookedFS{FS: inner, hook: hook} }

func (h Hook) intercept(call Call, function func() error) error {
	call.function = func() (int, error) { return 0, function() }
	_, err := h(call)
	return err
}

func interceptResult[T any](h Hook, call Call, function func(path string) (T, error)) (T, error) {
	var result T
	path := call.Path
	err := h.intercept(call, func() (err error) {
		result, err = function(path)
		return err
	})
	return result, err
}

type hookedFS struct {
	vfs.FS
	hook Hook
}

func (fs *hookedFS) openFile(call Call, open func(path string) (vfs.File, error)) (vfs.File, error) {
	call.OpensDescriptor = true
	file, err := interceptResult(fs.hook, call, open)
	if err != nil {
		return nil, err
	}
	return &hookedFile{File: file, hook: fs.hook, path: call.Path}, nil
}

func (fs *hookedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	call := Call{Operation: Create, Path: path, ReplacesFile: true}
	return fs.openFile(call, func(string) (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs *hookedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	call := Call{Operation: Lookup, Path: path}
	return fs.openFile(call, func(string) (vfs.File, error) { return fs.FS.Open(path, options...) })
}

func (fs *hookedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	call := Call{Operation: Create, Path: path}
	return fs.openFile(call, func(string) (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs *hookedFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	call := Call{Operation: Create, Path: path, SourcePath: oldPath, ReplacesFile: true}
	return fs.openFile(call, func(string) (vfs.File, error) { return fs.FS.ReuseForWrite(oldPath, path, category) })
}

func (fs *hookedFS) OpenDir(path string) (vfs.File, error) {
	return fs.openFile(Call{Operation: Lookup, Path: path}, fs.FS.OpenDir)
}

func (fs *hookedFS) Link(oldPath, path string) error {
	return fs.hook.intercept(Call{Operation: Modify, Path: path}, func() error { return fs.FS.Link(oldPath, path) })
}

func (fs *hookedFS) Rename(oldPath, path string) error {
	call := Call{Operation: Modify, Path: path, SourcePath: oldPath, ReplacesFile: true}
	return fs.hook.intercept(call, func() error { return fs.FS.Rename(oldPath, path) })
}

func (fs *hookedFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.hook.intercept(Call{Operation: Modify, Path: path}, func() error { return fs.FS.MkdirAll(path, mode) })
}

func (fs *hookedFS) Remove(path string) error {
	return fs.hook.intercept(Call{Operation: Remove, Path: path}, func() error { return fs.FS.Remove(path) })
}

func (fs *hookedFS) RemoveAll(path string) error {
	return fs.hook.intercept(Call{Operation: Remove, Path: path}, func() error { return fs.FS.RemoveAll(path) })
}

func (fs *hookedFS) Lock(path string) (io.Closer, error) {
	return interceptResult(fs.hook, Call{Operation: Create, Path: path, OpensDescriptor: true}, fs.FS.Lock)
}

func (fs *hookedFS) List(path string) ([]string, error) {
	return interceptResult(fs.hook, Call{Operation: Lookup, Path: path, OpensDescriptor: true}, fs.FS.List)
}

func (fs *hookedFS) Stat(path string) (vfs.FileInfo, error) {
	return interceptResult(fs.hook, Call{Operation: Lookup, Path: path}, fs.FS.Stat)
}

func (fs *hookedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return interceptResult(fs.hook, Call{Operation: Lookup, Path: path}, fs.FS.GetDiskUsage)
}

func (fs *hookedFS) Unwrap() vfs.FS { return fs.FS }

type hookedFile struct {
	vfs.File
	hook   Hook
	path   string
	offset int64 // of the next Read or Write
}

func (f *hookedFile) transferNext(operation Operation, data []byte, transfer func([]byte) (int, error)) (int, error) {
	size, err := f.hook(Call{
		Operation: operation, Path: f.path, Data: data, Offset: f.offset, File: f.File,
		function: func() (int, error) { return transfer(data) },
	})
	f.offset += int64(size)
	return size, err
}

func (f *hookedFile) Read(data []byte) (int, error) { return f.transferNext(Read, data, f.File.Read) }

func (f *hookedFile) Write(data []byte) (int, error) {
	return f.transferNext(Write, data, f.File.Write)
}

func (f *hookedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.hook(Call{Operation: Read, Path: f.path, Data: data, Offset: offset, File: f.File})
}

func (f *hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.hook(Call{Operation: Write, Path: f.path, Data: data, Offset: offset, File: f.File})
}

func (f *hookedFile) Preallocate(offset, size int64) error {
	return f.hook.intercept(Call{Operation: Modify, Path: f.path}, func() error { return f.File.Preallocate(offset, size) })
}

func (f *hookedFile) Sync() error {
	return f.hook.intercept(Call{Operation: Sync, Path: f.path}, f.File.Sync)
}

func (f *hookedFile) SyncData() error {
	return f.hook.intercept(Call{Operation: Sync, Path: f.path}, f.File.SyncData)
}

// SyncTo is only a writeback hint. Ignoring it ensures that writeback errors reach the hook.
func (f *hookedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }
