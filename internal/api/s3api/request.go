package s3api

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/httpserver"
	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
	"skerry/internal/api/sts"
	"skerry/internal/base/stall"
	"skerry/internal/object/event"
)

// request executes one S3 request. Its embedded parts do one job each.
type request struct {
	*Handler
	ctx       context.Context
	http      *http.Request
	operation *operation
	sentAfter time.Duration // see httpserver.Connection.StartRequest

	authorization sigv4.Authorization
	// hasUnconfirmedKey is true while a read has not passed confirmAccessKey.
	hasUnconfirmedKey bool

	arguments
	authorizer
	reservation
	response
	body  bodyReader
	audit auditDetails

	version         reportedVersion
	knownVersioning bucketVersioning
	// dataDenial is the object.DeleteEntry.DataDenial of DeleteObject.
	dataDenial error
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
	r := &request{
		Handler: h, ctx: httpRequest.Context(), http: httpRequest, operation: unknownOperation, sentAfter: sentAfter,
		arguments:   arguments{header: httpRequest.Header},
		reservation: reservation{ticket: h.options.Admission.NewTicket(), connection: conn},
		body:        bodyReader{source: httpRequest.Body, connection: conn},
	}
	r.response = response{
		writer: w, id: strconv.FormatUint(rand.Uint64()|1<<63, 16), started: time.Now(), isHead: httpRequest.Method == http.MethodHead,
		held: &r.reservation, confirmer: r, headerValues: make([]string, 0, 8),
	}
	return r
}

func (r *request) serve(hostBucket string) error {
	r.bucket, r.key = s3header.SplitPath(r.http.URL.Path, hostBucket)
	if r.http.Method == http.MethodOptions {
		r.operation, r.vary = preflightOperation, preflightOperation.vary
		return r.servePreflight()
	}
	if r.http.Method == http.MethodPost && r.bucket == "" && r.key == "" {
		return sts.TranslateError(r.serveSTS())
	}
	r.prepareCORSHeaders()
	if r.http.URL.RawQuery != "" {
		r.query = r.http.URL.Query() // authenticate rejects a malformed query
	}
	// The operation is found first so that refused requests are counted under its name.
	op, routeErr := r.routes.findOperation(r.http, r.bucket, r.key, r.query)
	if r.operation, r.vary = op, op.vary; op.refusal != nil {
		return op.refusal
	}
	var arrival *stall.Arrival
	if routeErr == nil && !op.isRead() && r.connection != nil {
		arrival = r.connection.Stalls().BeginArrival(r.sentAfter)
	}
	err := r.authenticate(hostBucket)
	if errors.Is(err, sigv4.ErrAnonymous) {
		err = r.admitAnonymous()
	}
	if err != nil {
		return err
	}
	r.removeImpliedCacheControl()
	defer r.watchAccessKey()()
	if !r.caller.IsAnonymous() {
		r.ctx = r.options.Admission.WithAccessKey(r.ctx, r.caller.GetOwnerID())
	}
	if routeErr != nil {
		return routeErr
	}
	op.removeIgnoredHeaders(r.header)
	if err := r.authorizeOperation(); err != nil {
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
	if err := r.checkArrivalAge(); err != nil {
		return err
	}
	if op.eventType != 0 {
		r.ctx = event.WithOrigin(r.ctx, r)
	}
	r.hasUnconfirmedKey = op.isRead()
	err = op.serve(r)
	return r.confirmAccessKey(err) // An error such as NoSuchKey also describes the bucket.
}

func (r *request) authenticate(hostBucket string) (err error) {
	r.authorization, err = r.verifier.Verify(r.http, hostBucket, r.lookUpSecret)
	return r.finishAuthentication(err)
}

// lookUpSecret sets the caller, which is only a claim until the signature is verified.
func (r *request) lookUpSecret(accessKeyID string) (string, error) {
	r.audit.claimedKey = accessKeyID
	caller, secret, err := r.options.Keys.LookupCaller(r.ctx, accessKeyID, sigv4.FindSessionToken(r.header, r.query))
	r.caller = caller
	return string(secret), err
}

// finishAuthentication takes the result of the signature's verification.
func (r *request) finishAuthentication(err error) error {
	if r.caller.Key != nil {
		isMatch := !errors.Is(err, sigv4.ErrSignatureMismatch)
		if err := r.options.Admission.AdmitLogin(r.ctx, r.http, string(r.caller.Key.Secret), isMatch); err != nil {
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

func (r *request) releaseResources() {
	r.releaseTicket()
	r.deactivateConnection()
	r.body.releaseBuffer()
}
