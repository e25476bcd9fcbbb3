package extent

import (
	"context"
	"fmt"
	"io"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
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
	// maxRotatingReadAhead lets hard disks read one window while the previous one is delivered.
	maxRotatingReadAhead = maxWindowSize * 5 / 4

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
	// The download is then pinned at once, and reads whole groups of parts from hard disks.
	sustainedReadAhead = 4 << 20
)

// Read writes length bytes at offset of the concatenated extents to output. set is as in Extent.ResolveSet.
// It takes no lock unless it runs long enough to need protection from garbage collection.
func (s *Service) Read(ctx context.Context, set int, extents []Extent, offset, length int64, output io.Writer) error {
	if size := SumSizes(extents); offset < 0 || length < 0 || length > size-offset {
		return fmt.Errorf("read offset=%d, length=%d: outside object size=%d", offset, length, size)
	}
	for _, e := range extents {
		if e.ResolveSet(set) >= len(s.sets.ListAll()) || !e.fitsGeometry(s.geometry.DiskCount) {
			return fmt.Errorf("%v: coding=%+v does not match the cluster: %w", e, e.Coding, wire.ErrMalformed)
		}
	}
	cursor := rangeCursor{extents: extents, offset: offset, remaining: length}
	r := &rangeReader{service: s, set: set, output: output, policy: s.bulkReads, unrequested: cursor, undelivered: cursor}
	switch {
	case length <= maxSmallSize:
		r.policy = s.smallReads
		return r.readSmallRange(ctx)
	case length <= maxEagerSize:
		r.readAhead = maxEagerSize
	default:
		r.readAhead = minReadAhead
	}
	return r.stream(ctx)
}

// rangeReader is the state of one Read.
type rangeReader struct {
	service                  *Service
	set                      int
	policy                   *readPolicy
	output                   io.Writer
	unrequested, undelivered rangeCursor
	readAhead                int
	// isClientSlow is set while the client's rate limits readAhead.
	isClientSlow bool
	hasDelivered bool

	queue       []*window // requested and not yet delivered, in order
	queuedBytes int
	// pieces holds the undelivered data of the first window.
	pieces [][]byte
}

func (r *rangeReader) newWindow() *window {
	retryTimeout := reconnectTimeout
	if r.hasDelivered {
		retryTimeout = quorumTimeout
	}
	set := r.service.sets.Get(r.unrequested.seekExtent().ResolveSet(r.set))
	return &window{gatherer: gatherer{service: r.service, set: set, policy: r.policy, retryTimeout: retryTimeout}}
}

// listPieces returns the data of a fetched window in order.
func (w *window) listPieces() ([][]byte, error) {
	if w.err != nil {
		return nil, w.err
	}
	var pieces [][]byte
	for _, fetched := range w.spans {
		if fetched.err != nil {
			return nil, fetched.err
		}
		pieces = append(pieces, fetched.data...)
	}
	return pieces, nil
}

