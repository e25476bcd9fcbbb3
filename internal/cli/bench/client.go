package bench

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/api/sigv4"
)

const (
	// readBufferSize lets one read return a header and a body of 64 KiB.
	readBufferSize = 72 << 10
	// A body up to maxCoalescedBytes is sent in one write with its header.
	maxCoalescedBytes = 64 << 10
	maxDrainedBytes   = 64 << 10
	maxDocumentBytes  = 16 << 20
	// The delay before retry n is uniform in [0, n*retryBackoff).
	retryBackoff = 100 * time.Millisecond
	// uncheckedIdleTime is below any server's idle timeout or restart time.
	uncheckedIdleTime = 200 * time.Millisecond
)

// request is an S3 request. Its key and query must need no escaping.
type request struct {
	method string
	key    string
	query  string
	// headerName, in canonical form, and headerValue are an optional header.
	headerName, headerValue string
	body                    [][]byte
	// isAbandoned closes the connection without reading the rest of the response.
	isAbandoned bool
	// isForm sends the body to STS instead of the bucket.
	isForm bool
	// signer, if set, replaces that of the target.
	signer *sigv4.Signer
}

// target is the state that all clients share.
type target struct {
	options            *Options
	balancer           *balancer
	signer, formSigner *sigv4.Signer
	// A client holds buffers only while it is writing or reading, so a few
	// buffers, which stay in the CPU cache, serve thousands of clients.
	requestBuffers, responseBuffers sync.Pool
}

type requestBuffers struct {
	message []byte
	signed  http.Request
}

type responseBuffers struct {
	reader  *bufio.Reader
	request http.Request // tells http.ReadResponse the method
	scratch []byte
}

func newTarget(options *Options) (*target, error) {
	b, err := newBalancer(options)
	if err != nil {
		return nil, err
	}
	signer := sigv4.NewSigner(options.AccessKey, options.SecretKey, options.Region).WithSessionToken(options.SessionToken)
	return &target{
		options: options, balancer: b, signer: signer, formSigner: signer.ForSTS(),
		requestBuffers: sync.Pool{New: func() any {
			return &requestBuffers{signed: http.Request{URL: &url.URL{}, Header: http.Header{}}}
		}},
		responseBuffers: sync.Pool{New: func() any {
			return &responseBuffers{reader: bufio.NewReaderSize(nil, readBufferSize), scratch: make([]byte, segmentSize)}
		}},
	}, nil
}

// outcome describes an operation, apart from its error.
type outcome struct {
	key        string // empty for an operation on the bucket
	byteCount  int64
	isConflict bool
	// isCaught is set if an attempt timed out on a paused endpoint.
	isCaught      bool
	retriedErrors []error
}

// client performs one operation at a time.
type client struct {
	*target
	random  *rand.Rand
	outcome outcome

	failedEndpoint *endpoint // of the previous attempt, if that failed
}

// responseHandler verifies a response. It may use scratch until it returns.
type responseHandler func(response *http.Response, scratch []byte) error

func (t *target) newClient(stream uint64) *client {
	return &client{
		target: t,
		random: rand.New(rand.NewPCG(t.options.Seed, xxh3.HashSeed(nil, uint64(t.options.ProcessIndex)<<48|stream))),
	}
}

// retry calls attempt until it succeeds, fails permanently, or has been called
// Options.AttemptCount times.
func (c *client) retry(attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if err == nil || attemptCount == c.options.AttemptCount || !isRetryable(err) {
			return err
		}
		c.outcome.retriedErrors = append(c.outcome.retriedErrors, err)
		time.Sleep(time.Duration(c.random.Int64N(int64(attemptCount) * int64(retryBackoff))))
	}
}

// sendWithRetries is send for a request that is the same in every attempt.
func (c *client) sendWithRetries(r *request, handle responseHandler) error {
	return c.retry(func() error { return c.send(r, handle) })
}

// send makes one attempt on one endpoint.
func (c *client) send(r *request, handle responseHandler) error {
	startTime := time.Now()
	e := c.balancer.selectEndpoint(c.random, c.failedEndpoint)
	c.outcome.key, c.failedEndpoint = r.key, nil
	err := c.exchange(e, r, handle)
	if err == nil {
		return nil
	}
	c.failedEndpoint = e
	if os.IsTimeout(err) && e.wasPausedDuring(startTime) && c.balancer.isMostlyAvailable() {
		c.outcome.isCaught = true
	}
	return fmt.Errorf("%s %s key=%q query=%q: %w", r.method, e.url, r.key, r.query, err)
}

