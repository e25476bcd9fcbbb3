package device

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

// maxCachedReadSize covers the layout of a multipart object, which every disk of the set requests in a sweep.
const maxCachedReadSize = 16 << 10

// ReadFileAt fills b from a file. It returns errcode.ShardNotFound if the file is absent, errcode.ShardCorrupt if the
// range is unreadable, and the error of ctx if that ends while the read is queued.
func (d *Device) ReadFileAt(ctx context.Context, path string, b []byte, offset int64, priority scheduler.Class) error {
	if err := d.GetError(); err != nil {
		return err
	}
	// A move reads as a client does, but no client waits for it.
	isClientClass := priority == scheduler.Client || priority == scheduler.Bulk
	if isClientClass && fair.GetOwner(ctx) == fair.Move {
		priority = scheduler.Heal
	}
	// Sweep verifies the medium. Every other read of cached bytes need not wait for the device.
	queue := d.selectScheduler(path)
	isRotating := queue.IsRotating()
	if isRotating && priority != scheduler.Sweep && d.IsCached(path, offset, len(b)) {
		return d.ReadRange(HandleKey{Path: path}, b, offset)
	}
	// Where a miss costs a seek, large reads must not displace the index from the page cache.
	isLarge := priority != scheduler.Client && len(b) > maxCachedReadSize
	key := HandleKey{Path: path, IsDirect: priority == scheduler.Sweep || isRotating && isLarge}
	// Two ranges that shared a block would move the head backwards, which costs a rotation.
	alignBoundary := func(index int) int {
		if index == 0 || index == len(b) {
			return index
		}
		return index - int((offset+int64(index))%pagecache.BlockSize)
	}
	err := queue.Read(ctx, priority, len(b), func(start, end int) error {
		start = alignBoundary(start)
		end = alignBoundary(end)
		return d.ReadRange(key, b[start:end], offset+int64(start))
	})
	return convertSchedulerError(err)
}

func convertSchedulerError(err error) error {
	switch {
	case errors.Is(err, scheduler.ErrQueueFull):
		return errcode.DiskBusy
	case errors.Is(err, fair.ErrOverloaded):
		return errcode.Overloaded
	default:
		return err
	}
}

func (d *Device) IsCached(path string, offset int64, size int) bool {
	opened, err := d.Handles.Acquire(HandleKey{Path: path})
	if err != nil {
		return false // the read reports the error
	}
	defer opened.Release()
	return pagecache.Contains(opened.File, offset, size)
}

func (d *Device) ReadRange(key HandleKey, b []byte, offset int64) error {
	defer d.ReadLatency.observeSince(time.Now())
	d.Reads.Add(1)
	d.ReadBytes.Add(uint64(len(b)))
	opened, err := d.Handles.Acquire(key)
	if err != nil {
		return d.ClassifyReadError(key.Path, err)
	}
	defer opened.Release()
	if key.IsDirect {
		err = pagecache.ReadDirect(opened.File, b, offset)
	} else {
		_, err = opened.File.ReadAt(b, offset)
	}
	return d.ClassifyReadError(key.Path, err)
}
