package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/admission"
	"skerry/internal/api/httpserver"
	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/stall"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// request is the state of one S3 request and its response.
type request struct {
	*Handler
	ctx         context.Context
	http        *http.Request
	header      http.Header
	query       url.Values
	bucket, key string
	id          string
	started     time.Time
	sentAfter   time.Duration // see httpserver.Connection.StartRequest

	operation *operation

	authorization sigv4.Authorization
	authorizer
	// hasUnconfirmedKey is true while a read has not passed confirmAccessKey.
	hasUnconfirmedKey bool

	audit    auditDetails
	ticket   admission.Ticket
	transfer *admission.Transfer // nil unless a body is being streamed
	body     bodyReader

	writer                http.ResponseWriter
	connection            *httpserver.Connection // nil unless a Server accepted the request
	isConnectionActive    bool
	isConnectionStreaming bool
	headerValues          []string    // backs the response header's value slices
	corsHeaders           http.Header // sent with any response
	isKeptAlive           bool        // sendKeepAlive has sent the response header
	bodyStatus            int         // sent with the first body bytes
	observation           Observation // Status is 0 until the response header is sent
}

func newRequest(h *Handler, w http.ResponseWriter, httpRequest *http.Request) *request {
	// net/http omits 100 Continue for an empty body. botocore then misparses the
	// next response on the connection.
	if httpRequest.ContentLength == 0 && strings.EqualFold(httpRequest.Header.Get("Expect"), "100-continue") {
		w.WriteHeader(http.StatusContinue)
	}
	conn := httpserver.FindConnection(httpRequest.Context())
	var sentAfter time.Duration
	if conn != nil {
		sentAfter = conn.StartRequest()
	}
	return &request{
		Handler:      h,
		ctx:          httpRequest.Context(),
		http:         httpRequest,
		header:       httpRequest.Header,
		id:           strconv.FormatUint(rand.Uint64()|1<<63, 16),
		started:      time.Now(),
		sentAfter:    sentAfter,
		body:         bodyReader{source: httpRequest.Body, connection: conn},
		ticket:       h.options.Admission.NewTicket(),
		writer:       w,
		connection:   conn,
		headerValues: make([]string, 0, 8),
		operation:    unknownOperation,
	}
}

func (r *request) serve(hostBucket string) error {
	r.bucket, r.key = s3header.SplitPath(r.http.URL.Path, hostBucket)
	if r.http.Method == http.MethodOptions {
		r.operation = preflightOperation
		return r.servePreflight()
	}
	r.prepareCORSHeaders()
	if r.http.URL.RawQuery != "" {
		r.query = r.http.URL.Query() // authenticate rejects a malformed query
	}
	// The operation is found first so that refused requests are counted under its name.
	op, routeErr := r.routes.findOperation(r.http, r.bucket, r.key, r.query)
	if r.operation = op; op.refusal != nil {
		return op.refusal
	}
	var arrival *stall.Arrival
	if routeErr == nil && !op.isRead() && r.connection != nil {
		arrival = r.connection.Stalls().BeginArrival(r.sentAfter)
	}
	if err := r.authenticate(hostBucket); err != nil {
		return err
	}
	r.removeImpliedCacheControl()
	defer r.watchAccessKey()()
	r.ctx = r.options.Admission.WithAccessKey(r.ctx, r.accessKey.ID)
	if routeErr != nil {
		return routeErr
	}
	op.removeIgnoredHeaders(r.header)
	if err := r.authorizeOperation(op, r.bucket, r.key, r.header); err != nil {
		return err
	}
	if err := op.checkInputs(r.header, r.query, r.authorization.IsVersion2); err != nil {
		return err
	}
	if err := r.checkBodyFraming(); err != nil {
		return err
	}
	if err := r.confirmEncryption(); err != nil {
		return err
	}
	if arrival != nil {
		r.ctx = r.connection.WatchDisconnection(r.ctx)
		r.trackArrival(arrival)
	}
	if err := r.admit(); err != nil {
		return err
	}
	if !op.hasBody {
		if err := r.checkEmptyBody(); err != nil {
			return err
		}
	}
	if !op.isRead() {
		if err := r.checkAccessKey(); err != nil {
			return err
		}
	}
	if err := r.checkArrivalAge(); err != nil {
		return err
	}
	r.hasUnconfirmedKey = op.isRead()
	err := op.serve(r)
	return cmp.Or(r.confirmAccessKey(), err) // An error such as NoSuchKey also describes the bucket.
}

func (r *request) authenticate(hostBucket string) (err error) {
	r.authorization, err = r.verifier.Verify(r.http, hostBucket, func(id string) (string, error) {
		r.audit.claimedKey = id
		key, err := r.options.Keys.LookupKey(r.ctx, id)
		if err != nil {
			return "", err
		}
		r.authorizer = authorizer{accessKey: key, query: r.query}
		return string(key.Secret), nil
	})
	if r.accessKey != nil {
		isMatch := !errors.Is(err, sigv4.ErrSignatureMismatch)
		if err := r.options.Admission.AdmitLogin(r.ctx, r.http, string(r.accessKey.Secret), isMatch); err != nil {
			return err
		}
	}
	if r.options.Keys.HasExpired(r.authorization.ExpiresAt) {
		return sigv4.ErrExpired // Verify has only the local clock.
	}
	r.audit.isAuthenticated = err == nil
	return err
}

// removeImpliedCacheControl drops the Cache-Control header that net/http derives from "Pragma: no-cache",
// which an upload would store. Only the signature shows whether the client has sent it too.
func (r *request) removeImpliedCacheControl() {
	if r.header.Get("Pragma") == "no-cache" && slices.Equal(r.header["Cache-Control"], []string{"no-cache"}) && !r.authorization.IsHeaderSigned("Cache-Control") {
		r.header.Del("Cache-Control")
	}
}

// confirmAccessKey looks up the key of a read again, before its response starts. A machine that was frozen
// with its clock trusts its cached keys until it hears from a peer, which the read's quorum guarantees.
func (r *request) confirmAccessKey() error {
	if !r.hasUnconfirmedKey {
		return nil
	}
	r.hasUnconfirmedKey = false
	if r.options.Keys.HasExpired(r.authorization.ExpiresAt) {
		return sigv4.ErrExpired
	}
	return r.checkAccessKey()
}

func (r *request) releaseResources() {
	r.releaseTicket()
	r.deactivateConnection()
	r.body.releaseBuffer()
}

// parseCount parses the non-negative integer parameter name. Empty text gives defaultValue.
func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, strconv.IntSize-1)
	if err != nil {
		return 0, fmt.Errorf("%w: %s=%q is not a non-negative integer", s3error.ErrInvalidArgument, name, text)
	}
	return int(count), nil
}

// parsePageSize parses the parameter name and limits it to one page.
func parsePageSize(name, text string) (int, error) {
	count, err := parseCount(name, text, codec.MaxPageEntries)
	return min(count, codec.MaxPageEntries), err
}

func (r *request) parsePartNumber() (int, error) {
	text := r.query.Get("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > codec.MaxPartCount {
		return 0, fmt.Errorf("%w: partNumber=%q is not an integer from 1 to %d", s3error.ErrInvalidArgument, text, codec.MaxPartCount)
	}
	return number, nil
}
