package index

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readAheadSize is transferred in less time than a seek takes.
const readAheadSize = 1 << 20

// readAheadFile serves a sequential reader of a table, such as a compaction, from large reads. On a
// busy rotating disk each block would otherwise cost a seek. It is not safe for concurrent use.
type readAheadFile struct {
	vfs.File
	size     int64
	buffered []byte
	offset   int64 // of buffered
}

// openReadAheadFile turns the kernel's own read-ahead off, which would bypass the scheduler.
func openReadAheadFile(fs vfs.FS, path string) (vfs.File, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &readAheadFile{File: file, size: info.Size()}, nil
}

func (f *readAheadFile) ReadAt(data []byte, offset int64) (int, error) {
	isBuffered := offset >= f.offset && offset+int64(len(data)) <= f.offset+int64(len(f.buffered))
	if !isBuffered {
		// Bytes beyond the end would count as uncached.
		window := make([]byte, max(int64(len(data)), min(readAheadSize, f.size-offset)))
		size, err := f.File.ReadAt(window, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		f.buffered = window[:size]
		f.offset = offset
	}
	size := copy(data, f.buffered[offset-f.offset:])
	if size < len(data) {
		return size, io.EOF
	}
	return size, nil
}
