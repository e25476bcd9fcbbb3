package extent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/storage/disk"
)

const (
	// maxStripesInFlight lets reading, encoding and sending overlap.
	maxStripesInFlight = 3
	// lingerTimeout is how long shards beyond the required count may take after
	// an extent is durable. Healing supplies those that take longer.
	lingerTimeout = 2 * time.Second
)

// stripeWriter encodes one extent and streams it to the disks of its set.
type stripeWriter struct {
	service *Service
	destination
	extent        Extent
	maxDataShards int
	active        quorum.Mask // disks that have neither failed nor stalled
	streams       [erasure.MaxShards]shardStream
	inFlight      []*stripeWrite // oldest first
	diskErrors    []error
}

// shardStream is the sequence of writes to one disk.
type shardStream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	pending sync.WaitGroup // writes that the commit must follow
}

// stripeWrite is one stripe on its way to the disks.
type stripeWrite struct {
	round
	backing       []byte // charged to Service.writeMemory
	size          int
	shardOffset   int
	maxStoredSize int
	commit        bool
	targets       quorum.Mask
	results       chan writeResult
}

type writeResult struct {
	position   int
	finishedAt time.Time
	err        error
}

// writeExtent stores the next bytes of source as one extent. With ErrNotDurable
// it also returns an extent, which is readable but has too few shards.
func (s *Service) writeExtent(ctx context.Context, target destination, source *bodySource) (Extent, error) {
	w := s.newStripeWriter(target)
	if err := w.writeStripes(ctx, source); err != nil {
		w.cancelStreams()
		s.Discard(target.set, []Extent{w.extent})
		return Extent{}, err
	}
	if !w.isDurable(w.active) {
		s.logger.Debug("extent lost a required shard during its write", "set", w.set, "error", errors.Join(w.diskErrors...))
		return w.extent, ErrNotDurable
	}
	return w.extent, nil
}

func (s *Service) newStripeWriter(target destination) *stripeWriter {
	targets, reliable := s.selectTargets(target.set)
	w := &stripeWriter{
		service:       s,
		destination:   target,
		extent:        Extent{ID: newExtentID(target.dataID)},
		maxDataShards: max(reliable.Count(), s.geometry.WriteQuorum()) - s.geometry.ParityCount,
		active:        targets,
	}
	// A random rotation spreads reads over all disks. A disk that will probably
	// miss its shard gets parity instead, so that reads need no decoding.
	w.extent.Rotation = int(w.extent.ID[len(w.extent.ID)-1]) % s.geometry.DiskCount
	for position := range (s.sets[target.set].AllPositions() &^ reliable).Positions() {
		w.extent.Rotation = (position + 1) % s.geometry.DiskCount
	}
	for position := range targets.Positions() {
		stream := &w.streams[position]
		stream.ctx, stream.cancel = context.WithCancel(s.lifetime)
	}
	return w
}

func (w *stripeWriter) isDurable(holders quorum.Mask) bool {
	return holders.Count() >= countRequiredShards(w.service.geometry, w.extent)
}

func (w *stripeWriter) cancelStreams() {
	for position := range w.active.Positions() {
		w.streams[position].cancel()
	}
}

// writeStripes ends the extent early when a required disk fails.
func (w *stripeWriter) writeStripes(ctx context.Context, source *bodySource) error {
	maxSize := source.limitSize(MaxSize)
	for committing := false; !committing; {
		if err := w.waitForStripes(ctx, maxStripesInFlight-1); err != nil {
			return err
		}
		stripe := &stripeWrite{commit: true}
		if w.extent.Size > 0 {
			stripe.shardOffset = w.extent.shardSize()
		}
		if w.isDurable(w.active) {
			if err := w.readStripe(ctx, source, stripe); err != nil {
				return err
			}
		}
		committing = stripe.commit
		stripe.maxStoredSize = computeStoredSize(divideRoundingUp(maxSize, w.extent.DataShards))
		w.startStripe(stripe)
	}
	return w.waitForStripes(ctx, 0)
}

// computeDataShards returns the extent's data shard count if its next stripe has size bytes.
func (w *stripeWriter) computeDataShards(size int) int {
	if w.extent.Size > 0 {
		return w.extent.DataShards
	}
	return chooseDataShards(w.service.geometry, size, w.maxDataShards)
}

func (w *stripeWriter) readStripe(ctx context.Context, source *bodySource, stripe *stripeWrite) error {
	s := w.service
	sizeLimit := source.limitSize(min(w.maxDataShards*unitSize, MaxSize-int(w.extent.Size)))
	backingSize := s.geometry.DiskCount * erasure.ShardSize(sizeLimit, w.computeDataShards(sizeLimit))
	if !s.writeMemory.TryAcquire(int64(backingSize)) {
		// A stalled disk holds this writer's own stripes until it is detected.
		if err := w.waitForStripes(ctx, 0); err != nil {
			return err
		}
		if err := s.writeMemory.Acquire(ctx, int64(backingSize)); err != nil {
			return err
		}
	}
	stripe.backing = buffer.Get(backingSize)
	size, err := source.fill(stripe.backing[:sizeLimit])
	if err != nil {
		s.releaseStripe(stripe)
		return err
	}
	w.extent.DataShards = w.computeDataShards(size)
	w.extent.Size += int64(size)
	stripe.size, stripe.commit = size, source.atEnd || w.extent.Size == MaxSize
	return nil
}

