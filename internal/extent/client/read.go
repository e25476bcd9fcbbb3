package client

import (
	"context"
	"fmt"
	"io"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
)

const (
	// maxSmallSize is the largest read or write that travels as small client I/O.
	maxSmallSize = 256 << 10

	// Read-ahead starts at minReadAhead, because clients often abandon an open-ended range, and
	// grows by every byte delivered. A range of at most maxEagerSize, the part size of most clients,
	// is requested all at once.
	minReadAhead = 128 << 10
	maxReadAhead = 18 << 20
	maxEagerSize = 8 << 20

	// maxBufferingTime limits read-ahead to what the client consumes in this time. A client that
	// takes longer to accept one write loses all its buffers.
	maxBufferingTime = 3 * time.Second
	// A blocked write keeps its whole buffer in memory. Beyond maxUncopiedWrites concurrent ones, a
	// download therefore writes copies of copiedWriteSize bytes.
	maxUncopiedWrites = 64
	copiedWriteSize   = 64 << 10

	// reconnectTimeout is how long a read waits for connections before its first byte, when its client
	// can still get an error and retry. A download that has begun waits for quorumTimeout.
	reconnectTimeout = time.Second
	// sustainedReadAhead is reached once the client has accepted more than its socket buffers hold.
	// The download then reads whole groups of parts from hard disks.
	sustainedReadAhead = 4 << 20
)

// Read writes length bytes at offset of the concatenated extents to output. set is as in Extent.ResolveSet.
// Before its first write, it has either fetched the whole range or pinned it against garbage collection.
func (c *Client) Read(ctx context.Context, set int, extents []extent.Extent, offset, length int64, output io.Writer) error {
	if size := extent.SumSizes(extents); offset < 0 || length < 0 || length > size-offset {
		return fmt.Errorf("read offset=%d, length=%d: outside object size=%d", offset, length, size)
	}
	for _, e := range extents {
		if e.ResolveSet(set) >= len(c.sets.ListAll()) || !e.FitsGeometry(c.geometry.DiskCount) {
			return fmt.Errorf("%v: coding=%+v does not match the cluster: %w", e, e.Coding, wire.ErrMalformed)
		}
	}
	cursor := rangeCursor{extents: extents, offset: offset, remaining: length}
	r := &rangeReader{client: c, set: set, output: output, class: transport.Bulk, unrequested: cursor, undelivered: cursor}
	switch {
	case fair.GetOwner(ctx) == fair.Move:
		// A move abandons no range. Its reads wait behind those of clients, so their hedge delay would make most of them late.
		r.class = transport.Heal
		r.readAhead = maxEagerSize
	case length <= maxSmallSize:
		r.class = transport.Small
		return r.readSmallRange(ctx)
	case length <= maxEagerSize:
		r.readAhead = maxEagerSize
	case offset+length < extent.SumSizes(extents):
		// A client that chose the end of its range reads all of it.
		r.readAhead = maxReadAhead
	default:
		r.readAhead = minReadAhead
	}
	return r.stream(ctx)
}

// rangeReader is the state of one Read.
type rangeReader struct {
	client                   *Client
	set                      int
	class                    transport.Class
	output                   io.Writer
	unrequested, undelivered rangeCursor
	readAhead                int
	// isClientSlow is set while the client's rate limits readAhead.
	isClientSlow bool
	hasDelivered bool
	pins         *scheduledPins
	// hasSeveralPrefetches is set if the pins preceded the first prefetch, because that did not cover the range.
	hasSeveralPrefetches bool

	queue       []*prefetch // requested and not yet delivered, in order
	queuedBytes int
	// pieces holds the undelivered data of the first prefetch.
	pieces [][]byte
}

func (r *rangeReader) newPrefetch() *prefetch {
	retryTimeout := reconnectTimeout
	if r.hasDelivered {
		retryTimeout = message.QuorumTimeout
	}
	set := r.unrequested.seekExtent().ResolveSet(r.set)
	return &prefetch{Gatherer: r.client.fetcher.NewGatherer(set, r.class, retryTimeout), set: set}
}

