package s3api

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"time"

	"skerry/internal/api/cors"
	"skerry/internal/api/httpserver"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/fair"
	"skerry/internal/base/strictxml"
	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object/access"
	"skerry/internal/object/lifecycle"
	"skerry/internal/object/s3error"
	"skerry/internal/storage/disk"
)

// statusClientClosed is the conventional status for a request that its client abandoned.
const statusClientClosed = 499

// preconditionMessage is Amazon S3's text, by which s3fs recognizes that an open file was overwritten.
const preconditionMessage = "At least one of the pre-conditions you specified did not hold"

// apiError is an S3 error response.
type apiError struct {
	status        int
	code, message string
}

func (e *apiError) Error() string { return e.message }

func newError(status int, code, format string, arguments ...any) error {
	return &apiError{status, code, fmt.Sprintf(format, arguments...)}
}

// newUnsupportedError takes the description of a feature.
func newUnsupportedError(format string, arguments ...any) error {
	return &apiError{http.StatusNotImplemented, "NotImplemented", fmt.Sprintf(format, arguments...) + " is not supported"}
}

// errorCodes is searched in order and never modified.
var errorCodes = [...]struct {
	cause  error
	status int
	code   string
}{
	{fair.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"},
	{httpserver.ErrConnectionLimit, http.StatusServiceUnavailable, "SlowDown"},
	{s3error.ErrNoSuchKey, http.StatusNotFound, "NoSuchKey"},
	{s3error.ErrPreconditionFailed, http.StatusPreconditionFailed, "PreconditionFailed"},
	{s3error.ErrNoSuchBucket, http.StatusNotFound, "NoSuchBucket"},
	{s3error.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload"},
	{s3error.ErrNotModified, http.StatusPreconditionFailed, "PreconditionFailed"}, // of a copy source
	{s3error.ErrInvalidRange, http.StatusRequestedRangeNotSatisfiable, "InvalidRange"},
	{s3error.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{quota.ErrExceeded, http.StatusForbidden, "QuotaExceeded"},
	{s3error.ErrBadDigest, http.StatusBadRequest, "BadDigest"},
	{s3error.ErrEntityTooLarge, http.StatusBadRequest, "EntityTooLarge"},
	{s3error.ErrEntityTooSmall, http.StatusBadRequest, "EntityTooSmall"},
	{s3error.ErrIncompleteBody, http.StatusBadRequest, "IncompleteBody"},
	{s3error.ErrInvalidArgument, http.StatusBadRequest, "InvalidArgument"},
	{s3error.ErrInvalidBucketName, http.StatusBadRequest, "InvalidBucketName"},
	{s3error.ErrInvalidPart, http.StatusBadRequest, "InvalidPart"},
	{s3error.ErrInvalidPartOrder, http.StatusBadRequest, "InvalidPartOrder"},
	{s3error.ErrInvalidRequest, http.StatusBadRequest, "InvalidRequest"},
	{s3error.ErrInvalidTag, http.StatusBadRequest, "InvalidTag"},
	{s3error.ErrKeyTooLong, http.StatusBadRequest, "KeyTooLongError"},
	{s3error.ErrMetadataTooLarge, http.StatusBadRequest, "MetadataTooLarge"},
	{s3error.ErrNoParts, http.StatusBadRequest, "MalformedXML"},
	{errMalformedXML, http.StatusBadRequest, "MalformedXML"},
	{strictxml.ErrMalformed, http.StatusBadRequest, "MalformedXML"},
	{strictxml.ErrUnknownElement, http.StatusNotImplemented, "NotImplemented"},
	{cors.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{lifecycle.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{format.ErrNotFinalized, http.StatusBadRequest, "InvalidRequest"},

	{access.ErrUnknownKey, http.StatusForbidden, "InvalidAccessKeyId"},
	{sigv4.ErrAnonymous, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrMissingDate, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrExpired, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrUnsignedHeader, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrClockSkew, http.StatusForbidden, "RequestTimeTooSkewed"},
	{sigv4.ErrSignatureMismatch, http.StatusForbidden, "SignatureDoesNotMatch"},
	{sigv4.ErrUnsupportedScheme, http.StatusBadRequest, "InvalidRequest"},
	{sigv4.ErrMalformedHeader, http.StatusBadRequest, "AuthorizationHeaderMalformed"},
	{sigv4.ErrMalformedQuery, http.StatusBadRequest, "AuthorizationQueryParametersError"},
	{sigv4.ErrInvalidHash, http.StatusBadRequest, "InvalidArgument"},
	{sigv4.ErrHashMismatch, http.StatusBadRequest, "XAmzContentSHA256Mismatch"},
	{sigv4.ErrMalformedChunk, http.StatusBadRequest, "IncompleteBody"},

	{record.ErrFull, http.StatusInsufficientStorage, "InsufficientStorage"},
	{disk.ErrFull, http.StatusInsufficientStorage, "InsufficientStorage"},
	{s3error.ErrOperationAborted, http.StatusServiceUnavailable, "SlowDown"}, // few clients retry S3's 409
	{record.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"},
	{record.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{extent.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{extent.ErrNotDurable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{extent.ErrQuarantined, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{access.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "ServiceUnavailable"},
}

// classifyError keeps the details of server errors, which name peers and disks, from the client.
func classifyError(err error) apiError {
	if known, found := errors.AsType[*apiError](err); found {
		return *known
	}
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		return apiError{http.StatusBadRequest, "MaxMessageLengthExceeded", fmt.Sprintf("the body exceeds %d bytes", tooLarge.Limit)}
	}
	if refusal, found := errors.AsType[*sendtime.LagError](err); found {
		// Few clients would retry RequestTimeTooSkewed.
		return apiError{http.StatusServiceUnavailable, "ServiceUnavailable", refusal.Error()}
	}
	for _, entry := range &errorCodes {
		if !errors.Is(err, entry.cause) {
			continue
		}
		if entry.status == http.StatusPreconditionFailed {
			return apiError{entry.status, entry.code, preconditionMessage}
		}
		if entry.status >= http.StatusInternalServerError {
			err = entry.cause
		}
		return apiError{entry.status, entry.code, err.Error()}
	}
	return apiError{http.StatusInternalServerError, "InternalError", "internal error; see the server log"}
}

// reportError classifies err, and logs at most one server error per second.
func (r *request) reportError(err error) apiError {
	failure := classifyError(err)
	if failure.status < http.StatusInternalServerError || failure.status == http.StatusNotImplemented {
		return failure
	}
	if r.http.Context().Err() != nil || errors.Is(err, errClientDisconnected) || errors.Is(err, httpserver.ErrEvicted) {
		return apiError{statusClientClosed, "ClientDisconnected", "the client closed the connection"}
	}
	if second := time.Now().Unix(); r.lastErrorLogSecond.Swap(second) != second {
		r.options.Logger.Warn("S3 request failed", "request_id", r.id, "operation", r.observation.Operation,
			"bucket", r.bucket, "key", r.key, "status", failure.status, "error", err)
	}
	return failure
}

// findFailedCondition returns the header that caused a 412, or "" if the request has several conditions.
func (r *request) findFailedCondition(status int) (condition string) {
	if status != http.StatusPreconditionFailed {
		return ""
	}
	for name := range r.http.Header {
		if strings.HasPrefix(name, "If-") || strings.HasPrefix(name, "X-Amz-Copy-Source-If-") {
			if condition != "" {
				return ""
			}
			condition = name
		}
	}
	return condition
}

// writeError avoids xml.Encoder, because refusing a request must stay cheap under overload.
func (r *request) writeError(err error) {
	failure := r.reportError(err)
	r.audit.errorCode = failure.code
	if r.observation.Status != 0 && !r.isKeptAlive {
		// The body is shorter than Content-Length, so net/http closes the
		// connection. A download that its client abandons is not a failure.
		if failure.status != statusClientClosed {
			r.observation.Status = failure.status
		}
		return
	}
	if failure.status != http.StatusRequestedRangeNotSatisfiable {
		// The headers describe the result that was expected, except the one with which a draining server ends the connection.
		maps.DeleteFunc(r.writer.Header(), func(name string, _ []string) bool { return name != "Connection" })
	}
	encoded := bytes.NewBuffer(make([]byte, 0, 384))
	encoded.WriteString(xml.Header + "<Error>")
	for _, field := range [...]struct{ name, text string }{
		{"Code", failure.code}, {"Message", failure.message}, {"Condition", r.findFailedCondition(failure.status)},
		{"BucketName", r.bucket}, {"Key", r.key}, {"RequestId", r.id},
	} {
		if field.text != "" {
			encoded.WriteString("<" + field.name + ">")
			xml.Escape(encoded, []byte(field.text))
			encoded.WriteString("</" + field.name + ">")
		}
	}
	encoded.WriteString("</Error>")
	_ = r.writeEncodedXML(failure.status, encoded.Bytes()) // fails only if the client has disconnected
}

// FindErrorStatus returns the HTTP status with which a request answers err.
func FindErrorStatus(err error) int { return classifyError(err).status }
