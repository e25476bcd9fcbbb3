package flash

import (
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
)

// segmentCopier copies one segment of a closed disk from flash, around its bad sectors.
type segmentCopier struct {
	fs             vfs.FS
	flashDirectory string
	source         device.SalvagingReader
}

func (c *segmentCopier) copySegment(name, destinationPath string) (err error) {
	c.source.Probe = func() error {
		return device.ProbeDirectories(c.fs, path.Join(c.flashDirectory, IndexDirectory), path.Join(c.flashDirectory, LogDirectory))
	}
	if c.source.File, err = c.fs.Open(path.Join(c.flashDirectory, LogDirectory, name), pagecache.Direct); err != nil {
		return err
	}
	defer c.source.File.Close()
	info, err := c.source.File.Stat()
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
		if err := c.source.ReadChunk(chunk, offset); err != nil {
			return err
		}
		if _, err := destination.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return destination.Sync()
}
