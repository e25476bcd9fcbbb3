package object

import (
	"io"
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/client"
	"skerry/internal/object/codec"
)

// MaxInlineBytes is the largest body that is stored in its record instead of in extents.
const MaxInlineBytes = 128 << 10

// Body is the content of a PUT or of a part. Reader is read to io.EOF before
// anything is committed, so a reader that verifies a signature fails the write
// by returning its error instead of io.EOF.
type Body struct {
	Reader     io.Reader
	Size       int64                   // -1 if unknown
	ContentMD5 []byte                  // expected MD5, or nil
	Algorithm  codec.ChecksumAlgorithm // checksum to compute and store
	// GetExpectedChecksum is optional. It is called after io.EOF, when a trailer
	// is available, and returns the expected binary value of Algorithm or nil.
	GetExpectedChecksum func() ([]byte, error)
	// Watch is nil, or the result of Store.WatchObject or multipart.Coordinator.WatchPart.
	Watch *client.KeyWatch

	// knownMD5, if set, comes from the source of a copy and need not be computed.
	knownMD5 []byte
}

// Condition guards a write. Each field is empty, "*", or one ETag with or without quotes.
type Condition struct {
	IfMatch, IfNoneMatch string
	ifRevision           revisioned.Revision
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

// PutRequest is the input of Store.PutObject.
type PutRequest struct {
	Bucket, Key string
	Body        Body
	Metadata    codec.Metadata
	Condition   Condition
}

// GetRequest is the input of Store.GetObject and Store.HeadObject.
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

// CopyRequest is the input of Store.CopyObject.
type CopyRequest struct {
	Bucket, Key     string
	Source          CopySource
	Metadata        codec.Metadata
	ReplaceMetadata bool                    // use Metadata, except its Tags, instead of the source's
	ReplaceTags     bool                    // use Metadata.Tags instead of the source's
	Algorithm       codec.ChecksumAlgorithm // ChecksumNone keeps the source's algorithm
	Condition       Condition
	// TagDenial, if set, is the error of a copy that would carry over any tag of the source.
	TagDenial error
}

// ListRequest is the input of Store.ListObjects.
type ListRequest struct {
	Bucket, Prefix, Delimiter string
	After                     string // exclusive: a marker, start-after, or Listing.NextMarker
	Limit                     int    // clamped to MaxPageEntries; 0 returns an empty page
	IncludesMetadata          bool
}

// Listing is one page of objects and common prefixes in key order.
type Listing struct {
	Objects    []codec.Summary
	Prefixes   []string
	Truncated  bool
	NextMarker string // the page's last key or prefix, if Truncated
}
