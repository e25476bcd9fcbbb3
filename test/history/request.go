package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing/iotest"
	"time"

	"skerry/internal/api/sigv4"
)

const (
	// proxyTimeout is how long a request with KeepsConnection waits for its response.
	proxyTimeout = 2 * time.Minute
	// maxBufferedBodySize fits the receive buffer of a server that does not read.
	maxBufferedBodySize = 32 << 10
	// maxAttemptCount is the default of the AWS SDKs.
	maxAttemptCount = 3
	// lateRefusalText is part of the message of a 503 that refuses a write for its signing time.
	lateRefusalText = "signing time"
)

var errTruncatedUpload = errors.New("the client disconnected during the upload")

// Interruption changes when a client disconnects. With the zero value it does so after Options.Timeout.
type Interruption struct {
	// TruncatesBody disconnects after half of the body.
	TruncatesBody bool
	// ResponseTimeout, if positive, disconnects that long after the request was sent.
	ResponseTimeout time.Duration
	// KeepsConnection ignores Options.Timeout, like a proxy whose own client has left.
	KeepsConnection bool
}

type request struct {
	server   int
	endpoint string // replaces that of server, if set
	method   string
	key      string // "" addresses the bucket
	query    url.Values
	header   http.Header
	body     []byte
	// permittedCodes are error codes that are correct for this request, although no fault justifies them.
	permittedCodes []string
	Interruption
}

type response struct {
	outcome       Outcome
	status        int
	header        http.Header
	contentLength int
	body          []byte
	err           error
	endTime       time.Time
	delivery      time.Duration // as in Operation
}

func quoteETag(etag string) string   { return `"` + etag + `"` }
func unquoteETag(etag string) string { return strings.Trim(etag, `"`) }

// sendRequest makes one attempt, unless the client's clock is wrong and the server refuses it for that.
func (r *Recorder) sendRequest(q request) response {
	for attemptCount := 1; ; attemptCount++ {
		answer := r.attemptRequest(q)
		isRefusedAsLate := answer.status == http.StatusServiceUnavailable && bytes.Contains(answer.body, []byte(lateRefusalText))
		if isRefusedAsLate {
			answer.outcome = Failed
		}
		if !isRefusedAsLate || r.client.ClockSkew == 0 || attemptCount == maxAttemptCount {
			return answer
		}
		time.Sleep(retryDelay)
	}
}

// attemptRequest reports a response that no fault justifies as a violation.
func (r *Recorder) attemptRequest(q request) response {
	timeout := r.options.Timeout
	if q.KeepsConnection {
		timeout = max(timeout, proxyTimeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var wasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasConnected.Store(true) }}
	var delivery atomic.Int64
	trace.WroteRequest = func(httptrace.WroteRequestInfo) {
		if len(q.body) <= maxBufferedBodySize || q.endpoint != "" {
			delivery.Store(int64(time.Since(r.StartTime)))
		}
		if q.ResponseTimeout > 0 {
			time.AfterFunc(q.ResponseTimeout, cancel)
		}
	}
	reply, err := r.exchangeHeaders(httptrace.WithClientTrace(ctx, trace), q)
	if err != nil {
		answer := response{outcome: Unknown, err: err, endTime: time.Now(), delivery: time.Duration(delivery.Load())}
		if q.TruncatesBody || !wasConnected.Load() {
			answer.outcome = Failed
		}
		return answer
	}
	defer reply.Body.Close()
	answer := response{status: reply.StatusCode, header: reply.Header, contentLength: int(reply.ContentLength), endTime: time.Now()}
	answer.delivery = time.Duration(delivery.Load())
	answer.body, answer.err = io.ReadAll(reply.Body)
	if r.isRefusedForClockSkew(reply) {
		answer.outcome = Failed
		answer.err = fmt.Errorf("status=%d from a server with date=%q", answer.status, reply.Header.Get("Date"))
		return answer
	}
	isRead := q.method == http.MethodGet || q.method == http.MethodHead
	namesVersion := q.query.Has("versionId") || strings.Contains(q.header.Get("X-Amz-Copy-Source"), "versionId=")
	if !answer.classifyOutcome(q.permittedCodes, namesVersion) || isRead && answer.status == http.StatusInsufficientStorage {
		r.reportViolation("unexpected response at %.6f: server=%d %s key=%q query=%q: %v",
			answer.endTime.Sub(r.StartTime).Seconds(), q.server, q.method, q.key, q.query.Encode(), answer.err)
	}
	return answer
}