// listPieces returns the data of a fetched prefetch in order.
func (p *prefetch) listPieces() ([][]byte, error) {
	if p.err != nil {
		return nil, p.err
	}
	var pieces [][]byte
	for _, fetched := range p.Spans {
		if fetched.Err != nil {
			return nil, fetched.Err
		}
		pieces = append(pieces, fetched.Data...)
	}
	return pieces, nil
}

// readSmallRange needs no read-ahead and no memory budget. It needs no pin, because it fetches all before it writes.
func (r *rangeReader) readSmallRange(ctx context.Context) error {
	for r.unrequested.remaining > 0 {
		p := r.newPrefetch()
		defer p.ReleaseBuffers()
		r.unrequested.takeGroup(p, r.set, maxPrefetchSize)
		p.err = p.Run(ctx)
		pieces, err := p.listPieces()
		if err != nil {
			return err
		}
		r.pieces = append(r.pieces, pieces...)
	}
	for _, piece := range r.pieces {
		if err := r.writeOutput(piece); err != nil {
			return err
		}
	}
	return nil
}

func (r *rangeReader) writeOutput(data []byte) error {
	if _, err := r.output.Write(data); err != nil {
		return fmt.Errorf("write to output: %w", err)
	}
	r.hasDelivered = true
	r.undelivered.advance(len(data))
	r.client.readBytes.Add(uint64(len(data)))
	return nil
}

func (r *rangeReader) stream(ctx context.Context) error {
	r.pins = r.client.schedulePins(r.undelivered.listPins(r.set))
	defer r.pins.release()
	for r.undelivered.remaining > 0 {
		if err := r.streamUntilIdle(ctx); err != nil {
			return err
		}
		r.unrequested = r.undelivered
		r.readAhead = minReadAhead
		r.isClientSlow = true
	}
	return nil
}

// streamUntilIdle returns without an error at the end of the range, and also after a write during
// which the buffers were discarded.
func (r *rangeReader) streamUntilIdle(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	discardBuffers := func() {
		cancel()
		r.pieces = nil
		for len(r.queue) > 0 {
			r.dequeuePrefetch()
		}
	}
	defer discardBuffers()
	for r.undelivered.remaining > 0 {
		if err := r.waitForFirstPrefetch(ctx); err != nil {
			return err
		}
		startedAt := time.Now()
		for len(r.pieces) > 0 {
			if wasIdle, err := r.deliverPiece(discardBuffers); wasIdle || err != nil {
				return err
			}
		}
		delivered := r.dequeuePrefetch()
		delivered.ReleaseBuffers()
		r.adaptReadAhead(delivered, time.Since(startedAt))
	}
	return nil
}

func (r *rangeReader) waitForFirstPrefetch(ctx context.Context) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := r.requestPrefetches(ctx); err != nil {
		return err
	}
	<-r.queue[0].fetched
	r.pieces, err = r.queue[0].listPieces()
	return err
}

// deliverPiece makes one write. If that blocks for maxBufferingTime, onIdle runs meanwhile on another
// goroutine, which then owns the queue and the pieces.
func (r *rangeReader) deliverPiece(onIdle func()) (wasIdle bool, err error) {
	data := r.pieces[0]
	if r.client.uncopiedWrites.TryAcquire(1) {
		defer r.client.uncopiedWrites.Release(1)
	} else {
		data = buffer.Get(min(len(data), copiedWriteSize))
		defer buffer.Put(data)
		copy(data, r.pieces[0])
	}
	r.pieces[0] = r.pieces[0][len(data):]
	if len(r.pieces[0]) == 0 {
		r.pieces = r.pieces[1:]
	}
	finished := make(chan struct{})
	hasDiscarded := false
	timer := time.AfterFunc(maxBufferingTime, func() {
		defer close(finished)
		// Without a pin, the buffers may be the only copy of the data.
		if r.hasSeveralPrefetches || r.pins.areTimely() {
			onIdle()
			hasDiscarded = true
		}
	})
	err = r.writeOutput(data)
	if timer.Stop() {
		return false, err
	}
	<-finished
	return hasDiscarded, err
}

