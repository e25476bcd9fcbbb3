package disk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/pagecache"
)

// sectorSize is the smallest unit that a power loss leaves unwritten.
const sectorSize = 512

// listSegmentFiles maps the start position of each segment file to its size.
func (r *recovery) listSegmentFiles() (map[uint64]uint64, error) {
	names, err := r.device.fs.List(r.resolvePath(logDirectory))
	if err != nil {
		return nil, err
	}
	sizes := map[uint64]uint64{}
	for _, name := range names {
		var start uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &start); err != nil || name != fmt.Sprintf(segmentNameFormat, start) {
			continue
		}
		info, err := r.device.fs.Stat(r.newSegment(span{start: start}).path)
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
		if last := &expected[len(expected)-1]; start > last.start {
			last.end = start
			expected = append(expected, span{start, start})
		}
	}
	last := &expected[len(expected)-1]
	last.end = max(last.end, last.start+sizes[last.start])

	for _, bounds := range expected {
		actual := r.newSegment(span{bounds.start, min(bounds.end, bounds.start+sizes[bounds.start])})
		if actual.span != bounds {
			cause := fmt.Errorf("segment path=%q has size=%d, expected %d", actual.path, actual.size(), bounds.size())
			if err := r.reportMissingLog(cause); err != nil {
				return err
			}
		}
		if actual.size() > 0 {
			actual.fileSize = int64(sizes[bounds.start])
			r.log.segments = append(r.log.segments, actual)
			r.log.size += actual.size()
			delete(sizes, bounds.start)
		}
	}
	r.log.segments = append(r.log.segments, r.newSegment(span{last.end, last.end}))
	r.log.durableEnd = last.end

	// The remaining files are empty, or were compacted just before a crash.
	for start := range sizes {
		if err := r.removeFile(r.newSegment(span{start: start}).path); err != nil {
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
	if lastIndex < 0 || r.log.segments[lastIndex].end <= checkpointEnd {
		return nil
	}
	last := r.log.segments[lastIndex]
	if err := syncAndEvictFile(r.device.fs, last.path); err != nil {
		return err
	}
	end, err := r.findValidEnd(last, max(last.start, checkpointEnd))
	if err != nil {
		return err
	}
	r.log.segments = r.log.segments[:lastIndex+1]
	r.log.getActiveSegment().end = end
	r.log.durableEnd = end
	r.log.size -= int64(last.end - end)
	if end == last.start {
		r.log.getActiveSegment().fileSize = 0
		return r.removeFile(last.path)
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

// findValidEnd returns the position of the first torn entry in the last group, or last.end.
// Any other invalid entry is damage, which the replay reports.
func (r *recovery) findValidEnd(last segment, start uint64) (uint64, error) {
	var invalidEntries []entry
	err := r.scanEntries(context.Background(), span{start, last.end}, Maintenance, func(e *entry) bool {
		if e.startsGroup {
			invalidEntries = invalidEntries[:0]
		}
		if !e.kind.isValid() || !e.isShardValid() {
			invalidEntries = append(invalidEntries, newInvalidEntry(e.kind, e.location.position, e.location.getEnd()))
		}
		return true
	})
	if err != nil {
		return 0, err
	}
	for _, invalid := range invalidEntries {
		isTorn, err := r.isTorn(&invalid, last)
		if isTorn || err != nil {
			return invalid.location.position, err
		}
	}
	return last.end, nil
}

// isTorn reports whether an incomplete write explains why invalid, an entry of source, is invalid.
func (r *recovery) isTorn(invalid *entry, source segment) (bool, error) {
	if invalid.kind == kindTruncated {
		return true, nil
	}
	position := invalid.location.position
	fileOffset := position - source.start
	// An invalid prefix has no size. Only its own sectors count, not the zeros after the end of the log.
	prefixSectorsEnd := (fileOffset + prefixSize + sectorSize - 1) / sectorSize * sectorSize
	data := make([]byte, min(prefixSectorsEnd-fileOffset, uint64(invalid.location.size)))
	if err := r.readLogAroundBadBlocks(context.Background(), data, position, Maintenance); err != nil {
		return false, err
	}
	if _, _, hasValidPrefix := decodePrefix(data, position, r.label.salt); hasValidPrefix {
		data = make([]byte, invalid.location.size)
		if err := r.readLogAroundBadBlocks(context.Background(), data, position, Maintenance); err != nil {
			return false, err
		}
	}
	return hasUnwrittenSector(data, fileOffset), nil
}

// hasUnwrittenSector reports whether the part of data within some sector is all zeros.
func hasUnwrittenSector(data []byte, fileOffset uint64) bool {
	for size := int(sectorSize - fileOffset%sectorSize); len(data) > 0; size = sectorSize {
		size = min(size, len(data))
		if slices.Max(data[:size]) == 0 {
			return true
		}
		data = data[size:]
	}
	return false
}
