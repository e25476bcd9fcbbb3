package flash

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
)

// unreadableFillByte replaces the content of an unreadable block. Zeros would denote the end of the log.
const unreadableFillByte = 0xff

// segmentCopier copies one segment of a closed disk from flash, around its bad sectors.
type segmentCopier struct {
	fs             vfs.FS
	flashDirectory string
	source         vfs.File
	hasBadSector   bool
}

func (c *segmentCopier) copySegment(name, destinationPath string) (err error) {
	// The page cache would fail the neighbours of a bad sector too.
	if c.source, err = c.fs.Open(path.Join(c.flashDirectory, LogDirectory, name), pagecache.Direct); err != nil {
		return err
	}
	defer c.source.Close()
	info, err := c.source.Stat()
	if err != nil {
		return err
	}
	destination, err := c.fs.Create(destinationPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, destination.Close()) }()
	data := make([]byte, min(info.Size(), device.MaintenanceWriteSize))
	for offset := int64(0); offset < info.Size(); offset += device.MaintenanceWriteSize {
		chunk := data[:min(info.Size()-offset, device.MaintenanceWriteSize)]
		if err := c.readChunk(chunk, offset); err != nil {
			return err
		}
		if _, err := destination.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return destination.Sync()
}

func (c *segmentCopier) readChunk(chunk []byte, offset int64) error {
	if err := pagecache.ReadDirect(c.source, chunk, offset); !errors.Is(err, syscall.EIO) {
		return err
	}
	for block := range slices.Chunk(chunk, pagecache.BlockSize) {
		if err := c.readOrFillBlock(block, offset); err != nil {
			return err
		}
		offset += pagecache.BlockSize
	}
	return nil
}

// readOrFillBlock gives a block up only if it fails both before and after a successful read of
// another. An outage of the whole device loses nothing.
func (c *segmentCopier) readOrFillBlock(block []byte, offset int64) error {
	readErr := pagecache.ReadDirect(c.source, block, offset)
	if !errors.Is(readErr, syscall.EIO) {
		return readErr
	}
	if !c.hasReadableFile() {
		return fmt.Errorf("no file on flash is readable: %w", readErr)
	}
	if err := pagecache.ReadDirect(c.source, block, offset); !errors.Is(err, syscall.EIO) {
		return err
	}
	c.hasBadSector = true
	copy(block, bytes.Repeat([]byte{unreadableFillByte}, len(block)))
	return nil
}

func (c *segmentCopier) hasReadableFile() bool {
	for _, subdirectory := range []string{IndexDirectory, LogDirectory} {
		names, _ := c.fs.List(path.Join(c.flashDirectory, subdirectory)) // an error leaves no candidate
		for _, name := range names {
			file, err := c.fs.Open(path.Join(c.flashDirectory, subdirectory, name), pagecache.Direct)
			if err == nil && errors.Join(pagecache.ReadDirect(file, make([]byte, 1), 0), file.Close()) == nil {
				return true
			}
		}
	}
	return false
}
