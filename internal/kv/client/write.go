package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const maxWriteAttempts = 64

var errNotListed = errors.New("the record no longer lists the requests of the write's ticket")

// Write applies write at most once. After record.ErrUnavailable or an error
// of ctx the outcome is unknown; after any other error, and record.ErrTooLate, it was not applied.
// It may replace any revision, so a change that a client has asked for needs BeginWrite instead.
func (c *Client) Write(ctx context.Context, key record.Key, write record.Write) (modTime time.Time, err error) {
	return c.writeRecord(ctx, key, write, nil)
}

// writeRecord accepts a nil clientWrite.
func (c *Client) writeRecord(ctx context.Context, key record.Key, write record.Write, clientWrite *ClientWrite) (modTime time.Time, err error) {
	if len(write.Meta) > record.MaxMetaSize || len(write.Data) > record.MaxDataSize {
		return modTime, fmt.Errorf("record has metaSize=%d dataSize=%d, limits are %d and %d",
			len(write.Meta), len(write.Data), record.MaxMetaSize, record.MaxDataSize)
	}
	if err := write.CheckObjectLock(); err != nil {
		return modTime, err
	}
	if write.IsPlainOverwrite() && clientWrite.isFresh() {
		return c.combineOverwrite(ctx, key, write, clientWrite)
	}
	if len(write.Removals) > 0 {
		return c.sendRemovals(ctx, key, write, clientWrite)
	}
	return c.sendWrite(ctx, key, write, clientWrite)
}

func (c *Client) sendWrite(ctx context.Context, key record.Key, write record.Write, clientWrite *ClientWrite) (modTime time.Time, err error) {
	route := c.newRoute(key)
	route.write = clientWrite
	tracker := clientWrite.getTracker()
	if tracker == nil {
		tracker = c.TrackWrite(key)
		defer tracker.End(false)
	}
	request := forward.Request{Kind: forward.Write, Key: key, Identity: tracker.identity, Write: &write}
	for attempt := range maxWriteAttempts {
		if err := route.authorizeWrite(ctx, &request); err != nil {
			return modTime, err
		}
		reply := route.send(ctx, &request)
		wasResolved := reply.Outcome == protocol.Unknown
		if wasResolved {
			reply = route.resolveWrite(ctx, request, reply)
		}
		switch {
		case reply.Outcome != protocol.NotApplied:
			if reply.Err == nil {
				reply.Err = storeResult(&write, &reply)
				clientWrite.setOrder(findOrder(&request, &reply, wasResolved))
			}
			if reply.Err == nil && !reply.Value.HasVersions() {
				c.announceOverwrite(ctx, route.key)
			}
			return reply.Value.ModTime, reply.Err
		case errors.Is(reply.Err, errcode.RevisionOverwritten):
			if !clientWrite.isCoveredBy(reply.Value) {
				return modTime, record.ErrPreconditionFailed
			}
			return reply.Value.ModTime, record.ErrOverwritten
		case errors.Is(reply.Err, record.ErrProtected) && write.Result != nil:
			write.Result.Outcomes = reply.Result.Outcomes
			return modTime, reply.Err
		case errors.Is(reply.Err, errcode.PredecessorReplaced):
			continue // A recovery may only have renumbered the predecessor.
		case errors.Is(reply.Err, errcode.TicketExpired):
			// The reply has updated the tokens. A jump of the holder's clock shows only in its next sample.
			if attempt >= immediateRetryCount {
				route.backoff.Sleep(ctx)
			}
			continue
		case !isRetryable(reply.Err):
			return modTime, reply.Err
		}
		if err := route.prepareRetry(ctx, reply.Err); err != nil {
			return modTime, err
		}
	}
	return modTime, fmt.Errorf("%w: key=%q was not written in attemptCount=%d", record.ErrUnavailable, key.Name, maxWriteAttempts)
}

