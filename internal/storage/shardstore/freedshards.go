package shardstore

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
)

// addFreedShards adds to lost the shards whose space was returned to the filesystem. An index that is
// rebuilt from an incomplete log lists them again, if it lacks the entry that replaced or removed them.
func (s *Store) addFreedShards(lost map[ExtentID]bool) error {
	var checkErr error
	start := orderPrefix + string([]byte{byte(placedInContainer)})
	end := orderPrefix + string([]byte{byte(placedInContainer) + 1})
	scanErr := s.scanExtentOrder(start, end, func(_ string, stored *storedExtent) bool {
		hasData, err := s.hasContainerData(stored.containerRange)
		switch {
		case hasData, errors.Is(err, syscall.EIO): // A bad sector is left to the sweep.
		case device.IgnoreNotExist(err) == nil:
			lost[stored.ID] = true
		default:
			checkErr = err
		}
		return checkErr == nil
	})
	return errors.Join(scanErr, checkErr)
}

func (s *Store) hasContainerData(r container.Range) (bool, error) {
	storedPath, err := s.volume.FindStoredPath(s.resolveContainerPath(r.Container))
	if err != nil {
		return false, err
	}
	opened, err := s.device.Handles.Acquire(device.HandleKey{Path: storedPath})
	if err != nil {
		return false, err
	}
	defer opened.Release()
	if holeOffset, err := unix.Seek(int(opened.File.Fd()), r.Offset, unix.SEEK_HOLE); err == nil && holeOffset >= r.End() {
		return true, nil
	}
	// A filesystem may also store zeros as a hole, but a shard includes checksums.
	return hasNonzeroByte(opened.File, r)
}

func hasNonzeroByte(file vfs.File, r container.Range) (bool, error) {
	block := make([]byte, pagecache.BlockSize)
	for offset := r.Offset; offset < r.End(); offset += pagecache.BlockSize {
		readSize, err := file.ReadAt(block[:min(pagecache.BlockSize, r.End()-offset)], offset)
		switch {
		case slices.ContainsFunc(block[:readSize], func(value byte) bool { return value != 0 }):
			return true, nil
		case errors.Is(err, io.EOF):
			return false, nil
		case err != nil:
			return false, err
		}
	}
	return false, nil
}