func (r *rangeReader) adaptReadAhead(delivered *prefetch, duration time.Duration) {
	limit := maxReadAhead
	if r.client.fetcher.HasRotatingDisks(delivered.set) {
		limit = r.choosePrefetchSize() * 5 / 4 // The disks read one prefetch while the previous one is delivered.
	}
	grown := min(r.readAhead+delivered.size, limit)
	consumable := int(time.Duration(delivered.size) * maxBufferingTime / max(duration, time.Millisecond))
	r.isClientSlow = consumable < grown
	r.readAhead = max(minReadAhead, min(grown, consumable))
}

// choosePrefetchSize returns the target size of a prefetch from hard disks. Two of them fit in an equal share of the memory.
func (r *rangeReader) choosePrefetchSize() int {
	size, shareBytes := maxPrefetchSize, r.client.readCapacity/max(1, r.client.prefetchingCount.Load())
	if r.isClientSlow {
		size /= 2
	}
	for size > maxEagerSize && 2*int64(size) > shareBytes {
		size /= 2
	}
	return size
}

// requestPrefetches fills the read-ahead, and leaves at least one prefetch queued.
func (r *rangeReader) requestPrefetches(ctx context.Context) error {
	for r.unrequested.remaining > 0 && r.queuedBytes < r.readAhead {
		next := r.reservePrefetch()
		if next == nil {
			return nil
		}
		if !r.hasDelivered && !r.hasSeveralPrefetches && r.unrequested.remaining > 0 {
			if err := r.pins.takeNow(ctx); err != nil {
				r.client.readMemory.Release(next.reservedBytes)
				return err
			}
			r.hasSeveralPrefetches = true
		}
		next.fetched = make(chan struct{})
		if r.queue = append(r.queue, next); len(r.queue) == 1 {
			r.client.prefetchingCount.Add(1)
		}
		r.queuedBytes += next.size
		fetch := func() {
			defer close(next.fetched)
			next.err = next.Run(ctx)
		}
		if len(r.queue) == 1 && r.unrequested.remaining == 0 {
			fetch()
		} else {
			r.client.workers.Go(fetch)
		}
	}
	return nil
}

// reservePrefetch returns the next prefetch, or nil if that should wait for the delivery of a queued one.
func (r *rangeReader) reservePrefetch() *prefetch {
	next := r.newPrefetch()
	rest := r.unrequested
	isRotating := r.client.fetcher.HasRotatingDisks(next.set)
	switch {
	case isRotating && r.readAhead >= sustainedReadAhead:
		rest.takeGroup(next, r.set, r.choosePrefetchSize())
	case isRotating && len(r.queue) > 0:
		return nil // a larger prefetch will need fewer seeks
	case r.isClientSlow && r.readAhead < extent.DefaultUnitSize:
		rest.takeSpan(next, r.readAhead, r.readAhead)
	default:
		rest.takeSpan(next, r.readAhead, message.MaxReadSize)
	}
	if r.client.readMemory.TryAcquire(int64(next.size)) {
		next.reservedBytes = int64(next.size)
		r.unrequested = rest
		return next
	}
	if len(r.queue) > 0 {
		return nil
	}
	// One unit for each Read is exempt from the budget, so that every Read advances.
	exempt := r.newPrefetch()
	r.unrequested.takeSpan(exempt, 1, next.size)
	return exempt
}

func (r *rangeReader) dequeuePrefetch() *prefetch {
	first := r.queue[0]
	r.queue[0] = nil
	if r.queue = r.queue[1:]; len(r.queue) == 0 {
		r.client.prefetchingCount.Add(-1)
	}
	r.queuedBytes -= first.size
	r.client.readMemory.Release(first.reservedBytes)
	return first
}
