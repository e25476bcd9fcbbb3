package shardstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const (
	// ReadExtents reads across gaps of up to maxExtentGap bytes, which a hard disk transfers in less
	// than a seek.
	maxExtentGap = 3 << 19
	// maxCoalescedExtentSize bounds the temporary buffer of a read.
	maxCoalescedExtentSize = 16 << 20
)

// ReadExtent reads from the shard of id like io.ReaderAt. It verifies no checksum.
func (s *Store) ReadExtent(ctx context.Context, id ExtentID, b []byte, offset int64, priority scheduler.Class) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("offset=%d is negative", offset)
	}
	var size int
	reclaimCount := s.reclaimCount.Load()
	_, err := s.accessExtent(id, func(stored *storedExtent) error {
		size = int(min(int64(len(b)), max(0, stored.Size-offset)))
		if size == 0 {
			return nil
		}
		if stored.isLogged() {
			return s.tables.FollowRelocation(log.ExtentTable, string(id[:]), stored.record, func(current revisioned.Location) error {
				return s.tables.ReadLog(ctx, b[:size], current.GetEnd()-uint64(stored.Size-offset), priority)
			})
		}
		path, start := s.locateExtentFile(stored)
		if err := s.device.ReadFileAt(ctx, path, b[:size], start+offset, priority); err != nil {
			return err
		}
		return s.checkNotReclaimed(stored, reclaimCount)
	})
	switch {
	case err != nil:
		return 0, err
	case size < len(b):
		return size, io.EOF
	default:
		return size, nil
	}
}

// checkNotReclaimed returns errcode.ShardNotFound if a read of stored may have returned the zeros of a hole.
// reclaimCount is the value from before the lookup of stored.
func (s *Store) checkNotReclaimed(stored *storedExtent, reclaimCount uint64) error {
	if stored.placement != placedInContainer || s.reclaimCount.Load() == reclaimCount {
		return nil
	}
	current, err := s.getExtent(stored.ID)
	if err == nil && current.containerRange != stored.containerRange {
		return errcode.ShardNotFound
	}
	return err
}

// ExtentRead is one range of a shard for ReadExtents.
type ExtentRead struct {
	ID     ExtentID
	Offset int64
	Buffer []byte
	// Err is the result. It is io.EOF if the shard ends before Buffer is full.
	Err error
}

// locatedRead is an ExtentRead with its position in a file or in the log.
type locatedRead struct {
	*ExtentRead
	stored storedExtent
	path   string
	start  int64
}

func (r *locatedRead) getEnd() int64 { return r.start + int64(len(r.Buffer)) }

// ReadExtents is ReadExtent for many ranges, in physical order, with one read for neighbouring ones.
func (s *Store) ReadExtents(ctx context.Context, reads []ExtentRead, priority scheduler.Class) {
	s.FetchExtents(ctx, reads, priority, func(fillBuffers func()) { fillBuffers() })
}

// FetchExtents is ReadExtents for a caller that keeps the disk busy while it copies. It sets each Err.
// The buffers are filled once the caller has run every function that was passed to scheduleCopy.
func (s *Store) FetchExtents(ctx context.Context, reads []ExtentRead, priority scheduler.Class, scheduleCopy func(fillBuffers func())) {
	readSingle := func(read *ExtentRead) {
		_, read.Err = s.ReadExtent(ctx, read.ID, read.Buffer, read.Offset, priority)
	}
	if len(reads) == 1 {
		readSingle(&reads[0])
		return
	}
	reclaimCount := s.reclaimCount.Load()
	located := make([]*locatedRead, 0, len(reads))
	for index := range reads {
		if read := s.locateRead(&reads[index]); read != nil {
			located = append(located, read)
		} else {
			readSingle(&reads[index])
		}
	}
	slices.SortFunc(located, func(a, b *locatedRead) int { return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.start, b.start)) })
	for len(located) > 0 {
		count, end := findNeighbouringReads(located)
		var shared *sharedRead
		if count > 1 {
			shared = s.readNeighbours(ctx, located[0], end, priority)
		}
		// After a failure, separate reads confine the error to the shards that cause it.
		for _, read := range located[:count] {
			if shared != nil && s.checkNotReclaimed(&read.stored, reclaimCount) == nil {
				shared.reads = append(shared.reads, read)
			} else {
				readSingle(read.ExtentRead)
			}
		}
		if shared != nil {
			scheduleCopy(shared.fillBuffers)
		}
		located = located[count:]
	}
}

// locateRead returns nil unless read is a nonempty range of a present shard.
func (s *Store) locateRead(read *ExtentRead) *locatedRead {
	stored, err := s.getExtent(read.ID)
	if err != nil || len(read.Buffer) == 0 || read.Offset < 0 || read.Offset > stored.Size-int64(len(read.Buffer)) {
		return nil
	}
	located := &locatedRead{ExtentRead: read, stored: stored}
	if stored.isLogged() {
		located.path = s.log.FindSegment(stored.record.Location.Position).Path
		located.start = int64(stored.record.Location.GetEnd()) - stored.Size
	} else {
		located.path, located.start = s.locateExtentFile(&stored)
	}
	located.start += read.Offset
	return located
}

// findNeighbouringReads returns how many of the sorted reads to serve with one read, and its end.
func findNeighbouringReads(reads []*locatedRead) (count int, end int64) {
	first := reads[0]
	end = first.getEnd()
	for count = 1; count < len(reads); count++ {
		next := reads[count]
		if next.path != first.path || next.start > end+maxExtentGap || next.getEnd() > first.start+maxCoalescedExtentSize {
			break
		}
		end = max(end, next.getEnd())
	}
	return count, end
}

// sharedRead holds the bytes, from start on, of neighbouring reads.
type sharedRead struct {
	start        int64
	data, pooled []byte
	reads        []*locatedRead
}

// readNeighbours reads from the start of first to end. It returns nil if that fails.
func (s *Store) readNeighbours(ctx context.Context, first *locatedRead, end int64, priority scheduler.Class) *sharedRead {
	// A shard in a container starts at a block, so a direct read needs no buffer of its own.
	data, pooled := pagecache.GetAlignedBuffer(int(end - first.start))
	var err error
	if first.stored.isLogged() {
		err = s.tables.ReadLog(ctx, data, uint64(first.start), priority)
	} else {
		err = s.device.ReadFileAt(ctx, first.path, data, first.start, priority)
	}
	if err != nil {
		buffer.Put(pooled)
		return nil
	}
	return &sharedRead{start: first.start, data: data, pooled: pooled}
}

// fillBuffers releases data.
func (r *sharedRead) fillBuffers() {
	for _, read := range r.reads {
		copy(read.Buffer, r.data[read.start-r.start:])
	}
	buffer.Put(r.pooled)
}