// isRefusedForClockSkew reports whether the server's clock is too far from the client's for it to accept a signature.
func (r *Recorder) isRefusedForClockSkew(reply *http.Response) bool {
	date, err := http.ParseTime(reply.Header.Get("Date"))
	return reply.StatusCode == http.StatusForbidden && err == nil && (time.Since(date)+r.client.ClockSkew).Abs() > 15*time.Minute
}

func (r *Recorder) exchangeHeaders(ctx context.Context, q request) (*http.Response, error) {
	target := cmp.Or(q.endpoint, r.options.Endpoints[q.server]) + "/" + r.options.Bucket
	if q.key != "" {
		target += "/" + string(sigv4.AppendEscaped(nil, r.options.Prefix+q.key, true))
	}
	var body io.Reader = bytes.NewReader(q.body)
	if q.TruncatesBody {
		body = io.MultiReader(bytes.NewReader(q.body[:len(q.body)/2]), iotest.ErrReader(errTruncatedUpload))
	}
	message, err := http.NewRequestWithContext(ctx, q.method, target, body)
	if err != nil {
		return nil, err
	}
	message.URL.RawQuery, message.ContentLength = q.query.Encode(), int64(len(q.body))
	maps.Copy(message.Header, q.header)
	// Without a payload hash, only the server's own length check rejects a truncated upload.
	r.signer.SignAt(message, sigv4.UnsignedPayload, time.Now().Add(r.client.ClockSkew))
	return r.transport.RoundTrip(message)
}

// classifyOutcome sets outcome and err from the status, and reports whether the status is permitted.
func (a *response) classifyOutcome(permittedCodes []string, namesVersion bool) (isPermitted bool) {
	if a.status < http.StatusMultipleChoices {
		a.outcome = Succeeded
		return true
	}
	var failure struct{ Code, Message string }
	_ = xml.Unmarshal(a.body, &failure) // The body is empty after HEAD, and may be truncated.
	switch {
	case a.status == http.StatusNotFound && (failure.Code == "NoSuchKey" || namesVersion && failure.Code == "NoSuchVersion" || failure.Code == ""):
		a.outcome = NotFound
	case namesVersion && a.status == http.StatusMethodNotAllowed && a.header.Get(deleteMarkerHeader) == "true":
		a.outcome = Succeeded
	case a.status == http.StatusPreconditionFailed:
		a.outcome = PreconditionFailed
	default:
		a.outcome, a.err = Unknown, fmt.Errorf("status=%d code=%s: %s", a.status, failure.Code, failure.Message)
		if a.status < http.StatusInternalServerError || a.status == http.StatusInsufficientStorage {
			a.outcome = Failed
		}
		return a.status == http.StatusServiceUnavailable || a.status == http.StatusInsufficientStorage ||
			a.status == http.StatusRequestedRangeNotSatisfiable || failure.Code == "RequestTimeout" || slices.Contains(permittedCodes, failure.Code)
	}
	return true
}

// decodeResponse decodes the XML body of a successful response, and otherwise changes the outcome to Failed.
func decodeResponse[Result any](answer *response) (result Result, ok bool) {
	if answer.err == nil && answer.outcome != Succeeded {
		answer.err = fmt.Errorf("status=%d", answer.status)
	}
	if answer.err == nil {
		answer.err = xml.Unmarshal(answer.body, &result)
	}
	if answer.err != nil {
		answer.outcome = Failed
	}
	return result, answer.err == nil
}
