package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/erasure"
	"skerry/internal/base/fair"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// maxStripesInFlight is the length of a run, whose units a hard disk writes with one seek, in four times the time of that seek.
// The queue of a disk has room for one run of each of 48 gateways.
const maxStripesInFlight = 5

// errRestartExtent reports that an extent has lost a required disk while all its bytes are in memory.
var errRestartExtent = errors.New("extent must be written again")

var errDisksOmitted = errors.New("the other disks were unresponsive or excluded")

// stripeWriter encodes one extent and streams it to the disks of its set.
type stripeWriter struct {
	client *Client
	destination
	extent        extent.Extent
	maxSize       int // of the extent
	maxDataShards int
	writable      diskset.Mask // disks that are expected to store their shard
	active        diskset.Mask // disks that have neither failed nor lagged
	streams       [erasure.MaxShards]shardStream
	inFlight      []*stripeWrite // oldest first
	reservation   *stripeReservation
	openedAt      time.Time // of the streams
	lastStripeAt  time.Time
	droppedAt     time.Time    // of the latest disk that left active
	omitted       diskset.Mask // disks that seemed unresponsive when the extent began
	diskErrors    []error
	isConfirmed   bool // by tryPutConfirmed
}

// stripeWrite is one stripe on its way to the disks.
type stripeWrite struct {
	round
	data stripeData
	// userCount counts the writer and the senders, until each has finished with data.
	userCount     atomic.Int32
	shardOffset   int
	maxStoredSize int
	commit        bool
	targets       diskset.Mask
	acknowledged  diskset.Mask // by the results that the writer has received
	results       chan writeResult
}

func (s *stripeWrite) release() {
	if s.userCount.Add(-1) == 0 && s.data.size > 0 {
		s.data.release()
	}
}

type writeResult struct {
	position   int
	finishedAt time.Time
	err        error
}

// writeExtent stores the next bytes of source as one extent. With ErrNotDurable
// it also returns an extent, which is readable but has too few shards.
// The caller must call source.finishRead before it uses source again or returns.
func (c *Client) writeExtent(ctx context.Context, target destination, source *bodySource) (extent.Extent, error) {
	for attemptCount, receivedSize := 0, int64(0); ; {
		w := c.newStripeWriter(target)
		e, err := w.storeExtent(ctx, source)
		if !errors.Is(err, errRestartExtent) {
			return e, err
		}
		// Each attempt avoids at least one more disk. One that has waited for the client starts the count again, because
		// other disks may be away by then. An extent restarts only within its first stripes, which bounds those attempts.
		if size := source.getReceivedSize(); size > receivedSize {
			attemptCount, receivedSize = 0, size
		}
		if attemptCount++; attemptCount > c.geometry.ParityCount {
			return extent.Extent{}, w.describeUnavailability()
		}
		failed := w.findDroppedDisks()
		if target.failed |= failed; target.failed.Count() > c.geometry.ParityCount {
			target.failed = failed
		}
		c.reencoded.Add(1)
		target.confirmEarly = nil // It may be called only once.
	}
}

// storeExtent is one attempt of writeExtent. With errRestartExtent, it has returned its bytes to source.
func (w *stripeWriter) storeExtent(ctx context.Context, source *bodySource) (extent.Extent, error) {
	c := w.client
	defer func() { w.releaseStripes(len(w.inFlight)) }()
	if err := w.writeStripes(ctx, source); err != nil {
		w.cancelStreams()
		c.Discard(w.set, []extent.Extent{w.extent})
		if errors.Is(err, extent.ErrUnavailable) && w.canTryOtherDisks() {
			err = errRestartExtent
		}
		if errors.Is(err, errRestartExtent) {
			err = cmp.Or(w.unreadStripes(source), err)
		}
		return extent.Extent{}, err
	}
	if w.isConfirmed {
		return w.extent, nil
	}
	if !w.isDurable(w.active) {
		c.logger.Debug("extent lost a required shard during its write", "set", w.set, "error", errors.Join(w.diskErrors...))
		return w.extent, extent.ErrNotDurable
	}
	if w.extent.Members != 0 {
		w.sendPlaceholders()
	}
	return w.extent, nil
}

// unreadStripes releases the stripes in flight, and returns their bytes to source.
func (w *stripeWriter) unreadStripes(source *bodySource) error {
	sent := make([]byte, 0, w.extent.Size)
	for _, stripe := range w.inFlight {
		sent = append(sent, stripe.data.bytes[:stripe.data.size]...)
	}
	w.releaseStripes(len(w.inFlight))
	if err := source.finishRead(); err != nil {
		return err
	}
	source.unread(sent)
	return nil
}

