package s3api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"skerry/internal/api/admission"
	"skerry/internal/api/apierror"
	"skerry/internal/api/httpserver"
	"skerry/internal/base/buffer"
	"skerry/internal/base/stall"
	"skerry/internal/kv/client"
	"skerry/internal/kv/sendtime"
	"skerry/internal/object/s3error"
)

// uploadProgressBytes is how much of a body a client must send in each httpserver.UploadTimeout.
const uploadProgressBytes = 64 << 10

// bodyReader reads an undecoded request body and enforces a minimum rate. Only
// the time spent waiting for the client counts, not the server's backpressure.
type bodyReader struct {
	source        io.Reader
	connection    *httpserver.Connection
	transfer      *admission.Transfer // nil for a small body
	prefetched    []byte              // the whole body, if it is small
	receivedBytes int64
	waited        time.Duration // since receivedBytes last passed a multiple of uploadProgressBytes
	err           error

	arrival       *stall.Arrival    // of a mutating request, until the body has been read
	sendTime      *sendtime.Request // set together with arrival
	watch         *client.KeyWatch  // set if an upload is read before its write begins
	expectedBytes int64
}

func (b *bodyReader) Read(p []byte) (int, error) {
	// After io.EOF a deadline would hit net/http's disconnect detection and cancel the request.
	if b.err != nil {
		return 0, b.err
	}
	b.transfer.DelayIfPreempted()
	started := time.Now()
	if b.connection != nil && b.source != http.NoBody {
		_ = b.connection.SetReadDeadline(started.Add(httpserver.UploadTimeout - b.waited)) // a closed socket fails the read
	}
	n, err := b.transfer.TrackClientIO(b.source.Read, p)
	wait := time.Since(started)
	b.waited += wait
	if b.arrival != nil {
		b.sendTime.RecordBodyWait(wait, n)
	}
	if b.receivedBytes%uploadProgressBytes+int64(n) >= uploadProgressBytes {
		b.waited = 0
	}
	b.receivedBytes += int64(n)
	if b.receivedBytes == b.expectedBytes || errors.Is(err, io.EOF) {
		b.completeArrival()
	}
	switch {
	case err == nil || errors.Is(err, io.EOF):
		b.err = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = apierror.New(http.StatusBadRequest, "RequestTimeout", "the client sent less than %d bytes in %v", uploadProgressBytes, httpserver.UploadTimeout)
	default:
		b.err = fmt.Errorf("%w: reading failed after %d bytes: %v", s3error.ErrIncompleteBody, b.receivedBytes, err)
	}
	return n, b.err
}

func (b *bodyReader) prefetch(size int) error {
	if size == 0 {
		return nil
	}
	b.prefetched = buffer.Get(size)
	_, err := io.ReadFull(b, b.prefetched)
	return err
}

func (b *bodyReader) releaseBuffer() {
	buffer.Put(b.prefetched)
	b.prefetched = nil
}

// discardUnreadBody follows a failed condition, which can precede the first read of a large body. Many clients read
// the response only after they have sent all of it, and would get a reset connection instead of the error.
func (r *request) discardUnreadBody() {
	awaitsPermission := r.body.receivedBytes == 0 && r.header.Get("Expect") != ""
	if r.body.prefetched == nil && !awaitsPermission {
		_, _ = io.Copy(io.Discard, &r.body) // The condition has failed either way.
	}
}
