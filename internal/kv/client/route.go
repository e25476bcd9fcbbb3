package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const (
	// retryTimeout outlasts a failover and a server restart, because some clients never retry.
	retryTimeout = 4 * time.Second
	// The first immediateRetryCount retries have no delay, and their holders may decline.
	immediateRetryCount = 2
	minRetryDelay       = 10 * time.Millisecond
	// layoutDisagreementTimeout is how long a holder may lack this server's layout before another is tried.
	layoutDisagreementTimeout = 250 * time.Millisecond
	maxRetryDelay             = 160 * time.Millisecond
)

// route tracks the attempts of one call.
type route struct {
	write   *ClientWrite // nil unless the requests belong to one
	client  *Client
	key     record.Key
	set     *quorum.Set
	keyHash uint64

	holder       int          // position, from the latest selectHolder
	responsive   diskset.Mask // at the latest selectHolder
	excluded     diskset.Mask
	failureCount int
	firstFailure time.Time
	firstMovedAt time.Time // of the current run of errcode.SlotMoved replies
	backoff      clock.Backoff

	usesRelay        bool // holder is one of findRelays
	isUnreachable    bool // no server of the set was responsive at the latest selectHolder
	needsWriteQuorum bool // of the latest request
	role             outageRole
	outageEndCount   uint64 // when role was assigned
}

func (c *Client) newRoute(key record.Key) route {
	return route{
		client: c, key: key, set: c.sets.Get(key.Set), keyHash: protocol.HashKey(key.Set, key.Name),
		backoff: clock.Backoff{Min: minRetryDelay, Max: maxRetryDelay},
	}
}

// FindHolder returns the server to which this gateway sends the requests for key now.
func (c *Client) FindHolder(key record.Key) int {
	r := c.newRoute(key)
	r.selectHolder()
	return r.set.Servers[r.holder]
}

// selectHolder prefers the servers that respond and have not failed this call.
func (r *route) selectHolder() {
	r.relocate()
	r.responsive = r.set.ResponsivePositions()
	r.isUnreachable = r.responsive == 0
	if r.isUnreachable {
		r.responsive = r.set.AllPositions()
	}
	if r.responsive&^r.excluded == 0 {
		r.excluded = 0
	}
	relays := r.findRelays()
	r.usesRelay = relays != 0
	r.holder = forward.SelectHolder(r.set, r.keyHash, cmp.Or(relays, r.responsive&^r.excluded))
}

// findRelays returns the servers that reach the key's holder, if this one does not. The next
// choice need not be among them, and would then compete with the holder for the lock.
func (r *route) findRelays() diskset.Mask {
	if r.responsive == r.set.AllPositions() {
		return 0
	}
	for remaining := r.set.AllPositions() &^ r.excluded; remaining != 0; {
		position := protocol.SelectHolder(r.keyHash, remaining)
		if !r.responsive.Has(position) {
			if relays := r.set.Health[position].GetRelays() & r.responsive &^ r.excluded; relays != 0 {
				return relays
			}
		} else if forward.HasShare(r.set, r.keyHash, position) {
			return 0
		}
		remaining &^= diskset.MaskOf(position)
	}
	return 0
}

// prepareRetry waits before another attempt, or returns the error that ends the call.
func (r *route) prepareRetry(ctx context.Context, cause error) error {
	if errors.Is(cause, errcode.SlotMoved) {
		return r.waitForLayouts(ctx)
	}
	r.client.failovers.Add(1)
	r.failureCount++
	if r.failureCount == 1 {
		r.firstFailure = time.Now()
	}
	isPersistent := r.failureCount > immediateRetryCount
	// A second holder competes for the lock, so one failure alone does not change the holder.
	if isPersistent || errors.Is(cause, errcode.HolderDeclined) {
		r.excluded |= diskset.MaskOf(r.holder)
	}
	if !isPersistent {
		return ctx.Err()
	}
	if time.Since(r.firstFailure) > retryTimeout || !r.joinOutage(ctx) {
		return fmt.Errorf("%w after attemptCount=%d in set=%d: %v", record.ErrUnavailable, r.failureCount, r.set.Index, cause)
	}
	for r.backoff.Sleep(ctx) {
		if !r.isAttemptFutile() || time.Since(r.firstFailure) > retryTimeout {
			break
		}
	}
	return ctx.Err()
}

func isRetryable(err error) bool {
	return errors.Is(err, record.ErrUnavailable) || errors.Is(err, errcode.HolderDeclined) || errors.Is(err, errcode.SlotMoved)
}

// call sends a request that is safe to repeat until some holder answers it.
func (r *route) call(ctx context.Context, request *forward.Request) forward.Reply {
	for {
		r.selectHolder()
		reply := r.send(ctx, request)
		if !isRetryable(reply.Err) {
			return reply
		}
		if err := r.prepareRetry(ctx, reply.Err); err != nil {
			return forward.Reply{Err: err}
		}
	}
}

// send forwards request once, to the selected holder.
func (r *route) send(ctx context.Context, request *forward.Request) forward.Reply {
	r.needsWriteQuorum = request.Kind != forward.Read
	if r.isUnreachable && !r.joinOutage(ctx) {
		return forward.Reply{Err: errSetUnreachable, Outcome: protocol.NotApplied}
	}
	r.addressRequest(request)
	reply := forward.Send(ctx, r.set, r.holder, request)
	r.observeReply(reply)
	return reply
}

func (r *route) addressRequest(request *forward.Request) {
	request.Key = r.key
	request.IsForced = r.failureCount > immediateRetryCount
	switch {
	case request.IsForced:
		request.RelayTargets = 0
	case r.usesRelay: // Only the relay knows whether the unreachable server has given up its keys.
		request.RelayTargets = r.set.AllPositions() &^ r.excluded
	default:
		request.RelayTargets = r.set.AllPositions() &^ r.responsive &^ r.excluded
	}
}

func (r *route) observeReply(reply forward.Reply) {
	isAbandoned := errors.Is(reply.Err, context.Canceled) || errors.Is(reply.Err, context.DeadlineExceeded)
	if !isAbandoned && !isRetryable(reply.Err) {
		r.recordAnswer()
	}
	r.set.View.ObserveToken(reply.HighestToken)
	if epoch := r.client.absenceTokens.At(r.set.Index); reply.AbsenceToken > epoch.Load() {
		epoch.Store(reply.AbsenceToken)
	}
	if reply.FirstListedToken > reply.AbsenceToken {
		r.client.firstListedTokens.Set(r.key, reply.FirstListedToken, 1)
	}
}
