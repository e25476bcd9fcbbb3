package disk

import (
	"context"
	"errors"
	"time"

	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

// readFileAt fills b from a file. It returns ErrNotFound if the file is absent, ErrCorrupt if the
// range is unreadable, and the error of ctx if that ends while the read is queued.
func (s *Store) readFileAt(ctx context.Context, path string, b []byte, offset int64, priority Priority) error {
	d := s.device
	if err := d.getError(); err != nil {
		return err
	}
	// Scrub verifies the medium. Every other read of cached bytes need not wait for the device.
	isRotating := d.scheduler.IsRotating()
	if isRotating && priority != Scrub && s.isCached(path, offset, len(b)) {
		return s.readRange(handleKey{path: path}, b, offset)
	}
	// Where a miss costs a seek, large reads must not displace the index from the page cache.
	key := handleKey{path: path, isDirect: priority == Scrub || isRotating && priority != Client}
	// Two ranges that shared a block would move the head backwards, which costs a rotation.
	alignBoundary := func(index int) int {
		if index == 0 || index == len(b) {
			return index
		}
		return index - int((offset+int64(index))%pagecache.BlockSize)
	}
	err := d.scheduler.Read(ctx, priority, len(b), func(start, end int) error {
		start = alignBoundary(start)
		end = alignBoundary(end)
		return s.readRange(key, b[start:end], offset+int64(start))
	})
	return convertSchedulerError(err)
}

func convertSchedulerError(err error) error {
	if errors.Is(err, scheduler.ErrQueueFull) {
		return ErrBusy
	}
	return err
}

func (s *Store) isCached(path string, offset int64, size int) bool {
	opened, err := s.handles.acquire(handleKey{path: path})
	if err != nil {
		return false // the read reports the error
	}
	defer opened.release()
	return pagecache.Contains(opened.file, offset, size)
}

func (s *Store) readRange(key handleKey, b []byte, offset int64) error {
	d := s.device
	defer d.readLatency.observeSince(time.Now())
	d.reads.Add(1)
	d.readBytes.Add(uint64(len(b)))
	opened, err := s.handles.acquire(key)
	if err != nil {
		return d.classifyReadError(key.path, err)
	}
	defer opened.release()
	if key.isDirect {
		err = pagecache.ReadDirect(opened.file, b, offset)
	} else {
		_, err = opened.file.ReadAt(b, offset)
	}
	return d.classifyReadError(key.path, err)
}
