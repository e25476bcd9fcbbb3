package s3api

import (
	"time"

	"golang.org/x/sys/unix"

	"skerry/internal/base/stall"
)

const (
	// signatureTimeResolution is the resolution of x-amz-date.
	signatureTimeResolution = time.Second
	// kernelTimeResolution is the longest timer tick of Linux.
	kernelTimeResolution = 10 * time.Millisecond
)

// trackArrival makes the age of a mutating request available to package record, which
// refuses a write that could undo later writes of a client that has given up on it.
func (r *request) trackArrival() {
	stalls := r.connection.stalls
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
	b.arrival.Complete(time.Duration(b.connection.readTCPInfo().Last_data_recv) * time.Millisecond)
	b.arrival = nil
}

// recordEstablishment dates an accepted connection, which may have waited in the listen backlog.
func (c *connection) recordEstablishment(stalls *stall.Monitor) {
	c.stalls = stalls
	now := stalls.Now()
	// Nothing has been sent yet, so the kernel counts this field from the establishment.
	c.nextRequestAfter = now - time.Duration(c.readTCPInfo().Last_data_sent)*time.Millisecond - kernelTimeResolution
}

// startRequest returns a time before which the current request was not sent. A client
// sends the next one only after the response to this one.
func (c *connection) startRequest() (sentAfter time.Duration) {
	sentAfter = c.nextRequestAfter
	c.nextRequestAfter = c.stalls.Now()
	return sentAfter
}

// readTCPInfo returns zero values for a closed socket, whose requests are canceled, and for an in-memory connection.
func (c *connection) readTCPInfo() (info unix.TCPInfo) {
	_ = c.controlSocket(func(descriptor uintptr) {
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}

// controlSocket calls control unless the connection is closed or is no TCP socket.
func (c *connection) controlSocket(control func(descriptor uintptr)) error {
	if c.raw == nil {
		return nil
	}
	return c.raw.Control(control)
}
