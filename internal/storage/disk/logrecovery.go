package disk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
)

// listSegmentFiles maps the start position of each segment file to its size.
func (r *recovery) listSegmentFiles() (map[uint64]uint64, error) {
	names, err := r.device.FS.List(r.resolvePath(logDirectory))
	if err != nil {
		return nil, err
	}
	sizes := map[uint64]uint64{}
	for _, name := range names {
		var start uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &start); err != nil || name != fmt.Sprintf(segmentNameFormat, start) {
			continue
		}
		info, err := r.device.FS.Stat(r.newSegment(log.Span{Start: start}).path)
		if err != nil {
			return nil, err
		}
		sizes[start] = uint64(info.Size())
	}
	return sizes, nil
}

// loadSegments compares the segment files with the catalog. The catalog's last segment may have
// grown, and later segments must follow it without a gap.
func (r *recovery) loadSegments() error {
	sizes, err := r.listSegmentFiles()
	if err != nil {
		return err
	}
	expected := slices.Clone(r.catalog.spans)
	for _, start := range slices.Sorted(maps.Keys(sizes)) {
		if last := &expected[len(expected)-1]; start > last.Start {
			last.End = start
			expected = append(expected, log.Span{Start: start, End: start})
		}
	}
	last := &expected[len(expected)-1]
	last.End = max(last.End, last.Start+sizes[last.Start])

	for _, bounds := range expected {
		actual := r.newSegment(log.Span{Start: bounds.Start, End: min(bounds.End, bounds.Start+sizes[bounds.Start])})
		if actual.Span != bounds {
			cause := fmt.Errorf("segment path=%q has size=%d, expected %d", actual.path, actual.Size(), bounds.Size())
			if err := r.reportMissingLog(cause); err != nil {
				return err
			}
		}
		if actual.Size() > 0 {
			actual.fileSize = int64(sizes[bounds.Start])
			r.log.segments = append(r.log.segments, actual)
			r.log.size += actual.Size()
			delete(sizes, bounds.Start)
		}
	}
	r.log.segments = append(r.log.segments, r.newSegment(log.Span{Start: last.End, End: last.End}))
	r.log.durableEnd = last.End

	// The remaining files are empty, or were compacted just before a crash.
	for start := range sizes {
		if err := r.device.RemoveFile(r.newSegment(log.Span{Start: start}).path); err != nil {
			return err
		}
	}
	return nil
}

// discardTornTail moves the end of the log before a partially written last group, or before
// the unused zeros of a pre-written segment. Those bytes stay in their file,
// outside the segment's span, because every run starts a new segment.
func (r *recovery) discardTornTail() error {
	checkpointEnd := max(r.catalog.getEnd(), r.summary.position)
	lastIndex := len(r.log.segments) - 2
	if lastIndex < 0 || r.log.segments[lastIndex].End <= checkpointEnd {
		return nil
	}
	last := r.log.segments[lastIndex]
	if err := syncAndEvictFile(r.device.FS, last.path); err != nil {
		return err
	}
	storedPath, err := r.encryption.FindStoredPath(last.path)
	if err != nil {
		return err
	}
	defer r.device.Handles.Evict(storedPath)
	readStored := func(data []byte, offset int64) error {
		return r.readFileAroundBadBlocks(context.Background(), storedPath, data, offset, Maintenance)
	}
	end, err := r.newLogReader(context.Background(), Maintenance).FindValidEnd(last.Span, max(last.Start, checkpointEnd), readStored)
	if err != nil {
		return err
	}
	r.log.segments = r.log.segments[:lastIndex+1]
	r.log.getActiveSegment().End = end
	r.log.durableEnd = end
	r.log.size -= int64(last.End - end)
	if end == last.Start {
		r.log.getActiveSegment().fileSize = 0
		return r.device.RemoveFile(last.path)
	}
	r.sealSegmentLocked()
	return nil
}

// syncAndEvictFile ensures that reading path returns only durable bytes. After a process crash
// the page cache holds dirty pages, and after a failed fsync clean pages that were never written.
func syncAndEvictFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err = file.SyncData(); err == nil {
		err = pagecache.Evict(file, 0, 0)
	}
	return errors.Join(err, file.Close())
}
