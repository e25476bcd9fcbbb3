package record

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// ticketLifetime, by the holder's clock, keeps a gateway that wakes from a long
	// pause from applying a write whose client has given up and written newer data.
	ticketLifetime = 3 * time.Second
	// ticketReuseTime is how long a gateway uses a ticket without asking for a new one.
	ticketReuseTime = 2 * time.Second

	maxAuthorizationCount = 64
)

type heldTicket struct {
	ticket
	holder     int
	receivedAt time.Duration // by Service.clock
}

// Get returns the newest version of key. It fails with ErrNotFound only if a quorum confirms the absence.
func (s *Service) Get(ctx context.Context, key Key, withData bool) (Value, error) {
	var cached Value
	if withData {
		cached, _ = s.values.Get(key)
	}
	route := s.newRoute(key)
	answer, _ := route.call(ctx, &request{kind: readOperation, key: key, withData: withData, cachedVersion: cached.Version})
	if answer.err != nil {
		return Value{}, answer.err
	}
	if len(answer.value.Data) > 0 {
		s.values.Set(key, answer.value, int64(len(answer.value.Data)+len(answer.value.Meta))+keyOverheadBytes/4)
	} else if answer.value.Version == cached.Version {
		answer.value.Data = cached.Data
	}
	return answer.value, answer.err
}

// Rewrite commits the newest version of key again under a new token, and returns it
// with its Data. No write that was authorized before the call can commit afterwards.
func (s *Service) Rewrite(ctx context.Context, key Key) (Value, error) {
	route := s.newRoute(key)
	answer, _ := route.call(ctx, &request{kind: rewriteOperation, key: key, withData: true})
	return answer.value, answer.err
}

// Write applies write at most once. After ErrUnavailable, ErrFull or an error of
// ctx the outcome is unknown; after any other error the write was not applied.
func (s *Service) Write(ctx context.Context, key Key, write Write) (modTime time.Time, err error) {
	if len(write.Meta) > MaxMetaSize || len(write.Data) > MaxDataSize {
		return modTime, fmt.Errorf("record has metaSize=%d dataSize=%d, limits are %d and %d", len(write.Meta), len(write.Data), MaxMetaSize, MaxDataSize)
	}
	route := s.newRoute(key)
	identity := s.pending.begin(route.keyHash)
	defer s.pending.end(identity.requestID)
	held, isKnownKey := s.tickets.Get(key)
	var confirmedToken uint64
	for attempt := 1; attempt <= maxAuthorizationCount; attempt++ {
		switch holder := route.selectHolder(); {
		case held.token != 0 && held.holder == holder && s.clock.Now()-held.receivedAt <= ticketReuseTime:
		case attempt == 1 && !isKnownKey && write.mayCreate():
			held = heldTicket{ticket: ticket{purgeEpoch: s.purgeEpochs[key.Set].Load()}, holder: holder}
		default:
			answer, holder := route.call(ctx, &request{kind: prepareOperation, key: key})
			if answer.err != nil {
				return modTime, answer.err
			}
			held = heldTicket{answer.ticket, holder, s.clock.Now()}
		}
		if write.Confirm != nil && confirmedToken != held.token {
			if err := write.Confirm(ctx); err != nil {
				return modTime, err
			}
			confirmedToken = held.token
		}
		if err := ctx.Err(); err != nil {
			return modTime, err
		}
		authorized := request{kind: writeOperation, key: key, identity: identity, ticket: held.ticket, write: &write}
		if err := findWriteWindow(ctx, key).restrict(&authorized, s.clock.Now()-held.receivedAt); err != nil {
			return modTime, err
		}
		answer := route.send(ctx, held.holder, &authorized)
		if errors.Is(answer.err, errReplaced) {
			return modTime, ErrTooLate
		}
		if answer.mayBeApplied {
			answer, held.holder = route.settleWrite(ctx, authorized, answer.err)
		}
		if answer.mayBeApplied || !isRetryable(answer.err) && !errors.Is(answer.err, errNotAuthorized) {
			return answer.value.ModTime, answer.err
		}
		if held.ticket, held.receivedAt = answer.ticket, s.clock.Now(); !isRetryable(answer.err) {
			continue // a new ticket needs no delay, which would let it expire in turn
		}
		if err := route.prepareRetry(ctx, held.holder, answer.err); err != nil {
			return modTime, err
		}
	}
	return modTime, fmt.Errorf("%w: key=%q was not written in attemptCount=%d", ErrUnavailable, key.Name, maxAuthorizationCount)
}

// settleWrite finds the outcome of an authorized write that failed with cause.
// If the write was not applied and never will be, the reply has the error cause.
func (r *route) settleWrite(ctx context.Context, authorized request, cause error) (answer reply, holder int) {
	if ctx.Err() != nil {
		return reply{err: ctx.Err(), mayBeApplied: true}, 0
	}
	if errors.Is(cause, ErrFull) {
		return reply{err: cause, mayBeApplied: true}, 0
	}
	r.service.counters.settlements.Add(1)
	authorized.kind = settleOperation
	answer, holder = r.call(ctx, &authorized)
	for open := authorized.write.OpenScope; errors.Is(answer.err, ErrScopeClosed) && open != nil && open(ctx) == nil; {
		answer, holder = r.call(ctx, &authorized)
	}
	if errors.Is(answer.err, errNotApplied) {
		answer.err = cause
	} else if answer.err != nil {
		answer.err, answer.mayBeApplied = fmt.Errorf("%w: outcome of the write is unknown: %s", ErrUnavailable, answer.err.Error()), true
	}
	return answer, holder
}
