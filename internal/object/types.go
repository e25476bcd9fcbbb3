package object

import (
	"io"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/storage/disk"
)

// Limits of the S3 API.
const (
	MaxKeyBytes          = 1024
	MaxUserMetadataBytes = 2 << 10
	MaxPutBytes          = 5 << 30 // one PUT, copy or part
	MinPartBytes         = 5 << 20 // every part but the last
	MaxObjectBytes       = 5 << 40
	MaxPartCount         = 10000
	MaxPageEntries       = 1000 // one listing page or bulk delete
)

// MaxInlineBytes is the largest body that is stored in its record instead of in extents.
const MaxInlineBytes = 128 << 10

// Pair is one tag or one entry of user metadata.
type Pair struct{ Name, Value string }

// Metadata is what a client stores with an object.
type Metadata struct {
	ContentType        string
	ContentEncoding    string
	ContentDisposition string
	ContentLanguage    string
	CacheControl       string
	Expires            string
	User               []Pair // lowercase names without the x-amz-meta- prefix
	Tags               []Pair
}

// Info describes one version of an object. Its slices are read-only.
type Info struct {
	Metadata
	Size      int64
	ETag      string // without quotes
	ModTime   time.Time
	Checksum  Checksum
	PartCount int // 0 unless a multipart upload created the object
}

// Body is the content of a PUT or of a part. Reader is read to io.EOF before
// anything is committed, so a reader that verifies a signature fails the write
// by returning its error instead of io.EOF.
type Body struct {
	Reader     io.Reader
	Size       int64             // -1 if unknown
	ContentMD5 []byte            // expected MD5, or nil
	Algorithm  ChecksumAlgorithm // checksum to compute and store
	// GetExpectedChecksum is optional. It is called after io.EOF, when a trailer
	// is available, and returns the expected binary value of Algorithm or nil.
	GetExpectedChecksum func() ([]byte, error)

	// knownMD5, if set, comes from the source of a copy and need not be computed.
	knownMD5 []byte
}

// Condition guards a write. Each field is empty, "*", or one ETag with or without quotes.
type Condition struct {
	IfMatch, IfNoneMatch string
	ifVersion            disk.Version
}

// ReadCondition guards a read or the source of a copy. IfMatch and IfNoneMatch
// are HTTP header values: empty, "*", or comma-separated ETags.
type ReadCondition struct {
	IfMatch, IfNoneMatch               string
	IfModifiedSince, IfUnmodifiedSince time.Time
}

// Range is an HTTP byte range with inclusive bounds. "N-" has Last = -1.
// "-N", the last N bytes, has First = -1 and Last = N.
type Range struct{ First, Last int64 }

// PutRequest is the input of Service.PutObject.
type PutRequest struct {
	Bucket, Key string
	Body        Body
	Metadata    Metadata
	Condition   Condition
}

// GetRequest is the input of Service.GetObject and Service.HeadObject.
type GetRequest struct {
	Bucket, Key string
	Range       *Range // nil for the whole object
	PartNumber  int    // 0 for the whole object; excludes Range
	Condition   ReadCondition
}

// DeleteEntry is one key of a bulk delete.
type DeleteEntry struct {
	Key       string
	Condition Condition
}

// CopySource names the object that a copy reads.
type CopySource struct {
	Bucket, Key string
	Condition   ReadCondition
}

// CopyRequest is the input of Service.CopyObject.
type CopyRequest struct {
	Bucket, Key     string
	Source          CopySource
	Metadata        Metadata
	ReplaceMetadata bool              // use Metadata, except its Tags, instead of the source's
	ReplaceTags     bool              // use Metadata.Tags instead of the source's
	Algorithm       ChecksumAlgorithm // ChecksumNone keeps the source's algorithm
	Condition       Condition
}

// Bucket describes a bucket.
type Bucket struct {
	Name    string
	Created time.Time
}

// ListRequest is the input of Service.ListObjects.
type ListRequest struct {
	Bucket, Prefix, Delimiter string
	After                     string // exclusive: a marker, start-after, or Listing.NextMarker
	Limit                     int    // clamped to MaxPageEntries; 0 returns an empty page
	IncludesMetadata          bool
}

// Summary is one object of a Listing.
type Summary struct {
	Key      string
	Size     int64
	ETag     string
	ModTime  time.Time
	Checksum Checksum
	Metadata *Metadata // nil unless ListRequest.IncludesMetadata
}

// Listing is one page of objects and common prefixes in key order.
type Listing struct {
	Objects    []Summary
	Prefixes   []string
	Truncated  bool
	NextMarker string // the page's last key or prefix, if Truncated
}

// UploadRef identifies a multipart upload.
type UploadRef = recordname.UploadRef

// CreateUploadRequest is the input of Service.CreateUpload.
type CreateUploadRequest struct {
	Bucket, Key  string
	Metadata     Metadata
	Algorithm    ChecksumAlgorithm
	ChecksumType ChecksumType // empty for the default of Algorithm
	Condition    Condition    // applies at the completion, together with that of CompleteRequest
}

// Upload describes an open multipart upload.
type Upload struct {
	UploadRef
	Initiated    time.Time
	Algorithm    ChecksumAlgorithm
	ChecksumType ChecksumType
}

// Part describes one part of an upload or of a completed object. The parts of a
// completed object have no ETag or ModTime.
type Part struct {
	Number   int
	Size     int64
	ETag     string
	ModTime  time.Time
	Checksum Checksum
}

// CompletedPart is a client's reference to an uploaded part.
type CompletedPart struct {
	Number   int
	ETag     string   // with or without quotes
	Checksum Checksum // optional
}

// CompleteRequest is the input of Service.CompleteUpload.
type CompleteRequest struct {
	UploadRef
	Parts        []CompletedPart
	Checksum     Checksum     // optional expected checksum of the object
	ChecksumType ChecksumType // optional expected type
	Size         *int64       // optional expected size
	Condition    Condition
}

// PartListing is one page of an upload's parts.
type PartListing struct {
	Upload    Upload
	Parts     []Part
	Truncated bool
}

// ListUploadsRequest is the input of Service.ListUploads.
type ListUploadsRequest struct {
	Bucket, Prefix, Delimiter string
	KeyMarker, UploadIDMarker string
	Limit                     int // clamped to MaxPageEntries; 0 returns an empty page
}

// UploadListing is one page of open uploads, ordered by key and initiation time.
type UploadListing struct {
	Uploads                           []Upload
	Prefixes                          []string
	Truncated                         bool
	NextKeyMarker, NextUploadIDMarker string
}
