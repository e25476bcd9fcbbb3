package diskcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/volume"
)

// holeSize is the alignment of the shards in a container.
const holeSize = 4 << 10

// image is the copy of one disk. Its only state is in its files, so an interrupted copy resumes:
// a file that has its source's size and modification time is complete and durable.
type image struct {
	remote      Remote
	index       int
	directory   string
	lock        io.Closer
	copiedBytes *atomic.Int64
}

// listOutdatedFiles also removes the files that the source no longer has.
func (i *image) listOutdatedFiles(ctx context.Context) (outdated []File, err error) {
	sourceFiles, err := i.remote.ListDiskFiles(ctx, i.index)
	if err != nil {
		return nil, err
	}
	copiedFiles, err := listImageFiles(vfs.Default, i.directory)
	if err != nil {
		return nil, err
	}
	obsolete := map[string]File{}
	for _, file := range copiedFiles {
		obsolete[file.Name] = file
	}
	for _, file := range sourceFiles {
		if copied := obsolete[file.Name]; copied.Size == file.Size && copied.ModTime.Equal(file.ModTime) {
			delete(obsolete, file.Name)
		} else {
			outdated = append(outdated, file)
		}
	}
	for name := range obsolete {
		if err := os.Remove(filepath.Join(i.directory, name)); err != nil {
			return nil, err
		}
	}
	return outdated, nil
}

// copyFiles skips the files that the source has deleted meanwhile, unless isSourceClosed.
func (i *image) copyFiles(ctx context.Context, files []File, isSourceClosed bool) error {
	for _, file := range files {
		err := i.copyFile(ctx, file)
		if err != nil && (isSourceClosed || !errors.Is(err, os.ErrNotExist)) {
			return fmt.Errorf("copy %s to %s: %w", file.Name, i.directory, err)
		}
	}
	for _, subdirectory := range volume.ListImageDirectories() {
		if err := device.SyncDirectory(vfs.Default, filepath.Join(i.directory, subdirectory)); err != nil {
			return err
		}
	}
	return nil
}

func (i *image) copyFile(ctx context.Context, file File) error {
	if err := checkFileName(file.Name); err != nil {
		return err
	}
	input, err := i.remote.OpenDiskFile(ctx, i.index, file.Name)
	if err != nil {
		return err
	}
	defer input.Close()
	path := filepath.Join(i.directory, file.Name)
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = i.writeSparse(output, input)
	if err := errors.Join(err, output.Sync(), output.Close()); err != nil || !file.IsStable {
		return err
	}
	return os.Chtimes(path, file.ModTime, file.ModTime)
}

// writeSparse leaves holes for blocks of zeros, so that the freed space of containers stays free.
func (i *image) writeSparse(output *os.File, input io.Reader) error {
	var chunk bytes.Buffer
	for offset := int64(0); ; {
		chunk.Reset()
		size, err := chunk.ReadFrom(io.LimitReader(input, readSize))
		if err != nil {
			return err
		}
		if size == 0 {
			return output.Truncate(offset)
		}
		for rest := chunk.Bytes(); len(rest) > 0; {
			length, isHole := measureRun(rest)
			if !isHole {
				if _, err := output.WriteAt(rest[:length], offset); err != nil {
					return err
				}
			}
			rest = rest[length:]
			offset += int64(length)
		}
		i.copiedBytes.Add(size)
	}
}

var zeroBlock [holeSize]byte

// measureRun returns the length of the leading blocks of data that are all holes or all data.
func measureRun(data []byte) (length int, isHole bool) {
	isHole = bytes.HasPrefix(data, zeroBlock[:])
	for length < len(data) && bytes.HasPrefix(data[length:], zeroBlock[:]) == isHole {
		length += holeSize
	}
	return min(length, len(data)), isHole
}
