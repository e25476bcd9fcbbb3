package s3api

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/stall"
	"skerry/internal/object"
)

// bodyReader reads an undecoded request body and enforces a minimum rate. Only
// the time spent waiting for the client counts, not the server's backpressure.
type bodyReader struct {
	source        io.Reader
	connection    *connection
	prefetched    []byte // the whole body, if it is small
	receivedBytes int64
	waited        time.Duration // since receivedBytes last passed a multiple of uploadProgressBytes
	err           error

	arrival       *stall.Arrival // of a mutating request, until the body has been read
	expectedBytes int64
}

func (b *bodyReader) Read(p []byte) (int, error) {
	// After io.EOF a deadline would hit net/http's disconnect detection and cancel the request.
	if b.err != nil {
		return 0, b.err
	}
	started := time.Now()
	if b.connection != nil && b.source != http.NoBody {
		_ = b.connection.SetReadDeadline(started.Add(uploadStallTimeout - b.waited)) // a closed socket fails the read
	}
	n, err := b.source.Read(p)
	b.waited += time.Since(started)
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
		b.err = newError(http.StatusBadRequest, "RequestTimeout", "the client sent less than %d bytes in %v", uploadProgressBytes, uploadStallTimeout)
	default:
		b.err = fmt.Errorf("%w: reading failed after %d bytes: %v", object.ErrIncompleteBody, b.receivedBytes, err)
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

// openPayload returns the authenticated and decoded body with its Content-MD5.
// trailer is filled when the body reaches io.EOF, and is nil if there can be none.
func (r *request) openPayload() (body object.Body, trailer http.Header, err error) {
	var source io.Reader = &r.body
	if r.body.prefetched != nil {
		source = bytes.NewReader(r.body.prefetched)
	}
	if r.authorization.HasTrailer() {
		trailer = make(http.Header, 1)
	}
	if body.Reader, err = r.authorization.OpenPayload(source, trailer); err != nil {
		return body, nil, err
	}
	if body.Size, err = r.parsePayloadSize(); err != nil {
		return body, nil, err
	}
	if values := r.header["Content-Md5"]; values != nil {
		body.ContentMD5, err = base64.StdEncoding.DecodeString(values[0])
		if err != nil || len(body.ContentMD5) != md5.Size {
			return body, nil, newError(http.StatusBadRequest, "InvalidDigest", "Content-MD5 %q is not a base64 MD5 digest", values[0])
		}
	}
	return body, trailer, nil
}

// parsePayloadSize returns the decoded size of the body, or -1 if it is unknown.
func (r *request) parsePayloadSize() (int64, error) {
	if !r.authorization.IsChunked() {
		return r.http.ContentLength, nil
	}
	const name = "X-Amz-Decoded-Content-Length"
	size, err := parseCount(name, r.header.Get(name), -1)
	return int64(size), err
}

// openBody is openPayload plus the x-amz-checksum-* header or trailer.
func (r *request) openBody() (object.Body, error) {
	body, trailer, err := r.openPayload()
	if err == nil {
		err = r.attachChecksum(&body, trailer)
	}
	return body, err
}