// canTryOtherDisks reports whether the extent is wholly in memory, and has left out disks that seemed unresponsive.
func (w *stripeWriter) canTryOtherDisks() bool {
	isWhollyInMemory := len(w.inFlight) > 0 && w.inFlight[0].shardOffset == 0
	return isWhollyInMemory && w.omitted != 0 && !w.omitsSpare
}

func (c *Client) newStripeWriter(target destination) *stripeWriter {
	targets, writable := c.selectTargets(target.set, target.excluded)
	if remaining := writable &^ target.failed; remaining.Count() >= c.geometry.WriteQuorum() {
		writable = remaining
	}
	maxDataShards := computeMaxDataShards(c.geometry, writable.Count())
	if target.omitsSpare {
		maxDataShards = c.geometry.WriteQuorum()
	}
	return &stripeWriter{
		client:        c,
		destination:   target,
		extent:        extent.Extent{ID: extent.NewExtentID(target.dataID), Coding: c.newCoding(target.set)},
		maxDataShards: maxDataShards,
		writable:      writable,
		active:        targets,
		omitted:       c.sets.Get(target.set).AllPositions() &^ targets &^ target.excluded,
	}
}

// openStreams follows the choice of the extent's disks.
func (w *stripeWriter) openStreams(owner fair.Owner) {
	w.openedAt = time.Now()
	w.active &= w.extent.GetMembers(w.client.geometry.DiskCount)
	for position := range w.active.Positions() {
		stream := &w.streams[position]
		stream.ctx, stream.cancel = context.WithCancelCause(fair.WithOwner(w.client.lifetime, owner))
		stream.window = w.client.getWindow(w.set, position)
		stream.session = w.client.getDiskSession(w.set, position)
	}
}

// getQuorumSize returns the number of acknowledgments after which the other disks are stragglers, and
// below which the write fails. That many shards suffice to read the extent back and re-encode it.
func (w *stripeWriter) getQuorumSize() int {
	geometry := w.client.geometry
	return w.extent.GetMembers(geometry.DiskCount).Count() - geometry.ParityCount
}

// sendPlaceholders does not wait: no guarantee depends on a placeholder, and healing supplies a lost one.
func (w *stripeWriter) sendPlaceholders() {
	c := w.client
	header := message.WriteHeader{NewShard: disk.NewShard{ID: w.extent.ID, Parent: w.parent}, Commit: true}
	request := header.AppendTo(c.caller.NewRequest(w.set), 0)
	for position := range (c.sets.Get(w.set).AllPositions() &^ w.extent.Members).Positions() {
		c.transport.NotifyLazy(c.caller.FindServer(w.set, position), transport.Small, rpc.PutShard, request)
	}
}

func (w *stripeWriter) isDurable(holders diskset.Mask) bool {
	return holders.Count() >= extent.CountRequiredShards(w.client.geometry, w.extent)
}

func (w *stripeWriter) cancelStreams() {
	for position := range w.active.Positions() {
		if cancel := w.streams[position].cancel; cancel != nil {
			cancel(nil)
		}
	}
}

// writeStripes ends the extent early if mustCommit.
func (w *stripeWriter) writeStripes(ctx context.Context, source *bodySource) error {
	w.maxSize = source.limitSize(extent.MaxSize)
	defer func() { w.reservation.release() }()
	for committing := false; !committing; {
		if err := w.waitForStripes(ctx, maxStripesInFlight-1); err != nil {
			return err
		}
		isFirst := w.extent.Size == 0
		data := stripeData{isLast: true}
		if isFirst || !w.mustCommit() {
			if received, err := w.receiveStripe(ctx, source); err == nil {
				data = received
			} else if !errors.Is(err, errCommitExtent) {
				return err
			}
		}
		if isFirst && data.isLast && !w.isWide {
			// An object of one stripe must not wait for a turn of each stream of its owner.
			ctx = fair.WithOwner(ctx, fair.GetOwner(ctx).ForShortWork())
		}
		if isFirst && w.tryPutConfirmed(ctx, data, source) {
			data.release()
			return nil
		}
		if isFirst {
			w.openStreams(fair.GetOwner(ctx))
		}
		committing = data.isLast
		w.startStripe(data)
	}
	w.reservation.release()
	return w.waitForStripes(ctx, 0)
}