func (s *Service) releaseStripe(stripe *stripeWrite) {
	buffer.Put(stripe.backing)
	s.writeMemory.Release(int64(len(stripe.backing)))
}

// startStripe encodes and sends stripe in the background.
func (w *stripeWriter) startStripe(stripe *stripeWrite) {
	s, e := w.service, w.extent
	stripe.startedAt, stripe.targets = time.Now(), w.active
	stripe.results = make(chan writeResult, w.active.Count())
	w.inFlight = append(w.inFlight, stripe)
	if !stripe.commit {
		for position := range stripe.targets.Positions() {
			w.streams[position].pending.Add(1)
		}
	}
	s.workers.Go(func() {
		defer s.releaseStripe(stripe)
		shards := make([][]byte, s.geometry.DiskCount)
		if stripe.size > 0 {
			shards = s.codec.EncodeInPlace(stripe.backing, stripe.size, e.DataShards)
		}
		var senders sync.WaitGroup
		for position := range stripe.targets.Positions() {
			shardIndex := e.findShardIndex(position, s.geometry.DiskCount)
			senders.Add(1)
			s.workers.Go(func() {
				defer senders.Done()
				err := w.sendUnit(stripe, e.ID, position, shardIndex, shards[shardIndex])
				stripe.results <- writeResult{position: position, finishedAt: time.Now(), err: err}
			})
		}
		senders.Wait()
	})
}

// sendUnit writes one shard's part of stripe to its disk.
func (w *stripeWriter) sendUnit(stripe *stripeWrite, id disk.ExtentID, position, shardIndex int, unit []byte) error {
	s, stream := w.service, &w.streams[position]
	if stripe.commit {
		defer stream.cancel()
		stream.pending.Wait()
	} else {
		defer stream.pending.Done()
	}
	header := writeHeader{id: id, owner: w.owner, maxStoredSize: stripe.maxStoredSize,
		storedOffset: computeStoredSize(stripe.shardOffset), commit: stripe.commit}
	parts := append(make([][]byte, 0, 1+2*unitSize/blockSize), header.appendTo(s.newRequest(w.set)))
	parts = appendStoredParts(parts, id, shardIndex, stripe.shardOffset, unit)
	class := transport.Bulk
	if stripe.shardOffset == 0 && stripe.size <= maxSmallSize {
		class = transport.Small
	}
	ctx, cancel := context.WithTimeout(stream.ctx, quorumTimeout)
	defer cancel()
	_, err := s.callDisk(ctx, w.set, position, class, methodWrite, parts...)
	switch health := &s.sets[w.set].Health[position]; {
	case err == nil && stripe.commit:
		health.RecordDurableWrite()
	case err != nil && stream.ctx.Err() == nil:
		health.RecordFailure()
	}
	return err
}

// waitForStripes collects results until at most limit stripes are in flight.
func (w *stripeWriter) waitForStripes(ctx context.Context, limit int) error {
	for len(w.inFlight) > limit {
		if err := w.waitForStripe(ctx, w.inFlight[0]); err != nil {
			return err
		}
		w.inFlight = w.inFlight[1:]
	}
	return ctx.Err()
}

// waitForStripe returns once every active disk has acknowledged stripe, or
// enough have committed it. It deactivates the disks that fail or stall.
func (w *stripeWriter) waitForStripe(ctx context.Context, stripe *stripeWrite) error {
	writeQuorum := w.service.geometry.WriteQuorum()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for acknowledged := quorum.Mask(0); acknowledged != w.active; {
		if stripe.commit && w.isDurable(acknowledged) {
			time.AfterFunc(lingerTimeout, w.cancelStreams)
			return nil
		}
		select {
		case result := <-stripe.results:
			if result.err != nil {
				w.deactivate(result.position, result.err)
			}
			acknowledged = (acknowledged | quorum.MaskOf(result.position)) & w.active
			if stripe.quorumAt.IsZero() && acknowledged.Count() >= writeQuorum {
				stripe.quorumAt = result.finishedAt
			}
		case <-ticker.C:
			if len(stripe.results) == 0 {
				w.deactivateStragglers(stripe, acknowledged)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if w.active.Count() < writeQuorum {
			return fmt.Errorf("write %v: set=%d, diskCount=%d, writeQuorum=%d: %w: %w",
				w.extent, w.set, w.active.Count(), writeQuorum, ErrUnavailable, errors.Join(w.diskErrors...))
		}
	}
	return nil
}

func (w *stripeWriter) deactivateStragglers(stripe *stripeWrite, acknowledged quorum.Mask) {
	for position := range (w.active &^ acknowledged).Positions() {
		switch {
		case w.service.isStalled(w.set, position, stripe.round):
			w.service.sets[w.set].Health[position].RecordStall()
			w.deactivate(position, errStalled)
		case w.isDurable(acknowledged) && stripe.hasLagged(stragglerTimeout):
			w.deactivate(position, errStalled)
		}
	}
}

func (w *stripeWriter) deactivate(position int, cause error) {
	if !w.active.Has(position) {
		return
	}
	w.active &^= quorum.MaskOf(position)
	w.diskErrors = append(w.diskErrors, describeDiskError(position, cause))
	w.streams[position].cancel()
	w.service.notifyDisks(w.set, quorum.MaskOf(position), actionAbort, []disk.ExtentID{w.extent.ID})
}
