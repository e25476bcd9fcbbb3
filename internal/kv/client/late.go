package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
)

// ticketLifetime is how long a write can apply after its client was last seen connected.
const ticketLifetime = 3 * time.Second

// WriteRules limit the change of one key that a client has asked for. Its request may
// write further records, such as an upload's, without a time limit.
type WriteRules struct {
	Key record.Key
	// MustBeFresh is for a write that can be outdated although the key has no newer ModTime.
	MustBeFresh bool
	// SentAfter is zero, or the creation time of something that the request names. It needs no client's clock.
	SentAfter time.Time
	// ChangedAt is zero, or a time until which the key may have changed without a record of that.
	ChangedAt time.Time
	// FindChangeTime, if set, returns the time of the latest change that the write must
	// not undo and that the start time of current, the key's revision, does not show.
	FindChangeTime func(ctx context.Context, current record.Value) (time.Time, error)
	// CheckScope, if set, is a part of each Confirm step of the write.
	CheckScope func(context.Context) error
	// Tracker is nil unless another gateway may have to resolve the write.
	Tracker *WriteTracker
	// Watch is nil, or has what earlier reads of the same request have shown about Key.
	Watch *KeyWatch
}

// ClientWrite applies WriteRules and the rules for late writes in package protocol to all attempts to write one key.
type ClientWrite struct {
	WriteRules
	client  *Client
	request *sendtime.Request
	order   Order
}

// BeginRequest returns ctx if it has a sendtime.Request, and otherwise a context for a request that is sent now.
func (c *Client) BeginRequest(ctx context.Context) context.Context {
	if sendtime.FindRequest(ctx) != nil {
		return ctx
	}
	arrival := c.clock.BeginArrival(c.clock.Now())
	arrival.Complete(0)
	return sendtime.WithRequest(ctx, sendtime.NewRequest(arrival, sendtime.Signature{}))
}

// BeginWrite returns a write for the request of ctx that obeys rules and record.ReorderingLimit.
func (c *Client) BeginWrite(ctx context.Context, rules WriteRules) *ClientWrite {
	if rules.Watch == nil {
		rules.Watch = c.NewKeyWatch(rules.Key)
	}
	assertSameName(rules.Watch.key, rules.Key)
	return &ClientWrite{WriteRules: rules, client: c, request: sendtime.FindRequest(c.BeginRequest(ctx))}
}

// Write is Client.Write under the rules of w. key may differ from w.Key only in its set, which changes when its slot moves.
func (w *ClientWrite) Write(ctx context.Context, key record.Key, write record.Write) (modTime time.Time, err error) {
	assertSameName(key, w.Key)
	return w.client.writeRecord(ctx, key, write, w)
}

func assertSameName(actual, expected record.Key) {
	if actual.Name != expected.Name {
		panic(fmt.Sprintf("rules of a write applied to key=%q, expected %q", actual.Name, expected.Name))
	}
}

// CheckArrivalAge returns record.ErrTooLate if the request of ctx has waited too long in this server to start a change.
func CheckArrivalAge(ctx context.Context) error {
	if request := sendtime.FindRequest(ctx); request != nil && request.HasWaitedTooLong() {
		return record.ErrTooLate
	}
	return nil
}

// CheckAge returns record.ErrTooLate if the write is already too late. An operation that takes long
// after its last byte needs this, because only the retry of a prompt refusal can be recognized.
func (w *ClientWrite) CheckAge(ctx context.Context) error {
	route := w.client.newRoute(w.Key)
	if err := w.limitRequest(ctx, &route, &forward.Request{Key: w.Key, Write: &record.Write{}}); errors.Is(err, record.ErrTooLate) {
		return err
	}
	return nil // The write itself reports any other failure.
}

// CheckReplacement returns record.ErrTooLate unless the request of ctx may replace the revision of key
// with modTime. A compare-and-swap of that revision can then replace nothing newer, however late it is.
func (c *Client) CheckReplacement(ctx context.Context, key record.Key, modTime time.Time) error {
	write := c.BeginWrite(ctx, WriteRules{Key: key})
	return write.checkAllowingRetry(ctx, "", func() error {
		if write.isFresh() {
			return nil
		}
		return write.checkModTime(modTime)
	})
}

