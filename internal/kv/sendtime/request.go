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
	// minEarlyStall is below the duration that a server assumes for a freeze that it cannot measure.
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
	// Authorizer is nil for a sender whose permission cannot end. It must be set before the first write.
	Authorizer Authorizer

	arrival   *stall.Arrival
	signature Signature
	body      bodyDelays
	// ageAtHeader is the delay by stalls that was known when the header was read.
	ageAtHeader time.Duration

	// One decision of Refusals covers all keys of the request.
	decision atomic.Pointer[func() error]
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

// GetLastReadTime returns the value of stall.Monitor.Now at which the latest bytes of the request were read.
func (r *Request) GetLastReadTime() time.Duration { return r.body.getSummary().lastReadAt }

// HasWaitedTooLong reports whether the request is no longer fresh by this server's own measurement.
func (r *Request) HasWaitedTooLong() bool { return r.arrival.Age() >= protocol.FreshnessLimit }

// HasUploadWaitedTooLong is HasWaitedTooLong without the stalls between the header and the last read of the body.
// Those have only aged the request, as they do if the body is streamed.
func (r *Request) HasUploadWaitedTooLong() bool {
	sinceLastRead := r.arrival.GetMonitor().Now() - r.body.getSummary().lastReadAt
	return r.HasWaitedTooLong() && r.ageAtHeader+sinceLastRead >= protocol.FreshnessLimit
}

// HasEarlyStall reports whether this server has stalled for long at the start of the request or just after its body.
// EstimateAge can then be too low: a freeze that no peer remembers has only an assumed duration, and
// one that is revealed late omits the retransmission delay of the bytes that were read before.
func (r *Request) HasEarlyStall() bool {
	return r.arrival.SumEarlyStalls(protocol.FreshnessLimit, r.body.getSummary().lastReadAt) >= minEarlyStall
}

// HasLongStall reports whether this server has stalled for so long, since the client
// may have sent the last byte, that the client may take the outcome that it reads for final.
func (r *Request) HasLongStall() bool {
	return r.arrival.GetMonitor().HasStallSince(r.body.getSummary().startedAt, minLongStall)
}

// HasUnknownAge reports whether this server has assumed a freeze since the client may have sent the last byte.
// The lag of a signing time includes the whole freeze. With one, a body that continues afterwards keeps
// its estimated age, so that a restart of all peers fails no running upload.
func (r *Request) HasUnknownAge() bool {
	summary := r.body.getSummary()
	since := summary.lastReadAt
	if r.signature.Time.IsZero() || r.isRetry.Load() {
		since = summary.startedAt
	}
	return r.arrival.GetMonitor().HasAssumedFreezeSince(since)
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
