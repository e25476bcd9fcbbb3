package client

import (
	"context"
	"errors"
	"time"

	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
)

// A gateway has few reads and few overwrites of one key in flight, and combines those that wait.
// The queue at a hot key's holder then grows with the number of gateways, not with that of clients.
const (
	// maxCallsPerKey is high enough that requests rarely wait unless the holder is saturated.
	maxCallsPerKey = 4
	// maxCombiningDelay keeps calls that are stuck at a failed holder from delaying later ones for long.
	maxCombiningDelay = 200 * time.Millisecond
)

type readKey struct {
	key                record.Key
	versionID          record.VersionID
	withData, withHead bool
}

type readResult struct {
	value record.Value
	err   error
}

type writeResult struct {
	modTime time.Time
	order   Order
	err     error
}

func (c *Client) combineRead(ctx context.Context, read readKey) (record.Value, error) {
	result, err := c.reads.Do(ctx, read, func() (readResult, bool) {
		value, err := c.sendRead(ctx, read)
		isShareable := ctx.Err() == nil
		return readResult{value: value, err: err}, isShareable
	})
	if err != nil {
		return record.Value{}, err
	}
	return result.value, result.err
}

// combineOverwrite sends write, or lets a concurrent overwrite of the key supersede it. A superseded
// write is ordered immediately before the one that was sent, where no read can observe it. It is
// answered only once that one is durable, like the earlier writes of a holder's batch.
func (c *Client) combineOverwrite(ctx context.Context, key record.Key, write record.Write, clientWrite *ClientWrite) (time.Time, error) {
	isSuperseded := true
	result, err := c.overwrites.Do(ctx, key, func() (writeResult, bool) {
		isSuperseded = false
		modTime, err := c.sendWrite(ctx, key, write, clientWrite)
		// A write that is no longer fresh must not replace the newer ones that wait for it.
		isShareable := ctx.Err() == nil && clientWrite.isFresh() && !errors.Is(err, sendtime.ErrUnauthorized)
		return writeResult{modTime: modTime, order: clientWrite.GetOrder(), err: err}, isShareable
	})
	if err != nil {
		return time.Time{}, err
	}
	if isSuperseded && !clientWrite.isFresh() {
		return time.Time{}, record.ErrTooLate
	}
	if isSuperseded {
		clientWrite.setOrder(Order{Revision: result.order.Revision})
	}
	return result.modTime, result.err
}
