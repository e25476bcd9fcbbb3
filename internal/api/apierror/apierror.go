// Package apierror maps the errors of all layers to the status and code of an S3 error response.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"skerry/internal/api/httpserver"
	"skerry/internal/api/s3xml"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/fair"
	"skerry/internal/base/strictxml"
	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object/access"
	"skerry/internal/object/cors"
	"skerry/internal/object/event"
	"skerry/internal/object/lifecycle"
	"skerry/internal/object/s3error"
	"skerry/internal/storage/disk"
)

// preconditionMessage is Amazon S3's text, by which s3fs recognizes that an open file was overwritten.
const preconditionMessage = "At least one of the pre-conditions you specified did not hold"

// Error is an S3 error response.
type Error struct {
	Status        int
	Code, Message string
}

func (e *Error) Error() string { return e.Message }

// New returns an Error with a formatted message.
func New(status int, code, format string, arguments ...any) error {
	return &Error{status, code, fmt.Sprintf(format, arguments...)}
}

// NewUnsupported takes the description of a feature.
func NewUnsupported(format string, arguments ...any) error {
	return &Error{http.StatusNotImplemented, "NotImplemented", fmt.Sprintf(format, arguments...) + " is not supported"}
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
	{s3error.ErrNoSuchVersion, http.StatusNotFound, "NoSuchVersion"},
	{s3error.ErrDeleteMarker, http.StatusMethodNotAllowed, "MethodNotAllowed"},
	{s3error.ErrNotModified, http.StatusPreconditionFailed, "PreconditionFailed"}, // of a copy source
	{s3error.ErrInvalidRange, http.StatusRequestedRangeNotSatisfiable, "InvalidRange"},
	{s3error.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{s3error.ErrBucketExists, http.StatusConflict, "BucketAlreadyOwnedByYou"},
	{s3error.ErrInvalidBucketState, http.StatusConflict, "InvalidBucketState"},
	{s3error.ErrObjectLocked, http.StatusForbidden, "AccessDenied"},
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
	{s3xml.ErrMalformed, http.StatusBadRequest, "MalformedXML"},
	{strictxml.ErrMalformed, http.StatusBadRequest, "MalformedXML"},
	{strictxml.ErrUnknownElement, http.StatusNotImplemented, "NotImplemented"},
	{cors.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{event.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{lifecycle.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{format.ErrNotFinalized, http.StatusBadRequest, "InvalidRequest"},

	{access.ErrUnknownKey, http.StatusForbidden, "InvalidAccessKeyId"},
	{access.ErrDenied, http.StatusForbidden, "AccessDenied"},
	{access.ErrInvalidToken, http.StatusBadRequest, "InvalidToken"},
	{access.ErrExpiredToken, http.StatusBadRequest, "ExpiredToken"},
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
	{s3error.ErrCompletionUndecidable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{sendtime.ErrUnauthorized, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{record.ErrTooLate, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{record.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{extent.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{extent.ErrNotDurable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{extent.ErrQuarantined, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{access.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "ServiceUnavailable"},
}

// ClassifyError keeps the details of server errors, which name peers and disks, from the client.
func ClassifyError(err error) Error {
	if known, found := errors.AsType[*Error](err); found {
		return *known
	}
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		return Error{http.StatusBadRequest, "MaxMessageLengthExceeded", fmt.Sprintf("the body exceeds %d bytes", tooLarge.Limit)}
	}
	if refusal, found := errors.AsType[*sendtime.LagError](err); found {
		// Few clients would retry RequestTimeTooSkewed.
		return Error{http.StatusServiceUnavailable, "ServiceUnavailable", refusal.Error()}
	}
	for _, entry := range &errorCodes {
		if !errors.Is(err, entry.cause) {
			continue
		}
		if entry.status == http.StatusPreconditionFailed {
			return Error{entry.status, entry.code, preconditionMessage}
		}
		if entry.status >= http.StatusInternalServerError && entry.status != http.StatusNotImplemented {
			err = entry.cause
		}
		return Error{entry.status, entry.code, err.Error()}
	}
	return Error{http.StatusInternalServerError, "InternalError", "internal error; see the server log"}
}
