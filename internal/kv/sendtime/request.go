// Package sendtime estimates when a client sent a request that changes data.
//
// A client that gets no answer retries elsewhere and then writes newer data. Its first request may
// still be in a socket buffer, a retransmission queue or a proxy, and must not undo those writes
// when it arrives. A server can measure only its own part of that delay. The signing time covers the
// whole path, but comes from the client's clock. Request combines the two, and Refusals tells a
// wrong clock from a delay.
package sendtime

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/stall"
	"skerry/internal/kv/protocol"
)

const (
	// lagTolerance covers the resolution of a signing time and the error of a set's time, 1 s each.
	lagTolerance = 2 * time.Second
	// maxLag is the largest difference between the clocks at which a signature is accepted.
	maxLag = 15 * time.Minute
	// minBodyPause is the shortest wait for body bytes that counts as an outage and not as a slow transfer.
	// A shorter one fits between protocol.FreshnessLimit and the documented limit.
	minBodyPause = time.Second
	// minEarlyStall is the time within which the revocation of an access key takes effect.
	minEarlyStall = 3 * time.Second
)

// Signature describes how a client signed a request.
type Signature struct {
	// Time is by the client's clock. It is zero for a presigned URL, which is old by design.
	Time time.Time
	// Fingerprint is a hash of the access key, the operation and its parameters. A retry has the same one.
	Fingerprint uint64
	// Client names the sender for an operator.
	Client string
}

// Request is the evidence for the send time of one client request. It is safe for concurrent use.
type Request struct {
	arrival    *stall.Arrival
	signature  Signature
	pauseTotal atomic.Int64 // nanoseconds

	// One decision of Refusals covers all keys of the request.
	decision sync.Once
	isRetry  atomic.Bool
	refusal  atomic.Pointer[LagError]
}

// NewRequest describes a request whose header has just been read.
func NewRequest(arrival *stall.Arrival, signature Signature) *Request {
	return &Request{arrival: arrival, signature: signature}
}

// RecordBodyWait notes how long one read of the body waited. The client may have
// sent the remaining bytes before a long pause, and have given up during it.
func (r *Request) RecordBodyWait(wait time.Duration) {
	if wait > minBodyPause {
		r.pauseTotal.Add(int64(wait))
	}
}

// HasWaitedTooLong reports whether the request is no longer fresh by this server's own measurement.
func (r *Request) HasWaitedTooLong() bool { return r.arrival.Age() >= protocol.FreshnessLimit }

// HasEarlyStall reports whether this server may have stalled for long before it authenticated
// the request. Its copy of the access keys and its wall clock may then have been outdated.
func (r *Request) HasEarlyStall() bool {
	return r.arrival.SumEarlyStalls(protocol.FreshnessLimit) >= minEarlyStall
}

// EstimateAge returns how long before now, a wall time, the client may have sent the last byte.
func (r *Request) EstimateAge(now time.Time) time.Duration {
	return r.estimateTransitTime(now) + time.Duration(r.pauseTotal.Load()) + r.arrival.Age()
}

// estimateTransitTime returns how long the header may have been on its way to this server.
func (r *Request) estimateTransitTime(now time.Time) time.Duration {
	lag := r.computeLag(now)
	switch {
	case r.isRetry.Load():
		return 0
	case lag < -lagTolerance:
		return maxLag // A clock that is ahead conceals a delay of up to its own error.
	}
	return max(lag, 0)
}

// computeLag returns the time from the signature to the arrival of the header, which is the
// delay of the request plus the amount by which the client's clock is behind.
func (r *Request) computeLag(now time.Time) time.Duration {
	if r.signature.Time.IsZero() {
		return 0
	}
	return now.Sub(r.signature.Time) - r.arrival.GetHeaderAge()
}

// CheckRefusal returns the LagError with which Refusals has refused the request of ctx, if any.
func CheckRefusal(ctx context.Context) error {
	if request := FindRequest(ctx); request != nil && request.refusal.Load() != nil {
		return request.refusal.Load()
	}
	return nil
}

type requestKey struct{}

// WithRequest returns a context for the work of request.
func WithRequest(ctx context.Context, request *Request) context.Context {
	return context.WithValue(ctx, requestKey{}, request)
}

// FindRequest returns the value of WithRequest, or nil.
func FindRequest(ctx context.Context) *Request {
	request, _ := ctx.Value(requestKey{}).(*Request)
	return request
}
