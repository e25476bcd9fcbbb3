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
	// minEarlyStall is the time within which the revocation of an access key takes effect.
	minEarlyStall = 3 * time.Second
	// minLongStall leaves a write's ticket time to expire within the 15 s after which an unknown outcome is final.
	minLongStall = 10 * time.Second
)

// Signature describes how a client signed a request.
type Signature struct {
	// Time is by the client's clock. It is zero for a presigned URL, which is old by design.
	Time time.Time
	// Fingerprint is a hash of the access key, the operation and its parameters. A retry has the same one.
	Fingerprint uint64
	// Client names the sender for an operator.
	Client string
	// Sender is a hash that also tells the clients of one proxy apart.
	Sender uint64
	// IsProxied means that the request is older than its connection to this server.
	IsProxied bool
}

// Request is the evidence for the send time of one client request. It is safe for concurrent use.
type Request struct {
	arrival   *stall.Arrival
	signature Signature
	body      bodyDelays
	// ageAtHeader is the delay by stalls that was known when the header was read.
	ageAtHeader time.Duration

	// One decision of Refusals covers all keys of the request.
	decision sync.Once
	isRetry  atomic.Bool
	refusal  atomic.Pointer[LagError]
}

// NewRequest describes a request whose header has just been read.
func NewRequest(arrival *stall.Arrival, signature Signature) *Request {
	headerAt := arrival.GetHeaderTime()
	return &Request{
		arrival: arrival, signature: signature, ageAtHeader: arrival.Age(),
		body: bodyDelays{lastReadAt: headerAt, segments: []bodySegment{{startedAt: headerAt}}},
	}
}

// RecordBodyWait notes that a read of the body has returned byteCount bytes after wait. The client may
// have sent the remaining bytes before a long pause or while this server did not read, and have given up since.
func (r *Request) RecordBodyWait(wait time.Duration, byteCount int) {
	r.body.recordRead(r.arrival.GetMonitor().Now(), wait, byteCount)
}

// GetHeaderAge returns a lower bound of the time since the client began the request.
// It omits freezes, which may have preceded the header or be only assumed.
func (r *Request) GetHeaderAge() time.Duration {
	return max(r.arrival.GetHeaderAge()-r.arrival.GetFrozenTime(), 0)
}

// HasWaitedTooLong reports whether the request is no longer fresh by this server's own measurement.
func (r *Request) HasWaitedTooLong() bool { return r.arrival.Age() >= protocol.FreshnessLimit }

// HasUploadWaitedTooLong is HasWaitedTooLong without the stalls between the header and the last read of the body.
// Those have only aged the request, as they do if the body is streamed.
func (r *Request) HasUploadWaitedTooLong() bool {
	sinceLastRead := r.arrival.GetMonitor().Now() - r.body.getSummary().lastReadAt
	return r.HasWaitedTooLong() && r.ageAtHeader+sinceLastRead >= protocol.FreshnessLimit
}

// HasEarlyStall reports whether this server may have stalled for long before it authenticated
// the request. Its copy of the access keys and its wall clock may then have been outdated.
// The access key is checked again after the last read of a body, which covers each stall before that read except a freeze.
func (r *Request) HasEarlyStall() bool {
	return r.arrival.SumEarlyStalls(protocol.FreshnessLimit, r.body.getSummary().lastReadAt) >= minEarlyStall
}

// HasLongStall reports whether this server has stalled for so long, since the client
// may have sent the last byte, that the client may take the outcome that it reads for final.
func (r *Request) HasLongStall() bool {
	return r.arrival.GetMonitor().HasStallSince(r.body.getSummary().startedAt, minLongStall)
}

// EstimateAge returns how long before now, a wall time, the client may have sent the last byte.
func (r *Request) EstimateAge(now time.Time) time.Duration {
	// A delay of the body can overlap with a stall or with the time in the kernel's buffer.
	age := r.arrival.Age()
	maxAge := max(age, r.ageAtHeader+r.arrival.GetHeaderAge())
	return r.estimateTransitTime(now) + min(age+r.body.getSummary().delay, maxAge)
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

// CheckRefusal returns the LagError with which Refusals has refused r, if any. It accepts a nil receiver.
func (r *Request) CheckRefusal() error {
	if r != nil && r.refusal.Load() != nil {
		return r.refusal.Load()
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
