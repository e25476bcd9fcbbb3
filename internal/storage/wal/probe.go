package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
)

// probeName is a temporary segment of one block, beside the segment that cannot be read.
const probeName = "probe" + flash.SegmentSuffix + volume.TemporarySuffix

// probeLog returns nil if the device of the segment at path can read another block than that at offset.
func (l *Log) probeLog(path string, offset int64) error {
	err := l.probeExistingBlocks(path, offset)
	// Open discards the entries of a block that it skips, so it accepts only the log itself as evidence.
	if err == nil || !l.device.IsServing.Load() {
		return err
	}
	// A short log can consist of bad sectors only, and would then stop every scan.
	probePath := l.device.FS.PathJoin(l.volume.FindParentDirectory(path), probeName)
	_, err, _ = l.probes.Do(probePath, func() (any, error) { return nil, l.probeNewBlock(probePath) })
	return err
}

// probeExistingBlocks returns an error if the log has other blocks than that at offset of path, and a sample
// of them is unreadable too. The sample covers every segment on the same device: compaction keeps damaged
// segments, so any fixed selection may come to hold only those.
func (l *Log) probeExistingBlocks(path string, offset int64) (err error) {
	const samplesPerSegment = 16
	path, _ = encryption.SplitNonce(path) // The search for a torn write reads a segment by its stored name.
	l.mutex.Lock()
	segments := slices.Clone(l.state.segments)
	durableEnd := l.state.durableEnd
	l.mutex.Unlock()
	for _, sampled := range slices.Backward(segments) {
		if sampled.Start >= durableEnd || l.volume.IsOnFlash(sampled.Path) != l.volume.IsOnFlash(path) {
			continue
		}
		size := int64(min(sampled.End, durableEnd) - sampled.Start)
		stride := pagecache.RoundUp(size/samplesPerSegment + 1)
		for sampledOffset := int64(0); sampledOffset < size; sampledOffset += stride {
			if sampled.Path == path && sampledOffset/pagecache.BlockSize == offset/pagecache.BlockSize {
				continue
			}
			err = l.device.ReadRange(device.HandleKey{Path: sampled.Path, IsDirect: true}, make([]byte, 1), sampledOffset)
			if device.IgnoreNotFound(err) == nil {
				return nil
			}
		}
	}
	return err
}

// probeNewBlock writes one block to a new file at path, reads it from the medium, and deletes the file.
func (l *Log) probeNewBlock(path string) error {
	fs := l.device.StoredFS
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified, pagecache.Direct)
	if err != nil {
		return err
	}
	err = errors.Join(pagecache.WriteZeros(file, 0, pagecache.BlockSize), file.SyncData())
	if err == nil {
		err = pagecache.ReadDirect(file, make([]byte, 1), 0)
	}
	return errors.Join(err, file.Close(), fs.Remove(path))
}
