package device

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/pagecache"
)

// unreadableFillByte replaces the content of an unreadable block. Zeros would denote the end of the log, or a hole.
const unreadableFillByte = 0xff

// IsUnreadable reports whether the system refused a read for a cause other than a shortage.
func IsUnreadable(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !IsResourceExhausted(err)
}

// SalvagingReader reads a file for a copy, in which each bad sector becomes content that fails its checksum.
type SalvagingReader struct {
	// File was opened with pagecache.Direct. The page cache would fail the neighbours of a bad sector too.
	File vfs.File
	// Probe returns nil if another block of the device is readable.
	Probe func() error
	// HasBadSector is set once a block was replaced.
	HasBadSector bool
}

// ReadChunk fills chunk, which must end within the file.
func (r *SalvagingReader) ReadChunk(chunk []byte, offset int64) error {
	if err := pagecache.ReadDirect(r.File, chunk, offset); !IsUnreadable(err) {
		return err
	}
	for block := range slices.Chunk(chunk, pagecache.BlockSize) {
		if err := r.readOrFillBlock(block, offset); err != nil {
			return err
		}
		offset += pagecache.BlockSize
	}
	return nil
}

// readOrFillBlock gives a block up only if it fails both before and after a successful read of
// another. An outage of the whole device loses nothing.
func (r *SalvagingReader) readOrFillBlock(block []byte, offset int64) error {
	readErr := pagecache.ReadDirect(r.File, block, offset)
	if !IsUnreadable(readErr) {
		return readErr
	}
	if err := r.Probe(); err != nil {
		return fmt.Errorf("%w: %w", err, readErr)
	}
	if err := pagecache.ReadDirect(r.File, block, offset); !IsUnreadable(err) {
		return err
	}
	r.HasBadSector = true
	copy(block, bytes.Repeat([]byte{unreadableFillByte}, len(block)))
	return nil
}

// ProbeDirectories returns nil if the first block of any file in directories is readable from the medium.
func ProbeDirectories(fs vfs.FS, directories ...string) error {
	for _, directory := range directories {
		names, _ := fs.List(directory) // an error leaves no candidate
		for _, name := range names {
			if probeFile(fs, fs.PathJoin(directory, name)) == nil {
				return nil
			}
		}
	}
	return fmt.Errorf("no file in directories=%q is readable", directories)
}

func probeFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path, pagecache.Direct)
	if err != nil {
		return err
	}
	return errors.Join(pagecache.ReadDirect(file, make([]byte, 1), 0), file.Close())
}