// readSmallRange needs no read-ahead, no memory budget and no pin.
func (r *rangeReader) readSmallRange(ctx context.Context) error {
	for r.unrequested.remaining > 0 {
		w := r.newWindow()
		r.unrequested.takeGroup(w, r.set)
		w.err = w.run(ctx)
		pieces, err := w.listPieces()
		for index := 0; index < len(pieces) && err == nil; index++ {
			err = r.writeOutput(pieces[index])
		}
		w.releaseBuffers()
		if err != nil {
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
	r.service.counters.readBytes.Add(uint64(len(data)))
	return nil
}

func (r *rangeReader) stream(ctx context.Context) error {
	pins := r.service.schedulePins(r.undelivered.listPins(r.set))
	defer pins.release()
	for r.undelivered.remaining > 0 {
		if err := r.streamUntilIdle(ctx, pins); err != nil {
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
func (r *rangeReader) streamUntilIdle(ctx context.Context, pins *scheduledPins) error {
	ctx, cancel := context.WithCancel(ctx)
	discardBuffers := func() {
		cancel()
		r.pieces = nil
		for len(r.queue) > 0 {
			r.dequeueWindow()
		}
	}
	defer discardBuffers()
	for r.undelivered.remaining > 0 {
		if err := r.waitForFirstWindow(ctx); err != nil {
			return err
		}
		startedAt := time.Now()
		for len(r.pieces) > 0 {
			if wasIdle, err := r.deliverPiece(discardBuffers); wasIdle || err != nil {
				return err
			}
		}
		delivered := r.dequeueWindow()
		delivered.releaseBuffers()
		r.adaptReadAhead(delivered, time.Since(startedAt))
		if r.readAhead >= sustainedReadAhead && r.unrequested.remaining > 0 {
			pins.takeNow()
		}
	}
	return nil
}

func (r *rangeReader) waitForFirstWindow(ctx context.Context) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	r.requestWindows(ctx)
	<-r.queue[0].fetched
	r.pieces, err = r.queue[0].listPieces()
	return err
}

// deliverPiece makes one write. If that blocks for maxBufferingTime, onIdle runs meanwhile on another
// goroutine, which then owns the queue and the pieces.
func (r *rangeReader) deliverPiece(onIdle func()) (wasIdle bool, err error) {
	data := r.pieces[0]
	if r.service.uncopiedWrites.TryAcquire(1) {
		defer r.service.uncopiedWrites.Release(1)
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
	timer := time.AfterFunc(maxBufferingTime, func() {
		defer close(finished)
		onIdle()
	})
	err = r.writeOutput(data)
	if timer.Stop() {
		return false, err
	}
	<-finished
	return true, err
}

func (r *rangeReader) adaptReadAhead(delivered *window, duration time.Duration) {
	limit := maxReadAhead
	if r.service.hasRotatingDisks(delivered.set.Index) {
		limit = maxRotatingReadAhead
	}
	grown := min(r.readAhead+delivered.size, limit)
	consumable := int(time.Duration(delivered.size) * maxBufferingTime / max(duration, time.Millisecond))
	r.isClientSlow = consumable < grown
	r.readAhead = max(minReadAhead, min(grown, consumable))
}

// requestWindows fills the read-ahead, and leaves at least one window queued.
func (r *rangeReader) requestWindows(ctx context.Context) {
	for r.unrequested.remaining > 0 && r.queuedBytes < r.readAhead {
		next := r.reserveWindow()
		if next == nil {
			return
		}
		next.fetched = make(chan struct{})
		r.queue = append(r.queue, next)
		r.queuedBytes += next.size
		fetch := func() {
			defer close(next.fetched)
			next.err = next.run(ctx)
		}
		if len(r.queue) == 1 && r.unrequested.remaining == 0 {
			fetch()
		} else {
			r.service.workers.Go(fetch)
		}
	}
}

// reserveWindow returns the next window, or nil if that should wait for the delivery of a queued one.
func (r *rangeReader) reserveWindow() *window {
	next := r.newWindow()
	rest := r.unrequested
	isRotating := r.service.hasRotatingDisks(next.set.Index)
	switch {
	case isRotating && r.readAhead >= sustainedReadAhead:
		rest.takeGroup(next, r.set)
	case isRotating && len(r.queue) > 0:
		return nil // a larger window will need fewer seeks
	case r.isClientSlow && r.readAhead < defaultUnitSize:
		rest.takeSpan(next, r.readAhead, r.readAhead)
	default:
		rest.takeSpan(next, r.readAhead, maxReadSize)
	}
	if r.service.readMemory.TryAcquire(int64(next.size)) {
		next.reservedBytes = int64(next.size)
		r.unrequested = rest
		return next
	}
	if len(r.queue) > 0 {
		return nil
	}
	// One unit for each Read is exempt from the budget, so that every Read advances.
	exempt := r.newWindow()
	r.unrequested.takeSpan(exempt, 1, next.size)
	return exempt
}

func (r *rangeReader) dequeueWindow() *window {
	first := r.queue[0]
	r.queue[0] = nil
	r.queue = r.queue[1:]
	r.queuedBytes -= first.size
	r.service.readMemory.Release(first.reservedBytes)
	return first
}
