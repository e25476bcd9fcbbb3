package disk

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/pagecache"
)

// probeName is a temporary segment of one block, beside the segment that cannot be read.
const probeName = "probe" + flash.SegmentSuffix + temporarySuffix

// probeLog returns nil if the device of the segment at path can read another block than that at offset.
func (s *Store) probeLog(path string, offset int64) error {
	err := s.probeExistingBlocks(path, offset)
	// Open discards the entries of a block that it skips, so it accepts only the log itself as evidence.
	if err == nil || !s.device.IsServing.Load() {
		return err
	}
	// A short log can consist of bad sectors only, and would then stop every scan.
	probePath := s.device.FS.PathJoin(s.device.FS.PathDir(s.flash.Resolve(path)), probeName)
	_, err, _ = s.logProbes.Do(probePath, func() (any, error) { return nil, s.probeNewBlock(probePath) })
	return err
}

// probeExistingBlocks returns an error if the log has other blocks than that at offset of path, and a sample
// of them is unreadable too. The sample covers every segment on the same device: compaction keeps damaged
// segments, so any fixed selection may come to hold only those.
func (s *Store) probeExistingBlocks(path string, offset int64) (err error) {
	const samplesPerSegment = 16
	path, _ = encryption.SplitNonce(path) // The search for a torn write reads a segment by its stored name.
	s.mutex.Lock()
	segments := slices.Clone(s.log.segments)
	durableEnd := s.log.durableEnd
	s.mutex.Unlock()
	for _, sampled := range slices.Backward(segments) {
		if sampled.Start >= durableEnd || s.flash.Contains(sampled.path) != s.flash.Contains(path) {
			continue
		}
		size := int64(min(sampled.End, durableEnd) - sampled.Start)
		stride := pagecache.RoundUp(size/samplesPerSegment + 1)
		for sampledOffset := int64(0); sampledOffset < size; sampledOffset += stride {
			if sampled.path == path && sampledOffset/pagecache.BlockSize == offset/pagecache.BlockSize {
				continue
			}
			err = s.device.ReadRange(device.HandleKey{Path: sampled.path, IsDirect: true}, make([]byte, 1), sampledOffset)
			if ignoreNotFound(err) == nil {
				return nil
			}
		}
	}
	return err
}

// probeNewBlock writes one block to a new file at path, reads it from the medium, and deletes the file.
func (s *Store) probeNewBlock(path string) error {
	fs := s.device.StoredFS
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
