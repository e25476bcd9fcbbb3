package client

import (
	"context"
	"time"

	"skerry/internal/kv/record"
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
	key      record.Key
	withData bool
}

type readResult struct {
	value record.Value
	err   error
}

type writeResult struct {
	modTime time.Time
	err     error
}

func (c *Client) combineRead(ctx context.Context, key record.Key, withData bool) (record.Value, error) {
	result, err := c.reads.Do(ctx, readKey{key: key, withData: withData}, func() (readResult, bool) {
		value, err := c.sendRead(ctx, key, withData)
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
		isShareable := ctx.Err() == nil && clientWrite.isFresh()
		return writeResult{modTime: modTime, err: err}, isShareable
	})
	if err != nil {
		return time.Time{}, err
	}
	if isSuperseded && !clientWrite.isFresh() {
		return time.Time{}, record.ErrTooLate
	}
	return result.modTime, result.err
}
