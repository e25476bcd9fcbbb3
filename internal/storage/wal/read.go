package wal

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

// unreadableFillByte replaces the content of an unreadable block. Zeros would denote a torn write.
const unreadableFillByte = 0xff

// Read fills b from one segment, whether its bytes are durable or not. It returns errcode.ShardNotFound if
// compaction has deleted the segment, and errcode.ShardCorrupt if a block is unreadable.
func (l *Log) Read(ctx context.Context, b []byte, position uint64, priority scheduler.Class) error {
	return l.readWith(b, position, func(path string, b []byte, offset int64) error {
		return l.device.ReadFileAt(ctx, path, b, offset, priority)
	})
}

// NewReader returns a reader that reports unreadable blocks as damaged entries.
func (l *Log) NewReader(ctx context.Context, priority scheduler.Class) log.Reader {
	return log.Reader{
		Salt: l.volume.Salt(),
		Read: func(b []byte, position uint64) error { return l.ReadAroundBadBlocks(ctx, b, position, priority) },
	}
}

// readWith fills b from the pending groups, and calls readFile for its durable part.
func (l *Log) readWith(b []byte, position uint64, readFile func(path string, b []byte, offset int64) error) error {
	end := position + uint64(len(b))
	l.mutex.Lock()
	droppedTailCount := l.droppedTailCount.Load()
	source := l.state.findSegment(position)
	durableEnd := min(end, l.state.durableEnd)
	for index := range l.state.groups {
		pending := &l.state.groups[index]
		if start := max(position, pending.start); start < min(end, pending.start+uint64(len(pending.data))) {
			copy(b[start-position:], pending.data[start-pending.start:])
		}
	}
	l.mutex.Unlock()
	if position < source.Start || end > source.End {
		return errcode.ShardNotFound
	}
	if durableEnd <= position {
		return l.device.GetError()
	}
	err := readFile(source.Path, b[:durableEnd-position], int64(position-source.Start))
	if l.droppedTailCount.Load() != droppedTailCount && !l.FindSegment(position).Contains(end-1) {
		return errcode.ShardNotFound
	}
	if errors.Is(err, errcode.ShardNotFound) && l.FindSegment(position).Contains(position) {
		return l.device.Stop(fmt.Errorf("segment path=%q is missing: %w", source.Path, device.ErrDamaged))
	}
	return err
}

// ReadAroundBadBlocks is Read, except that it fills unreadable blocks with unreadableFillByte.
func (l *Log) ReadAroundBadBlocks(ctx context.Context, b []byte, position uint64, priority scheduler.Class) error {
	return l.readWith(b, position, func(path string, b []byte, offset int64) error {
		return l.readFileAroundBadBlocks(ctx, path, b, offset, priority)
	})
}

func (l *Log) readFileAroundBadBlocks(ctx context.Context, path string, b []byte, offset int64, priority scheduler.Class) error {
	if err := l.device.ReadFileAt(ctx, path, b, offset, priority); !errors.Is(err, errcode.ShardCorrupt) {
		return err
	}
	// One queued call keeps the reads sequential.
	return l.device.RunQueuedForFile(ctx, path, priority, func() error { return l.readEachBlock(path, b, offset) })
}

func (l *Log) readEachBlock(path string, b []byte, offset int64) error {
	for len(b) > 0 {
		size := min(len(b), int(pagecache.BlockSize-offset%pagecache.BlockSize))
		if err := l.readOrFillBlock(path, b[:size], offset); err != nil {
			return err
		}
		b = b[size:]
		offset += int64(size)
	}
	return nil
}

func (l *Log) readOrFillBlock(path string, block []byte, offset int64) error {
	key := device.HandleKey{Path: path, IsDirect: true}
	if err := l.device.ReadRange(key, block, offset); !errors.Is(err, errcode.ShardCorrupt) {
		return err
	}
	// An outage of a controller fails all reads of many disks for a while, and loses nothing. The
	// block is skipped only if it fails both before and after successful reads of other blocks.
	if err := l.device.RunCritical("read after a read error", l.device.Probe); err != nil {
		return err
	}
	if err := l.probeLog(path, offset); err != nil {
		return fmt.Errorf("no block of the log is readable: %v", err) // not errcode.ShardCorrupt: nothing is known to be lost
	}
	err := l.device.ReadRange(key, block, offset)
	if !errors.Is(err, errcode.ShardCorrupt) {
		return err
	}
	l.volume.Logger.Warn("skipping an unreadable block of the log", "path", path, "offset", offset, "error", err)
	for index := range block {
		block[index] = unreadableFillByte
	}
	return nil
}
