package extent

import (
	"context"
	"fmt"
	"io"

	"skerry/internal/base/buffer"
)

const (
	// maxSmallSize is the largest read or write that travels as small client I/O.
	maxSmallSize = 256 << 10

	// Read-ahead starts at initialReadAhead, because clients often abandon an
	// open-ended range, and grows by every byte delivered. A range of at most
	// maxEagerSize, the part size of most clients, is requested all at once.
	initialReadAhead = 128 << 10
	maxReadAhead     = 18 << 20
	maxEagerSize     = 8 << 20
)

// Read writes length bytes at offset of the concatenated extents to output. It
// takes no lock unless it runs long enough to need protection from garbage collection.
func (s *Service) Read(ctx context.Context, set int, extents []Extent, offset, length int64, output io.Writer) error {
	if size := SumSizes(extents); offset < 0 || length < 0 || length > size-offset {
		return fmt.Errorf("read offset=%d, length=%d: outside object size=%d", offset, length, size)
	}
	if length == 0 {
		return nil
	}
	r := rangeReader{
		service: s, set: set, output: output, policy: s.bulkReads, readAhead: initialReadAhead,
		cursor: spanCursor{extents: extents, offset: offset, remaining: length},
	}
	if length <= maxSmallSize {
		r.policy = s.smallReads
	}
	if length <= maxEagerSize {
		r.readAhead = maxEagerSize
		// A range within one stripe needs no read-ahead and no pin.
		rest := r.cursor
		if first := rest.takeSpan(r.readAhead); rest.remaining == 0 && r.reserveMemory(first) {
			defer s.readMemory.Release(first.reservedBytes)
			r.fetchSpan(ctx, first)
			return r.deliverSpan(first)
		}
	}
	return r.stream(ctx)
}

// span is a run of consecutive object bytes within one stripe. Its ranges share
// their sources when they have to be decoded.
type span struct {
	extent        Extent
	ranges        []shardRange
	size          int
	reservedBytes int64

	fetched chan struct{} // closed once data and err are set
	data    [][]byte
	err     error
}

// spanCursor divides a range of an object into spans.
type spanCursor struct {
	extents           []Extent
	offset, remaining int64 // offset is relative to extents[0]
}

// takeSpan returns the next span. It ends at the first unit boundary at or after
// targetSize bytes, or with its stripe.
func (c *spanCursor) takeSpan(targetSize int) *span {
	for c.offset >= c.extents[0].Size {
		c.offset -= c.extents[0].Size
		c.extents = c.extents[1:]
	}
	next := &span{extent: c.extents[0]}
	for next.size < targetSize && c.remaining > 0 && c.offset < next.extent.Size {
		r := next.extent.locateBytes(int(c.offset))
		if r.index == 0 && next.size > 0 {
			break
		}
		r.length = int(min(int64(r.length), c.remaining))
		next.ranges = append(next.ranges, r)
		next.size += r.length
		c.offset += int64(r.length)
		c.remaining -= int64(r.length)
	}
	return next
}

// listDataIDs returns the data IDs of the remaining bytes, without consecutive duplicates.
func (c *spanCursor) listDataIDs() []DataID {
	var dataIDs []DataID
	var start int64
	for _, e := range c.extents {
		overlaps := start < c.offset+c.remaining && start+e.Size > c.offset
		if dataID := GetDataID(e.ID); overlaps && (len(dataIDs) == 0 || dataID != dataIDs[len(dataIDs)-1]) {
			dataIDs = append(dataIDs, dataID)
		}
		start += e.Size
	}
	return dataIDs
}

// rangeReader is the state of one Read.
type rangeReader struct {
	service     *Service
	set         int
	policy      *readPolicy
	output      io.Writer
	cursor      spanCursor
	readAhead   int
	queue       []*span // requested and not yet delivered, in order
	queuedBytes int
}

// reserveMemory charges next to the read budget. One unit per Read is exempt, so
// that every Read advances when stalled clients hold the whole budget.
func (r *rangeReader) reserveMemory(next *span) bool {
	if len(r.queue) == 0 && next.size <= unitSize {
		return true
	}
	if !r.service.readMemory.TryAcquire(int64(next.size)) {
		return false
	}
	next.reservedBytes = int64(next.size)
	return true
}

func (r *rangeReader) fetchSpan(ctx context.Context, next *span) {
	next.data, next.err = r.service.gatherRanges(ctx, r.set, next.extent, r.policy, next.ranges)
}

func (r *rangeReader) deliverSpan(next *span) error {
	for _, data := range next.data {
		if _, err := r.output.Write(data); err != nil {
			return fmt.Errorf("write to output: %w", err)
		}
		r.service.counters.readBytes.Add(uint64(len(data)))
		buffer.Put(data)
	}
	return next.err
}

func (r *rangeReader) stream(ctx context.Context) error {
	defer r.service.protectAll(r.set, r.cursor.listDataIDs())()
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for len(r.queue) > 0 {
			r.dequeueSpan()
		}
	}()
	for r.cursor.remaining > 0 || len(r.queue) > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.requestSpans(ctx)
		head := r.queue[0]
		<-head.fetched
		if err := r.deliverSpan(head); err != nil {
			return err
		}
		r.readAhead = min(r.readAhead+head.size, maxReadAhead)
		r.dequeueSpan()
	}
	return nil
}

// requestSpans fills the read-ahead window, and leaves at least one span queued.
func (r *rangeReader) requestSpans(ctx context.Context) {
	for r.cursor.remaining > 0 && r.queuedBytes < r.readAhead {
		rest := r.cursor
		next := rest.takeSpan(r.readAhead)
		switch {
		case r.reserveMemory(next):
			r.cursor = rest
		case len(r.queue) == 0:
			next = r.cursor.takeSpan(1)
		default:
			return
		}
		next.fetched = make(chan struct{})
		r.queue = append(r.queue, next)
		r.queuedBytes += next.size
		r.service.workers.Go(func() {
			defer close(next.fetched)
			r.fetchSpan(ctx, next)
		})
	}
}

func (r *rangeReader) dequeueSpan() {
	head := r.queue[0]
	r.queue[0], r.queue = nil, r.queue[1:]
	r.queuedBytes -= head.size
	r.service.readMemory.Release(head.reservedBytes)
}
