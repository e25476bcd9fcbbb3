package client

import (
	"context"
	"errors"
	"sync/atomic"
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

// observation is what one read has shown about the key of a KeyWatch.
type observation struct {
	// These fields describe the moment before the read.
	clockTime time.Duration
	setTime   time.Time
	epoch     uint64

	set int
	// changeTime is the latest time at which a write of the key may have begun.
	changeTime time.Time
}

// KeyWatch holds what the reads of one request have shown about the key that it will write. It is safe for concurrent use.
type KeyWatch struct {
	client *Client
	key    record.Key
	latest atomic.Pointer[observation]
}

// NewKeyWatch returns a WriteRules.Watch that has not read key yet.
func (c *Client) NewKeyWatch(key record.Key) *KeyWatch { return &KeyWatch{client: c, key: key} }

// Start reads the key before any purge or move can hide a change, until stop is called.
// An absent key then counts as unchanged, however long the body takes.
func (w *KeyWatch) Start(ctx context.Context) (stop func()) {
	c := w.client
	// The reads must not give up the request's permit.
	ctx, cancel := context.WithCancel(fair.WithOwner(context.Background(), fair.GetOwner(ctx)))
	timer := time.AfterFunc(firstObservationDelay, func() {
		for {
			_, superseded := c.sets.Layout.Watch()
			route := c.newRoute(w.key)
			_, _, _ = w.observeKey(ctx, &route) // A failure only leaves a gap, which observeKey notices.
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

// observeKey reads the key under its write lock, and returns the latest time at which a write of it may have begun.
func (w *KeyWatch) observeKey(ctx context.Context, route *route) (reply forward.Reply, changeTime time.Time, err error) {
	c, previous := w.client, w.latest.Load()
	current := &observation{clockTime: c.clock.Now(), setTime: c.sets.Get(w.key.Set).EarliestNow(), epoch: c.sets.Layout.Current().Epoch}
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
		current.changeTime = protocol.EstimateAbsenceTime(reply.AbsenceToken, c.GetSetTime(w.key.Set), c.tombstoneAge, importedAt)
	}
	if isAbsent && previous != nil && previous.changeTime.Before(current.changeTime) && c.keepsDeletionsSince(previous, current.set, importedAt) {
		current.changeTime = previous.changeTime
	}
	w.latest.Store(current)
	return reply, current.changeTime, nil
}

// keepsDeletionsSince reports whether a deletion after previous would still have its tombstone, given
// a read of the key in set that has just ended. importedAt is the end of the latest move that it reported.
func (c *Client) keepsDeletionsSince(previous *observation, set int, importedAt time.Time) bool {
	mayBePurged := c.clock.Now()-previous.clockTime > c.tombstoneAge*2/3
	hasStayed := set == previous.set && c.sets.Layout.Current().Epoch-previous.epoch < minReturnEpochCount
	return !mayBePurged && (hasStayed || importedAt.Before(previous.setTime))
}