// IsRequestFresh reports whether the request of ctx may replace any revision of key.
func (c *Client) IsRequestFresh(ctx context.Context, key record.Key) bool {
	return c.BeginWrite(ctx, WriteRules{Key: key}).isFresh()
}

// isFresh reports whether w may replace any revision. It accepts a nil receiver.
func (w *ClientWrite) isFresh() bool { return w == nil || w.getRemainingFreshness() > 0 }

// limitWriteTime sets when request expires, and what it may replace. The holder
// enforces both, because this server can stall right after this check.
func (r *route) limitWriteTime(ctx context.Context, request *forward.Request) error {
	if r.write == nil {
		request.ExpiresAt = r.client.clock.Now() + ticketLifetime
		return r.limitToAuthorization(ctx, sendtime.FindRequest(ctx), request)
	}
	if err := r.write.limitRequest(ctx, r, request); err != nil {
		return err
	}
	return r.limitToAuthorization(ctx, r.write.request, request)
}

// limitToAuthorization makes request expire before a revocation that this server has missed must take effect.
func (r *route) limitToAuthorization(ctx context.Context, sender *sendtime.Request, request *forward.Request) error {
	if sender == nil || sender.Authorizer == nil {
		return nil
	}
	// As its own holder, a server that was frozen with its clock could commit before it has heard from any peer.
	if r.set.Servers[r.holder] == r.set.Transport.Self() {
		if err := r.set.ConfirmClock(ctx, sender.GetLastReadTime()); err != nil {
			return err
		}
	}
	validUntil, err := sender.RenewAuthorization(ctx)
	request.ExpiresAt = min(request.ExpiresAt, validUntil)
	return err
}

func (w *ClientWrite) limitRequest(ctx context.Context, writeRoute *route, request *forward.Request) error {
	if err := w.waitIfOvertaken(ctx); err != nil {
		return err
	}
	// Any other write is small, and may be speculative or stand for others that began later. Its ModTime serves as its start.
	if request.Write.Confirm != nil || request.Write.KeepModTime {
		request.MinAge = new(min(w.request.GetHeaderAge(), w.client.tombstoneAge))
	}
	return w.checkAllowingRetry(ctx, request.Write.ETag, func() (err error) {
		now := w.client.clock.Now()
		if remaining := w.getRemainingFreshness(); remaining > 0 {
			request.Predecessor = nil
			request.ExpiresAt = now + min(ticketLifetime, remaining)
			return nil
		}
		if request.Predecessor, err = w.readPredecessor(ctx, *writeRoute); err != nil {
			return err
		}
		// Under a later token, an absent key may belong to a later bucket.
		request.Ticket.MaxToken = min(request.Ticket.MaxToken, request.Predecessor.Token)
		request.ExpiresAt = w.client.clock.Now() + ticketLifetime
		return nil
	})
}

// waitIfOvertaken fails if the key may have been written since the request was sent, and the client has left.
// A slow client and a delayed request look alike, but only the latter is followed by the end of its connection.
func (w *ClientWrite) waitIfOvertaken(ctx context.Context) error {
	headerAge := w.request.GetHeaderAge()
	now := w.getSetTime()
	age, mayBeAbandoned := w.client.refusals.FindPossibleAge(w.request, headerAge, now)
	if !mayBeAbandoned {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, sendtime.DisconnectDelay)
	defer cancel()
	route := w.client.newRoute(w.Key)
	reply := route.call(readContext, &forward.Request{Kind: forward.Read})
	isKnown := reply.Err == nil || errors.Is(reply.Err, record.ErrNotFound)
	changeTime, err := w.includeChangeTime(readContext, reply.Value, reply.Value.GetStartTime())
	if isKnown && err == nil && changeTime.Before(now.Add(-age)) {
		return nil
	}
	return sendtime.WaitForDisconnection(ctx)
}

// checkAllowingRetry runs check. If that finds the request too late, but it is
// the retry of a client with a wrong clock, check runs again without the signing time.
func (w *ClientWrite) checkAllowingRetry(ctx context.Context, content string, check func() error) error {
	// A request with many keys must end promptly after its refusal.
	if err := w.request.CheckRefusal(); err != nil {
		return err
	}
	if err := check(); !errors.Is(err, record.ErrTooLate) {
		return err
	}
	if err := w.client.refusals.RefuseUnlessRetry(ctx, w.request, w.getSetTime(), content); err != nil {
		return err
	}
	return check()
}

