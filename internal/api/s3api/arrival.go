package s3api

import (
	"time"

	"skerry/internal/base/stall"
)

const (
	// signatureTimeResolution is the resolution of x-amz-date.
	signatureTimeResolution = time.Second
)

// trackArrival makes the age of a mutating request available to package record, which
// refuses a write that could undo later writes of a client that has given up on it.
func (r *request) trackArrival() {
	stalls := r.connection.Stalls()
	sentAfter := r.sentAfter
	// A proxy can also deliver an abandoned request on a new connection after a stall. A wrong client
	// clock then causes a refusal or loses this extra protection. It has no effect without a stall.
	if signedAt := r.authorization.SignedAt; !signedAt.IsZero() {
		sentAfter = min(sentAfter, stalls.ConvertWallTime(signedAt)+signatureTimeResolution)
	}
	r.body.arrival = stalls.BeginArrival(sentAfter)
	r.ctx = stall.WithArrival(r.ctx, r.body.arrival)
	r.body.expectedBytes = r.http.ContentLength
	if r.http.ContentLength == 0 {
		r.body.completeArrival()
	}
}

// completeArrival runs when the last byte of the body has been read.
func (b *bodyReader) completeArrival() {
	if b.arrival == nil {
		return
	}
	b.arrival.Complete(b.connection.MeasureTimeSinceLastByte())
	b.arrival = nil
}
