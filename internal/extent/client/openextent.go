package client

import (
	"context"
	"errors"
	"time"

	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
)

const (
	// bodyPollInterval is how long a writer waits for its client before it releases the stripes that it has sent.
	bodyPollInterval = 100 * time.Millisecond
	// maxIdleDuration commits an extent well before its disks drop the uncommitted shards.
	maxIdleDuration = message.UploadIdleTimeout / 2
	// droppedDiskDelay keeps a disk that lags in every extent from making all of them short.
	droppedDiskDelay = time.Second
)

// errCommitExtent reports that an extent must be committed without a further stripe.
var errCommitExtent = errors.New("extent must be committed")

// diskSession changes whenever a disk may have lost its uncommitted shards.
type diskSession struct {
	disconnectionCount uint64
	incarnation        diskset.Incarnation
}

func (c *Client) getDiskSession(set, position int) diskSession {
	return diskSession{
		disconnectionCount: c.transport.Health().CountDisconnections(c.caller.FindServer(set, position)),
		incarnation:        c.sets.Get(set).View.State().Incarnations[position],
	}
}

// mustCommit reports whether the uncommitted shards are at risk. They do not survive a restart, and no status
// counts them, so servers that restart one at a time could otherwise lose more of them than the parity replaces.
func (w *stripeWriter) mustCommit() bool {
	if !w.isDurable(w.active) {
		return true
	}
	responsive := w.client.sets.Get(w.set).ResponsivePositions()
	if (w.active & responsive).Count() < w.getQuorumSize() {
		return false // The commit would fail, and this gateway may reconnect before the next stripe.
	}
	// Once an omitted or dropped server is back, m others may stop.
	for position := range (w.active | responsive).Positions() {
		if stream := &w.streams[position]; stream.ctx != nil && stream.session != w.client.getDiskSession(w.set, position) {
			return true
		}
	}
	hasReturnedDisks := w.omitted&responsive != 0
	// A short pause ends no session. The next extent does not expect a shard from a disk that really fails or lags.
	hasDroppedDisks := w.findDroppedDisks()&responsive != 0 && time.Since(w.droppedAt) > droppedDiskDelay
	return hasReturnedDisks || hasDroppedDisks || time.Since(w.lastStripeAt) > maxIdleDuration
}

// findDroppedDisks returns the disks that were expected to store a shard, and have failed or lagged.
func (w *stripeWriter) findDroppedDisks() diskset.Mask {
	return w.extent.GetMembers(w.client.geometry.DiskCount) & w.writable &^ w.active
}

// awaitBody runs read, which reads from source for as long as the client takes. Meanwhile it releases the
// stripes in flight, and returns early if the extent must be committed or has failed.
//
// After any error, undo runs once read has returned, at the latest in source.finishRead. It must return the
// bytes of read to source, and release their buffer.
func (w *stripeWriter) awaitBody(ctx context.Context, source *bodySource, read func() error, undo func()) error {
	result := make(chan error, 1)
	finishRead := func() error {
		defer undo()
		return <-result
	}
	// The next stripe must not wait for those in flight, or the disks would get each by itself and seek for it.
	reading, endReading := context.WithCancel(ctx)
	defer endReading()
	var ticks <-chan time.Time
	if w.extent.Size == 0 {
		result <- read()
	} else {
		ticker := time.NewTicker(bodyPollInterval)
		defer ticker.Stop()
		ticks = ticker.C
		go func() {
			result <- read()
			endReading()
		}()
	}
	for {
		select {
		case err := <-result:
			if err != nil {
				undo()
			}
			return err
		case <-ticks:
		}
		err := w.waitForStripes(reading, 0)
		if err == context.Canceled && ctx.Err() == nil { //nolint:errorlint // A disk's error may wrap it.
			continue
		}
		if err == nil && w.mustCommit() {
			err = errCommitExtent
		}
		if err != nil {
			source.pendingRead = finishRead
			return err
		}
	}
}
