package wal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// listSegmentFiles maps the start position of each segment file to its size.
func (l *Log) listSegmentFiles() (map[uint64]uint64, error) {
	names, err := l.device.FS.List(l.volume.ResolvePath(volume.LogDirectory))
	if err != nil {
		return nil, err
	}
	sizes := map[uint64]uint64{}
	for _, name := range names {
		var start uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &start); err != nil || name != fmt.Sprintf(segmentNameFormat, start) {
			continue
		}
		info, err := l.device.FS.Stat(l.newSegment(log.Span{Start: start}).Path)
		if err != nil {
			return nil, err
		}
		sizes[start] = uint64(info.Size())
	}
	return sizes, nil
}

// LoadSegments compares the segment files with the catalog. The catalog's last segment may have
// grown, and later segments must follow it without a gap. It calls reportMissingLog for absent bytes.
func (l *Log) LoadSegments(catalogSpans []log.Span, reportMissingLog func(cause error) error) error {
	sizes, err := l.listSegmentFiles()
	if err != nil {
		return err
	}
	expected := slices.Clone(catalogSpans)
	for _, start := range slices.Sorted(maps.Keys(sizes)) {
		if last := &expected[len(expected)-1]; start > last.Start {
			last.End = start
			expected = append(expected, log.Span{Start: start, End: start})
		}
	}
	last := &expected[len(expected)-1]
	last.End = max(last.End, last.Start+sizes[last.Start])

	for _, bounds := range expected {
		actual := l.newSegment(log.Span{Start: bounds.Start, End: min(bounds.End, bounds.Start+sizes[bounds.Start])})
		if actual.Span != bounds {
			cause := fmt.Errorf("segment path=%q has size=%d, expected %d", actual.Path, actual.Size(), bounds.Size())
			if err := reportMissingLog(cause); err != nil {
				return err
			}
		}
		if actual.Size() > 0 {
			actual.fileSize = int64(sizes[bounds.Start])
			l.state.segments = append(l.state.segments, actual)
			l.state.size += actual.Size()
			delete(sizes, bounds.Start)
		}
	}
	l.state.segments = append(l.state.segments, l.newSegment(log.Span{Start: last.End, End: last.End}))
	l.state.durableEnd = last.End

	// The remaining files are empty, or were compacted just before a crash.
	for start := range sizes {
		if err := l.device.RemoveFile(l.newSegment(log.Span{Start: start}).Path); err != nil {
			return err
		}
	}
	return nil
}

// DiscardTornTail moves the end of the log before a partially written last group, or before
// the unused zeros of a pre-written segment. Those bytes stay in their file,
// outside the segment's span, because every run starts a new segment. The log is known to be
// durable up to checkpointEnd. It returns the rest of the last group, whose write may have been interrupted.
func (l *Log) DiscardTornTail(checkpointEnd uint64) (lastGroup log.Span, err error) {
	lastIndex := len(l.state.segments) - 2
	if lastIndex < 0 || l.state.segments[lastIndex].End <= checkpointEnd {
		return log.Span{}, nil
	}
	last := l.state.segments[lastIndex]
	if err := syncAndEvictFile(l.device.FS, last.Path); err != nil {
		return log.Span{}, err
	}
	storedPath, err := l.volume.FindStoredPath(last.Path)
	if err != nil {
		return log.Span{}, err
	}
	defer l.device.Handles.Evict(storedPath)
	readStored := func(data []byte, offset int64) error {
		return l.readFileAroundBadBlocks(context.Background(), storedPath, data, offset, scheduler.Maintenance)
	}
	lastGroup, err = l.NewReader(context.Background(), scheduler.Maintenance).FindLastGroup(last.Span, max(last.Start, checkpointEnd), readStored)
	if err != nil {
		return log.Span{}, err
	}
	end := lastGroup.End
	l.state.segments = l.state.segments[:lastIndex+1]
	l.state.getActiveSegment().End = end
	l.state.durableEnd = end
	l.state.size -= int64(last.End - end)
	if end == last.Start {
		l.state.getActiveSegment().fileSize = 0
		return lastGroup, l.device.RemoveFile(last.Path)
	}
	l.sealSegmentLocked()
	return lastGroup, nil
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

// OpenRecentSegments preloads the newest segments of earlier runs. It requires that no other
// goroutine uses the Log.
func (l *Log) OpenRecentSegments() {
	const maxCount = 64 // each may cost a seek
	sealed := l.state.segments[:len(l.state.segments)-1]
	for _, recent := range sealed[max(0, len(sealed)-maxCount):] {
		l.device.Handles.Preload(recent.Path)
	}
}