// startStripe encodes and sends data in the background.
func (w *stripeWriter) startStripe(data stripeData) {
	stripe := &stripeWrite{
		round:         round{startedAt: time.Now()},
		data:          data,
		shardOffset:   w.extent.ShardSize(),
		maxStoredSize: extent.ComputeStoredSize(extent.DivideRoundingUp(w.maxSize, w.extent.DataShards)),
		commit:        data.isLast,
		targets:       w.active,
		results:       make(chan writeResult, w.active.Count()),
	}
	stripe.userCount.Store(2)
	w.lastStripeAt = stripe.startedAt
	w.extent.Size += int64(data.size)
	w.inFlight = append(w.inFlight, stripe)
	if !stripe.commit {
		for position := range stripe.targets.Positions() {
			w.streams[position].pending.Add(1)
		}
	}
	c := w.client
	e := w.extent
	c.workers.Go(func() {
		defer stripe.release()
		shards := make([][]byte, c.geometry.DiskCount)
		if data.size > 0 {
			shards = c.codecs.Get(e).EncodeInPlace(data.bytes, data.size, e.DataShards)
		}
		var senders sync.WaitGroup
		for position := range stripe.targets.Positions() {
			shardIndex := e.FindShardIndex(position, c.geometry.DiskCount)
			senders.Add(1)
			c.workers.Go(func() {
				defer senders.Done()
				err := w.sendUnit(stripe, e.ID, position, shardIndex, shards[shardIndex])
				stripe.results <- writeResult{position: position, finishedAt: time.Now(), err: err}
			})
		}
		senders.Wait()
	})
}

// waitForStripes collects results until at most limit stripes are in flight.
func (w *stripeWriter) waitForStripes(ctx context.Context, limit int) error {
	awaited := w.inFlight[:max(0, len(w.inFlight)-limit)]
	for _, stripe := range awaited {
		if err := w.waitForStripe(ctx, stripe); err != nil {
			return err
		}
	}
	// This follows any commit, which could otherwise overtake the discard of its shard.
	isWhollyInMemory := len(awaited) > 0 && awaited[0].shardOffset == 0
	if isWhollyInMemory && !w.isDurable(w.active) {
		return errRestartExtent
	}
	w.releaseStripes(len(awaited))
	return ctx.Err()
}

// releaseStripes forgets the oldest count stripes.
func (w *stripeWriter) releaseStripes(count int) {
	for _, stripe := range w.inFlight[:count] {
		stripe.release()
	}
	w.inFlight = w.inFlight[count:]
}

// waitForStripe returns once every active disk has acknowledged stripe, or
// enough have committed it. It deactivates the disks that fail or lag.
func (w *stripeWriter) waitForStripe(ctx context.Context, stripe *stripeWrite) error {
	writeQuorum := w.getQuorumSize()
	ticker := time.NewTicker(message.PollInterval)
	defer ticker.Stop()
	for w.active&^stripe.acknowledged != 0 {
		if stripe.commit && w.isDurable(stripe.acknowledged&w.active) {
			w.lingerForSpares(stripe, w.active&^stripe.acknowledged)
			return nil
		}
		select {
		case result := <-stripe.results:
			if result.err != nil {
				w.deactivate(result.position, result.err)
			}
			stripe.acknowledged = (stripe.acknowledged | diskset.MaskOf(result.position)) & w.active
			if stripe.quorumAt.IsZero() && stripe.acknowledged.Count() >= writeQuorum {
				stripe.quorumAt = result.finishedAt
			}
		case <-ticker.C:
			if len(stripe.results) == 0 {
				w.deactivateStragglers(stripe, stripe.acknowledged&w.active)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if w.active.Count() < writeQuorum || w.omitsSpare && !w.isDurable(w.active) {
			return w.describeUnavailability()
		}
	}
	return nil
}

func (w *stripeWriter) deactivate(position int, cause error) {
	if !w.active.Has(position) {
		return
	}
	w.active &^= diskset.MaskOf(position)
	w.droppedAt = time.Now()
	w.diskErrors = append(w.diskErrors, message.DescribeDiskError(position, cause))
	w.streams[position].cancel(nil)
	w.client.notifyDisks(w.set, diskset.MaskOf(position), message.ActionAbort, []disk.ExtentID{w.extent.ID})
}

func (w *stripeWriter) describeUnavailability() error {
	return fmt.Errorf("write %v: set=%d, diskCount=%d, writeQuorum=%d: %w: %w",
		w.extent, w.set, w.active.Count(), w.getQuorumSize(), extent.ErrUnavailable, cmp.Or(errors.Join(w.diskErrors...), errDisksOmitted))
}