func (c *client) exchange(e *endpoint, r *request, handle responseHandler) error {
	conn, err := e.acquireConnection(c.options.Timeout)
	if err != nil {
		return err
	}
	writeErr := conn.writeAndAwaitReply(func() error { return c.writeRequest(conn, e.host, r) })

	// A server may answer with an error and close before it has read the body,
	// so there may be a response despite writeErr.
	buffers := c.responseBuffers.Get().(*responseBuffers)
	defer c.responseBuffers.Put(buffers)
	buffers.reader.Reset(conn)
	buffers.request.Method = r.method
	response, err := http.ReadResponse(buffers.reader, &buffers.request)
	if err != nil {
		e.releaseConnection(conn, false)
		if !os.IsTimeout(err) {
			e.closeIdleConnections() // They are older, so the server has closed them too.
		}
		return cmp.Or(writeErr, err)
	}
	if response.StatusCode < http.StatusInternalServerError {
		e.responseCount.Add(1)
	}
	err = handle(response, buffers.scratch)
	conn.trustedUntil = time.Time{}
	// MinIO closes a connection unannounced after it rejects a request with a body.
	if len(r.body) == 0 || response.StatusCode == http.StatusOK {
		conn.trustedUntil = time.Now().Add(uncheckedIdleTime)
	}
	_, isStatusError := errors.AsType[*statusError](err)
	isIntact := writeErr == nil && (err == nil || isStatusError)
	e.releaseConnection(conn, isIntact && !r.isAbandoned && !response.Close && drainBody(response))
	return err
}

func (c *client) writeRequest(conn *connection, host string, r *request) error {
	buffers := c.requestBuffers.Get().(*requestBuffers)
	defer c.requestBuffers.Put(buffers)
	signed := &buffers.signed
	signed.Method, signed.Host, signed.URL.RawQuery = r.method, host, r.query
	switch {
	case r.isForm:
		signed.URL.Path = "/"
	case r.key == "":
		signed.URL.Path = "/" + c.options.Bucket
	default:
		signed.URL.Path = "/" + c.options.Bucket + "/" + r.key
	}
	clear(signed.Header)
	if r.headerName != "" {
		signed.Header[r.headerName] = []string{r.headerValue}
	}
	cmp.Or(r.signer, c.signer).Sign(signed, c.hashPayload(r))

	b := appendStrings(buffers.message[:0], r.method, " ", signed.URL.RequestURI(), " HTTP/1.1\r\nHost: ", host, "\r\n")
	for name, values := range signed.Header {
		b = appendStrings(b, name, ": ", values[0], "\r\n")
	}
	bodySize := 0
	for _, slice := range r.body {
		bodySize += len(slice)
	}
	if r.method == http.MethodPut || r.method == http.MethodPost {
		b = appendStrings(b, "Content-Length: ", strconv.Itoa(bodySize), "\r\n")
	}
	buffers.message = append(b, "\r\n"...)
	if bodySize > maxCoalescedBytes {
		return conn.writeSlices(append([][]byte{buffers.message}, r.body...))
	}
	for _, slice := range r.body {
		buffers.message = append(buffers.message, slice...)
	}
	_, err := conn.socket.Write(buffers.message)
	return err
}

func (c *client) hashPayload(r *request) string {
	if len(r.body) == 0 {
		return sigv4.EmptyPayloadHash
	}
	if !c.options.SignPayload && !r.isForm {
		return sigv4.UnsignedPayload
	}
	hash := sha256.New()
	for _, slice := range r.body {
		hash.Write(slice)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

func appendStrings(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = append(b, text...)
	}
	return b
}

// drainBody reports whether it read the response to its end.
func drainBody(response *http.Response) bool {
	_, err := io.CopyN(io.Discard, response.Body, maxDrainedBytes)
	return errors.Is(err, io.EOF)
}

// fetchDocument makes one attempt at a request whose answer is the XML document
// T. T needs an XMLName, because S3 may send an error document with status 200.
func fetchDocument[T any](c *client, r *request) (document T, err error) {
	err = c.send(r, func(response *http.Response, _ []byte) error {
		if err := checkStatus(response, http.StatusOK); err != nil {
			return err
		}
		return xml.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(&document)
	})
	return document, err
}

func fetchDocumentWithRetries[T any](c *client, r *request) (document T, err error) {
	err = c.retry(func() error {
		document, err = fetchDocument[T](c, r)
		return err
	})
	return document, err
}