// readPredecessor returns the key's current revision, if a write that is not fresh may replace it.
// route is a copy of the write's, so that both share one retryTimeout.
func (w *ClientWrite) readPredecessor(ctx context.Context, route route) (*protocol.Predecessor, error) {
	if w.MustBeFresh || w.request.HasEarlyStall() || w.request.HasLongStall() {
		return nil, record.ErrTooLate
	}
	reply, modTime, err := w.Watch.observeKey(ctx, &route)
	if err == nil {
		modTime, err = w.includeChangeTime(ctx, reply.Value, modTime)
	}
	if err != nil {
		return nil, err
	}
	// The read may have waited for the connections whose handshakes assume a freeze.
	if w.request.HasUnknownAge() {
		return nil, record.ErrTooLate
	}
	return &protocol.Predecessor{Revision: reply.Value.Revision, Token: reply.Token}, w.checkModTime(modTime)
}

// includeChangeTime returns the latest of modTime, ChangedAt and the FindChangeTime of current.
func (w *ClientWrite) includeChangeTime(ctx context.Context, current record.Value, modTime time.Time) (time.Time, error) {
	if w.ChangedAt.After(modTime) {
		modTime = w.ChangedAt
	}
	if w.FindChangeTime == nil {
		return modTime, nil
	}
	changeTime, err := w.FindChangeTime(ctx, current)
	if changeTime.After(modTime) {
		return changeTime, err
	}
	return modTime, err
}

func (w *ClientWrite) checkModTime(modTime time.Time) error {
	// modTime is by another server's time of the set.
	age := w.request.EstimateAge(w.getSetTime())
	now := w.findEarliestNow(age)
	sendTime := now.Add(-age)
	// No request is sent after its arrival. A SentAfter that is well beyond that is by other clocks, and proves nothing.
	if arrivalTime := now.Add(-w.request.GetHeaderAge()); w.SentAfter.After(sendTime) && protocol.MayReplaceLate(arrivalTime, w.SentAfter) {
		sendTime = slices.MinFunc([]time.Time{w.SentAfter, arrivalTime}, time.Time.Compare)
	}
	if !protocol.MayReplaceLate(sendTime, modTime) {
		return record.ErrTooLate
	}
	return nil
}

// findEarliestNow returns the lowest time of any set that may have written the key within age. Sets on other servers have other clocks.
func (w *ClientWrite) findEarliestNow(age time.Duration) time.Time {
	sets := w.client.sets
	layout := sets.Layout.Current()
	key := w.Key.Relocate(layout)
	earliest := sets.Get(key.Set).EarliestNow()
	_, move := key.FindRole(layout)
	mayHaveMoved := key != w.Key || move != nil || layout.Sets[key.Set].ImportedAt != 0 && sets.Layout.GetAge() <= age
	if !mayHaveMoved {
		return earliest
	}
	for _, set := range sets.ListAll() {
		// The servers of an unrelated set may be down or retired.
		if now := set.EarliestNow(); !now.IsZero() && now.Before(earliest) {
			earliest = now
		}
	}
	return earliest
}

// isCoveredBy reports whether the start time of overwrite also protects w from late writes, so that w may count
// as applied before it. A slow upload may have begun long before w. It accepts a nil receiver.
func (w *ClientWrite) isCoveredBy(overwrite record.Value) bool {
	// w began before overwrite.ModTime. This bound needs no agreement of two clocks, and has no more error than they do.
	const maxPromptDuration = time.Second
	startTime := overwrite.GetStartTime()
	return w == nil || overwrite.ModTime.Sub(startTime) <= maxPromptDuration || !startTime.Before(w.getSetTime().Add(-w.request.GetHeaderAge()))
}

func (w *ClientWrite) getRemainingFreshness() time.Duration {
	return protocol.FreshnessLimit - w.request.EstimateAge(w.getSetTime())
}

func (w *ClientWrite) getSetTime() time.Time { return w.client.GetSetTime(w.Key.Set) }

// prepareConfirmation precedes the Confirm step of a write under ticket. It accepts a nil receiver.
func (w *ClientWrite) prepareConfirmation(ctx context.Context, ticket protocol.Ticket) error {
	if w == nil {
		return nil
	}
	if w.Tracker != nil {
		w.Tracker.ticket = ticket
	}
	if w.CheckScope == nil {
		return nil
	}
	return w.CheckScope(ctx)
}
