package sendtime

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/record"
)

const (
	// maxRetryDelay is below any client's timeout, so a request that is repeated sooner has had an answer.
	maxRetryDelay = 3 * time.Second
	// maxLagDifference exceeds the resolution of a signing time.
	maxLagDifference = 1500 * time.Millisecond
	recordTimeout    = time.Second
	// maxRefusalCount bounds memory. A retry whose refusal was forgotten is refused once more.
	maxRefusalCount = 1 << 16
	// maxOldAttemptCount bounds the attempts of one fingerprint that are older than maxRetryDelay. A retry is recorded only after its body.
	maxOldAttemptCount = 256
)

// LagError refuses a write whose signing time is too far from its arrival. It wraps record.ErrTooLate.
type LagError struct {
	// Lag is negative if the signing time is in the future.
	Lag time.Duration
}

func (e *LagError) Error() string {
	relation := "before"
	if e.Lag < 0 {
		relation = "after"
	}
	return fmt.Sprintf("the request's signing time is %v %s its arrival, so it could undo a newer write; "+
		"repeat it within %v, and correct the client's clock", e.Lag.Abs().Round(time.Second), relation, maxRetryDelay)
}

func (e *LagError) Unwrap() error { return record.ErrTooLate }

// attempt is a request that was about to be refused. The durations are times of the recording server's stall.Monitor.
type attempt struct {
	signedAt                        time.Time
	headerAt, lastByteAt, refusedAt time.Duration
}

// isRetryOf reports whether the client has sent a in reaction to the refusal of earlier.
//
// One request cannot show whether it was delayed or its client's clock is wrong. A client that gets no
// answer repeats its request only after a timeout. So if both its clock and the server's show a
// shorter interval, it has received the refusal, and the lag that the two attempts share is no delay.
func (a attempt) isRetryOf(earlier attempt) bool {
	followsRefusal := a.headerAt >= earlier.refusedAt
	isPrompt := a.headerAt-earlier.lastByteAt <= maxRetryDelay
	lagDifference := (a.headerAt - earlier.headerAt) - a.signedAt.Sub(earlier.signedAt)
	return followsRefusal && isPrompt && lagDifference.Abs() <= maxLagDifference
}

// Refusals remembers the requests that were refused for their signing time, and recognizes their
// retries. A retry may reach any gateway, so each fingerprint is recorded by one server of the cluster.
type Refusals struct {
	transport *transport.Transport
	clock     *stall.Monitor
	// attempts has the latest attempts by fingerprint, because several clients can send the same request.
	attempts      *lru.Cache[uint64, []attempt]
	skewedClients *lru.Cache[string, SkewedClient]
	clockLeads    *lru.Cache[uint64, clockLead] // by Signature.Sender
}

// NewRefusals registers its method on t.
func NewRefusals(t *transport.Transport, clock *stall.Monitor) *Refusals {
	r := &Refusals{
		transport:     t,
		clock:         clock,
		attempts:      lru.New[uint64, []attempt](maxRefusalCount, nil),
		skewedClients: lru.New[string, SkewedClient](maxSkewedClientCount, nil),
		clockLeads:    lru.New[uint64, clockLead](maxClockLeadCount, nil),
	}
	t.Handle(rpc.RecordRefusal, r.handleRecord)
	return r
}

// RefuseUnlessRetry decides about the request of ctx, which is too late by Request.EstimateAge. If it is the
// retry of a refused one, the result is nil, and its signing time no longer counts. Otherwise the
// result wraps record.ErrTooLate. content identifies what the request writes, if its fingerprint does not.
func (r *Refusals) RefuseUnlessRetry(ctx context.Context, request *Request, now time.Time, content string) error {
	lag := request.computeLag(now)
	if lag.Abs() <= lagTolerance {
		return record.ErrTooLate
	}
	request.decision.CompareAndSwap(nil, new(worker.Once(func() error {
		if !r.recordAttempt(ctx, request, xxh3.HashStringSeed(content, request.signature.Fingerprint)) {
			request.refusal.Store(&LagError{Lag: lag})
			return nil
		}
		// Some clients do not sign again, so two of their abandoned attempts can look like a retry.
		if WaitForDisconnection(ctx) == nil {
			request.isRetry.Store(true)
			r.recordSkewedClient(request.signature.Client, lag)
		}
		return nil
	})))
	_ = (*request.decision.Load())() // The result is in request.
	if err := ctx.Err(); err != nil {
		return err
	}
	return request.CheckRefusal()
}

// recordAttempt reports false after any failure, which costs the client another retry.
func (r *Refusals) recordAttempt(ctx context.Context, request *Request, fingerprint uint64) (isRetry bool) {
	message := wire.AppendUint64(nil, fingerprint)
	message = wire.AppendUint64(message, uint64(request.signature.Time.UnixMilli()))
	message = wire.AppendUint64(message, uint64(request.arrival.GetHeaderAge()))
	message = wire.AppendUint64(message, uint64(request.arrival.Age()))
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	recorder := r.transport.SelectResponsiveServer(fingerprint, format.OldestProtocol)
	reply, err := r.transport.Call(ctx, recorder, transport.Small, rpc.RecordRefusal, message)
	return err == nil && wire.NewDecoder(reply).Bool()
}

func (r *Refusals) handleRecord(caller *transport.Request) {
	d := wire.NewDecoder(caller.Payload.Bytes)
	fingerprint := d.Uint64()
	current := attempt{signedAt: time.UnixMilli(int64(d.Uint64())), refusedAt: r.clock.Now()}
	current.headerAt = current.refusedAt - time.Duration(d.Uint64())
	current.lastByteAt = current.refusedAt - time.Duration(d.Uint64())
	if d.Err() != nil {
		caller.Fail(d.Err())
		return
	}
	attempts, _ := r.attempts.Get(fingerprint)
	isRetry := slices.ContainsFunc(attempts, current.isRetryOf)
	if !isRetry {
		for len(attempts) >= maxOldAttemptCount && current.refusedAt-attempts[0].refusedAt > maxRetryDelay {
			attempts = attempts[1:]
		}
		attempts = append(slices.Clip(attempts), current)
		r.attempts.Set(fingerprint, attempts, int64(len(attempts)))
	}
	caller.Reply(wire.AppendBool(nil, isRetry))
}
