// Package s3error defines the errors of bucket, object and upload operations that have an S3 error code.
package s3error

import (
	"errors"
)

// Errors that correspond to the S3 error code of the same name. Any other error
// comes from object.Body.Reader, from a context, or from packages record and extent.
// Callers classify all of them with errors.Is.
var (
	ErrBadDigest          = errors.New("checksum does not match the data")
	ErrBucketExists       = errors.New("the bucket already exists")
	ErrBucketNotEmpty     = errors.New("bucket is not empty")
	ErrEntityTooLarge     = errors.New("size exceeds the maximum")
	ErrEntityTooSmall     = errors.New("part size is below the minimum")
	ErrIncompleteBody     = errors.New("body size differs from the declared size")
	ErrInvalidArgument    = errors.New("invalid argument")
	ErrInvalidBucketName  = errors.New("invalid bucket name")
	ErrInvalidBucketState = errors.New("the state of the bucket does not permit the request")
	ErrInvalidPart        = errors.New("invalid part")
	ErrInvalidPartOrder   = errors.New("part numbers are not in ascending order")
	ErrInvalidRange       = errors.New("range is not satisfiable")
	ErrInvalidRequest     = errors.New("invalid request")
	ErrInvalidTag         = errors.New("invalid tag")
	ErrKeyTooLong         = errors.New("key is too long")
	ErrMetadataTooLarge   = errors.New("metadata is too large")
	ErrNoSuchBucket       = errors.New("bucket does not exist")
	ErrNoSuchKey          = errors.New("key does not exist")
	ErrNoSuchUpload       = errors.New("multipart upload does not exist")
	ErrNoSuchVersion      = errors.New("version does not exist")
	ErrNotModified        = errors.New("object is not modified")
	ErrOperationAborted   = errors.New("a conflicting operation is in progress")

	ErrCompletionUndecidable = errors.New("an interrupted completion of this upload may have applied before the key was changed; abort the upload and start a new one")
	ErrPreconditionFailed    = errors.New("precondition failed")
)

// ErrDeleteMarker reports a request for the data or the tags of a delete marker. S3 answers MethodNotAllowed.
var ErrDeleteMarker = errors.New("version is a delete marker")

// ErrObjectLocked reports a removal or a shorter retention that the protection of a version forbids. S3 answers AccessDenied.
var ErrObjectLocked = errors.New("the version is protected by object lock")

// ErrNoParts reports a CompleteUpload request with an empty part list. S3 answers MalformedXML.
var ErrNoParts = errors.New("part list is empty")