// authorizeWrite selects a holder, and sets the ticket and the expiry of request.
func (r *route) authorizeWrite(ctx context.Context, request *forward.Request) error {
	c := r.client
	r.selectHolder()
	// Until it is first sent, request has the set in which the caller took its ConfirmedToken.
	isConfirmed := request.Write.ConfirmedToken != 0 && request.Ticket == (protocol.Ticket{}) && request.Key == r.key
	wasEmpty := request.Ticket.IsEmpty()
	if request.Write.Confirm == nil {
		firstListedToken, _ := c.firstListedTokens.Get(r.key)
		recentToken := c.tokenHistories.At(r.set.Index).findRecentToken(r.set.View.HighestToken(), c.tombstoneAge/samplesPerTombstoneAge)
		minToken := max(firstListedToken, recentToken, c.absenceTokens.At(r.set.Index).Load(), r.set.View.State().PurgeFloor)
		minToken = protocol.ComputeAbsenceToken(c.sets.Layout.Current(), r.set.Index, minToken)
		request.Ticket = protocol.NewOpenTicket(minToken, r.set.View.HighestToken())
	} else if isConfirmed {
		request.Ticket = protocol.NewExactTicket(request.Write.ConfirmedToken)
	} else if err := r.confirmWrite(ctx, request); err != nil {
		return err
	}
	if err := r.limitWriteTime(ctx, request); err != nil {
		return err
	}
	// An empty ticket makes the holder take a new token. If other locks have overtaken that again, a higher minimum would too.
	if wasEmpty && request.Ticket.IsEmpty() && request.Write.Confirm == nil {
		request.Ticket = protocol.NewExactTicket(request.Ticket.MaxToken)
	}
	// The client is checked after the expiry is set, so that a stall in between cannot extend the expiry.
	return ctx.Err()
}

// ConfirmEarly takes the write lock of key and runs confirm under its token, which it returns for
// record.Write.ConfirmedToken. It returns 0 with any error, or if key has left its set.
func (w *ClientWrite) ConfirmEarly(ctx context.Context, key record.Key, confirm func(context.Context) error) (token uint64, err error) {
	assertSameName(key, w.Key)
	route := w.client.newRoute(key)
	route.write = w
	request := forward.Request{Key: key, Write: &record.Write{Confirm: confirm}}
	if err := route.confirmWrite(ctx, &request); err != nil || route.key != key {
		return 0, err
	}
	return request.Ticket.MaxToken, nil
}

// confirmWrite takes the key's write lock, and runs the write's Confirm step under its token.
func (r *route) confirmWrite(ctx context.Context, request *forward.Request) error {
	for {
		reply := r.call(ctx, &forward.Request{Kind: forward.Prepare})
		ticket := protocol.NewExactTicket(reply.Token)
		if reply.Err != nil || ticket == request.Ticket {
			return reply.Err
		}
		request.Ticket = ticket
		if err := r.write.prepareConfirmation(ctx, ticket); err != nil {
			return err
		}
		// The step may have confirmed for the key's next set, where the token means nothing.
		if err := request.Write.Confirm(ctx); err != nil || !r.relocate() {
			return err
		}
	}
}

// resolveWrite finds the outcome of a write that got the reply failure. If the write was
// not applied and never will be, the result has the error of failure.
func (r *route) resolveWrite(ctx context.Context, request forward.Request, failure forward.Reply) forward.Reply {
	if ctx.Err() != nil {
		return forward.Reply{Err: ctx.Err(), Outcome: protocol.Unknown}
	}
	if errors.Is(failure.Err, record.ErrFull) {
		return newUnknownOutcome(failure.Err) // A rewrite for each such write would use up the disks' reserves.
	}
	r.client.resolutions.Add(1)
	request.Kind = forward.Resolve
	if failure.Token != 0 {
		// The holder has consumed the request, so it can have applied under this token only.
		request.Ticket = protocol.NewExactTicket(failure.Token)
	}
	reply := r.call(ctx, &request)
	openScope := request.Write.OpenScope
	for mayOpen := openScope != nil; mayOpen && errors.Is(reply.Err, record.ErrScopeClosed); {
		// One attempt follows a failure too: the deletion of the bucket has superseded the write.
		mayOpen = openScope(ctx) == nil
		reply = r.call(ctx, &request)
	}
	if reply.Err == nil && reply.Outcome == protocol.Unknown {
		reply.Err = errNotListed
	}
	if reply.Err != nil {
		return newUnknownOutcome(reply.Err)
	}
	if reply.Outcome == protocol.NotApplied {
		reply.Err = failure.Err
	}
	return reply
}

// newUnknownOutcome does not wrap cause, which a caller could take for a definite refusal.
func newUnknownOutcome(cause error) forward.Reply {
	err := fmt.Errorf("%w: outcome of the write is unknown: %v", record.ErrUnavailable, cause)
	return forward.Reply{Err: err, Outcome: protocol.Unknown}
}
