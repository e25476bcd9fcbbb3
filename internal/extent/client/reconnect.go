package client

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/stall"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
)

const (
	// minDisconnectingStall is somewhat less than the silence after which peers close their connections.
	minDisconnectingStall = 4 * time.Second
	// reconnectDuration is the running time after such a stall in which a missing connection is no sign of a failed peer.
	reconnectDuration = 3 * time.Second
)

// isReconnecting reports whether the gateway of stalls has just resumed from a stall in which its peers may have disconnected.
func isReconnecting(stalls *stall.Monitor) bool {
	now := stalls.Now()
	stallEnd := stalls.FindLatestStallEnd(minDisconnectingStall)
	return stallEnd != 0 && now-stallEnd-stalls.SumStallsSince(stallEnd) < reconnectDuration
}

// retryAfterStall repeats a write of a shard that a stall of this gateway has interrupted. The disk has kept
// the earlier writes, whose bytes the gateway no longer has.
func (c *Client) retryAfterStall(ctx context.Context, write func() error) error {
	for {
		err := write()
		isUnanswered := errors.Is(err, transport.ErrDisconnected) || errors.Is(err, transport.ErrTimeout)
		mayRepeat := errors.Is(err, transport.ErrNotSent) || isUnanswered
		if !mayRepeat || !isReconnecting(c.transport.Clock().Stalls()) || !clock.Sleep(ctx, message.PollInterval) {
			return err
		}
	}
}
