package client

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const (
	// firstObservationDelay spares fast uploads the read. It is within the tolerance of protocol.MayReplaceLate.
	firstObservationDelay = time.Second
	// minReturnEpochCount layouts start, complete and remove a slot's move, and then start its return.
	minReturnEpochCount = 4
)

// observation is what one read has shown about the key of a timedWrite.
type observation struct {
	// These fields describe the moment before the read.
	clockTime time.Duration
	setTime   time.Time
	epoch     uint64

	set int
	// changeTime is the latest time at which a write of the key may have begun.
	changeTime time.Time
}

// WatchKey reads the key of the client write of ctx before any purge or move can hide a change, until stop
// is called. An absent key then counts as unchanged, however long the body takes.
func (c *Client) WatchKey(ctx context.Context, key record.Key) (stop func()) {
	write := findTimedWrite(ctx, key)
	if write == nil {
		return func() {}
	}
	// The reads must not give up the request's permit.
	ctx, cancel := context.WithCancel(fair.WithOwner(context.Background(), fair.GetOwner(ctx)))
	timer := time.AfterFunc(firstObservationDelay, func() {
		for {
			_, superseded := c.sets.Layout.Watch()
			route := c.newRoute(key)
			_, _, _ = write.observeKey(ctx, &route) // A failure only leaves a gap, which observeKey notices.
			select {
			case <-ctx.Done():
				return
			case <-superseded:
			case <-time.After(c.tombstoneAge / 3):
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// WatchKeyBeforeWrite is WatchKey for a body that is read before its write begins.
// A client write of key that begins under the returned context keeps what the reads have shown.
func (c *Client) WatchKeyBeforeWrite(ctx context.Context, key record.Key) (_ context.Context, stop func()) {
	ctx = c.BeginClientWrite(ctx, ClientWrite{Key: key})
	return ctx, c.WatchKey(ctx, key)
}

// observeKey reads the key under its write lock, and returns the latest time at which a write of it may have begun.
func (w *timedWrite) observeKey(ctx context.Context, route *route) (reply forward.Reply, changeTime time.Time, err error) {
	c, previous := w.client, w.latestObservation.Load()
	current := &observation{clockTime: c.clock.Now(), setTime: w.client.sets.Get(w.Key.Set).EarliestNow(), epoch: c.sets.Layout.Current().Epoch}
	reply = route.call(ctx, &forward.Request{Kind: forward.ReadPredecessor})
	if reply.Err != nil && !errors.Is(reply.Err, record.ErrNotFound) {
		return reply, changeTime, reply.Err
	}
	current.set, current.changeTime = route.key.Set, reply.Value.GetStartTime()
	importedAt, isAbsent := reply.Value.ParseAbsence()
	if isAbsent = isAbsent && reply.Err != nil; isAbsent {
		current.changeTime = protocol.EstimateAbsenceTime(reply.Value.Revision.Token, current.changeTime, c.tombstoneAge, importedAt)
	} else if isAbsent = reply.Value.Revision.IsZero(); isAbsent {
		importedAt = time.UnixMilli(reply.ImportedAt)
		current.changeTime = protocol.EstimateAbsenceTime(reply.AbsenceToken, w.getSetTime(), c.tombstoneAge, importedAt)
	}
	if isAbsent && previous != nil && previous.changeTime.Before(current.changeTime) && c.keepsDeletionsSince(previous, current.set, importedAt) {
		current.changeTime = previous.changeTime
	}
	w.latestObservation.Store(current)
	return reply, current.changeTime, nil
}

// keepsDeletionsSince reports whether a deletion after previous would still have its tombstone, given
// a read of the key in set that has just ended. importedAt is the end of the latest move that it reported.
func (c *Client) keepsDeletionsSince(previous *observation, set int, importedAt time.Time) bool {
	mayBePurged := c.clock.Now()-previous.clockTime > c.tombstoneAge*2/3
	hasStayed := set == previous.set && c.sets.Layout.Current().Epoch-previous.epoch < minReturnEpochCount
	return !mayBePurged && (hasStayed || importedAt.Before(previous.setTime))
}
