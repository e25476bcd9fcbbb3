package s3api

import (
	"net"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/stall"
	"skerry/internal/kv/client"
	"skerry/internal/kv/sendtime"
)

// fingerprintHeaders tell requests for one URL apart, and are the same in every attempt of a request.
var fingerprintHeaders = [...]string{
	"Amz-Sdk-Invocation-Id", "X-Forwarded-For", "Content-Md5", "X-Amz-Content-Sha256", "X-Amz-Checksum-Crc32",
	"If-Match", "If-None-Match", copySourceHeader,
}

// trackArrival makes the send time of a mutating request available to package kv, which
// refuses a write that could undo later writes of a client that has given up on it.
// arrival must have begun before the authentication, whose wait is no delay of the network.
func (r *request) trackArrival(arrival *stall.Arrival) {
	host, _, _ := net.SplitHostPort(r.http.RemoteAddr)
	client := r.caller.GetOwnerID() + " at " + host
	r.body.arrival = arrival
	r.body.sendTime = sendtime.NewRequest(r.body.arrival, sendtime.Signature{
		Time: r.authorization.SignedAt, Fingerprint: r.computeFingerprint(),
		Client: client, Sender: xxh3.HashStringSeed(r.header.Get("X-Forwarded-For"), xxh3.HashString(client)),
		IsProxied: r.header.Get("X-Forwarded-For") != "",
	})
	r.body.sendTime.Authorizer = r
	r.ctx = sendtime.WithRequest(r.ctx, r.body.sendTime)
	r.body.expectedBytes = r.http.ContentLength
	if r.http.ContentLength == 0 {
		arrival.Complete(max(r.connection.MeasureTimeSinceLastByte(), arrival.GetHeaderAge()))
		r.body.arrival = nil
	}
}

// checkArrivalAge leaves an upload whose small body has met a stall to the comparison with its key's version.
func (r *request) checkArrivalAge() error {
	if r.operation.class.isUpload() && r.body.prefetched != nil && r.body.sendTime != nil && !r.body.sendTime.HasUploadWaitedTooLong() {
		return nil
	}
	return client.CheckArrivalAge(r.ctx)
}

func (r *request) computeFingerprint() (fingerprint uint64) {
	for _, text := range [...]string{r.caller.GetOwnerID(), r.http.Method, r.bucket, r.key, r.http.URL.RawQuery} {
		fingerprint = xxh3.HashStringSeed(text, fingerprint)
	}
	for _, name := range fingerprintHeaders {
		fingerprint = xxh3.HashStringSeed(r.header.Get(name), fingerprint)
	}
	return fingerprint
}

// completeArrival runs when the last byte of the body has been read.
func (b *bodyReader) completeArrival() {
	if b.arrival == nil {
		return
	}
	b.arrival.Complete(b.connection.MeasureTimeSinceLastByte())
	b.arrival = nil
}
