package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"skerry/internal/cluster/credit"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// shardStream is the sequence of writes to one disk.
type shardStream struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	window  *credit.Window
	session diskSession    // at the first write
	pending sync.WaitGroup // writes that the commit must follow
	// causedDelay is the time for which the writer has waited for this disk although it was not required.
	causedDelay time.Duration
	// stalledTime is the time for which the writer has waited since the disk last advanced.
	stalledTime time.Duration

	mutex sync.Mutex // protects run
	run   *unitRun   // the latest
}

// unitWrite is one shard's part of a stripe.
type unitWrite struct {
	message.WriteHeader
	position, shardIndex, shardOffset int
	class                             transport.Class
	unit                              []byte
}

// sendUnit writes one shard's part of stripe to its disk.
func (w *stripeWriter) sendUnit(stripe *stripeWrite, id disk.ExtentID, position, shardIndex int, unit []byte) (err error) {
	stream := &w.streams[position]
	defer func() {
		if stripe.commit {
			stream.cancel(err)
		}
		// A failed last unit cancels its predecessors, which may report first.
		if errors.Is(err, context.Canceled) && stream.ctx.Err() != nil {
			err = context.Cause(stream.ctx)
		}
	}()
	write := unitWrite{
		WriteHeader: message.WriteHeader{
			NewShard:      disk.NewShard{ID: id, Parent: w.parent, PartNumber: w.partNumber},
			MaxStoredSize: stripe.maxStoredSize,
			StoredOffset:  extent.ComputeStoredSize(stripe.shardOffset),
			Commit:        stripe.commit && stripe.shardOffset == 0,
		},
		position: position, shardIndex: shardIndex, shardOffset: stripe.shardOffset, class: transport.Bulk, unit: unit,
	}
	if stripe.shardOffset == 0 && stripe.data.size <= maxSmallSize {
		write.class = transport.Small
	}
	if !stripe.commit {
		defer stream.pending.Done()
		return w.sendWithCredit(write)
	}
	if write.Commit {
		return w.sendWithCredit(write)
	}
	// The last unit travels with its predecessors, so the commit, which must follow them all, is a request of its own.
	if len(unit) > 0 {
		if err := w.sendWithCredit(write); err != nil {
			return err
		}
	}
	stream.pending.Wait()
	write.StoredOffset += extent.ComputeStoredSize(len(unit))
	write.Commit, write.unit = true, nil
	return w.sendWrite(write)
}

func (w *stripeWriter) sendWithCredit(write unitWrite) error {
	stream, storedSize := &w.streams[write.position], extent.ComputeStoredSize(len(write.unit))
	remainingSize := write.MaxStoredSize - write.StoredOffset
	if write.Commit {
		remainingSize = storedSize
	}
	run := stream.joinRun(storedSize, remainingSize)
	defer stream.leaveRun(run)
	if err := run.acquire(); err != nil {
		return err
	}
	return w.sendWrite(write)
}

func (w *stripeWriter) sendWrite(write unitWrite) error {
	c, stream := w.client, &w.streams[write.position]
	parts := make([][]byte, 1, 1+2*extent.DivideRoundingUp(len(write.unit), extent.BlockSize))
	parts[0] = write.AppendTo(c.caller.NewRequest(w.set), extent.ComputeStoredSize(len(write.unit)))
	parts = extent.AppendStoredParts(parts, write.ID, write.shardIndex, write.shardOffset, write.unit)
	err := retryWhileBusy(stream.ctx, func() error {
		return c.retryAfterStall(stream.ctx, func() error {
			ctx, cancel := context.WithTimeout(stream.ctx, message.QuorumTimeout)
			defer cancel()
			_, err := c.caller.CallDisk(ctx, w.set, write.position, write.class, rpc.WriteShard, parts...)
			return err
		})
	})
	if err == nil {
		stream.window.RecordProgress()
	}
	switch health := &c.sets.Get(w.set).Health[write.position]; {
	case err == nil && write.Commit:
		health.RecordDurableWrite()
	case err != nil && stream.ctx.Err() == nil:
		health.RecordFailure()
	}
	return err
}
