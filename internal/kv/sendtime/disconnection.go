package sendtime

import (
	"context"
	"time"

	"skerry/internal/base/clock"
)

const (
	// DisconnectDelay is the time in which the end of an abandoned connection follows its
	// request: a round trip, or TCP's shortest retransmission timeout.
	DisconnectDelay = 250 * time.Millisecond
	// maxClockLeadCount bounds memory. A client that has been forgotten is recorded again at its next prompt write.
	maxClockLeadCount = 4096
)

// clockLead is a lower bound of the amount by which a client's clock is ahead.
type clockLead struct{ lead, observedAt time.Duration }

// FindPossibleAge returns an upper bound of the time since request was sent, if its client may have given up and
// the end of its connection may still be on its way. Unlike Request.EstimateAge, it needs no sign of a delay.
// headerAge is a Request.GetHeaderAge from before now was read, so that no stall between the two looks like the lead of a clock.
func (r *Refusals) FindPossibleAge(request *Request, headerAge time.Duration, now time.Time) (age time.Duration, mayBeAbandoned bool) {
	maxAge := request.arrival.GetMaxAge()
	if request.signature.IsProxied {
		maxAge = max(maxAge, maxLag)
	}
	// The clock may have been corrected since, or belong to another client at that address.
	concealedDelay := min(r.updateClockLead(request, now.Add(-headerAge)), maxAge)
	age = request.estimateTransitTime(now) + request.arrival.GetHeaderAge() + concealedDelay
	if request.signature.Time.IsZero() {
		age = maxAge
	}
	return age, age >= lagTolerance && r.clock.Now()-request.body.getSummary().lastReadAt < DisconnectDelay
}

// updateClockLead returns how far the recent signatures of the request's sender were in the future.
func (r *Refusals) updateClockLead(request *Request, headerTime time.Time) time.Duration {
	known, _ := r.clockLeads.Get(request.signature.Sender)
	if r.clock.Now()-known.observedAt > maxLag {
		known = clockLead{}
	}
	// A much lower lead may be that of a delayed request, so the known one stays until it expires.
	if signedAt := request.signature.Time; signedAt.After(headerTime.Add(max(lagTolerance, known.lead-lagTolerance))) {
		known = clockLead{lead: max(known.lead, signedAt.Sub(headerTime)), observedAt: r.clock.Now()}
		r.clockLeads.Set(request.signature.Sender, known, 1)
	}
	return known.lead
}

// WaitForDisconnection lets the end of an abandoned connection arrive, which cancels ctx. It returns the error of ctx.
func WaitForDisconnection(ctx context.Context) error {
	clock.Sleep(ctx, DisconnectDelay)
	return ctx.Err()
}
