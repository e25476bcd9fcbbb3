// Package sparsefs keeps only those bytes of containers and log segments that are not zero, so that a test can
// store hundreds of gigabytes of zeros.
package sparsefs

import (
	"encoding/binary"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const indexSize = 8

// Wrap returns inner with the data of those files in the result's own memory. In inner, each holds only the index of its content.
func Wrap(inner vfs.FS) vfs.FS { return &filesystem{FS: inner} }

type filesystem struct {
	vfs.FS
	mutex    sync.Mutex
	contents []*content
}

func (fs *filesystem) Unwrap() vfs.FS { return fs.FS }

// findContent returns nil for a file that is not sparse.
func (fs *filesystem) findContent(path string) (*content, error) {
	info, err := fs.FS.Stat(path)
	hasBulkData := strings.Contains(path, "/extents/") || strings.Contains(path, "/log/")
	if err != nil || info.IsDir() || !hasBulkData {
		return nil, err
	}
	if predatesWrap := info.Size() > indexSize; predatesWrap {
		return nil, nil
	}
	inner, err := fs.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer inner.Close()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	index, err := io.ReadAll(inner)
	if len(index) == 0 {
		index = binary.BigEndian.AppendUint64(nil, uint64(len(fs.contents)))
		fs.contents = append(fs.contents, &content{blocks: map[int64][]fragment{}})
		_, err = inner.WriteAt(index, 0)
	}
	return fs.contents[binary.BigEndian.Uint64(index)], err
}

func (fs *filesystem) wrapFile(inner vfs.File, path string, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	found, err := fs.findContent(path)
	if found == nil {
		return inner, err
	}
	return &file{File: inner, content: found}, err
}

func (fs *filesystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := fs.FS.Create(path, category)
	return fs.wrapFile(inner, path, err)
}

func (fs *filesystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.Open(path, options...)
	return fs.wrapFile(inner, path, err)
}

func (fs *filesystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.OpenReadWrite(path, category, options...)
	return fs.wrapFile(inner, path, err)
}

func (fs *filesystem) Stat(path string) (vfs.FileInfo, error) {
	opened, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return opened.Stat()
}

type file struct {
	vfs.File
	content *content
	offset  int64 // of the next Read or Write
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) { return f.content.readAt(data, offset) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.content.writeAt(data, offset)
	return len(data), nil
}

func (f *file) Read(data []byte) (int, error) {
	size, err := f.ReadAt(data, f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *file) Write(data []byte) (int, error) {
	size, err := f.WriteAt(data, f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *file) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return fileInfo{FileInfo: info, size: f.content.getSize()}, err
}

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }
