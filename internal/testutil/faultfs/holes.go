package faultfs

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MeasureDataSize returns the size of the 4 KiB blocks of a file that are not all zeros. An
// in-memory file stores a hole as zeros, so for incompressible content this is its allocated size.
func MeasureDataSize(fs vfs.FS, path string) (size int64, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return 0, err
	}
	data, err := io.ReadAll(file)
	var zeros [4096]byte
	for block := range slices.Chunk(data, len(zeros)) {
		if !bytes.HasPrefix(zeros[:], block) {
			size += int64(len(zeros))
		}
	}
	return size, errors.Join(err, file.Close())
}
