package object

import (
	"context"
	"io"
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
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
	// SourceVersionID is the codec.Info.VersionID of the source of a copy.
	SourceVersionID string
	// admitInline is set if the body is stored inline because its key is hot.
	admitInline AdmitFunc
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
	// Protection needs a bucket with object lock, whose default retention applies unless this has one.
	Protection protocol.Protection
	// AdmitInline, if set, lets a hot key store up to MaxHotBytes inline. It precedes such a write.
	AdmitInline AdmitFunc
}

// AdmitFunc waits until the load of set allows the write of a record with size bytes.
type AdmitFunc func(ctx context.Context, set int, size int64) error

// GetRequest is the input of Store.GetObject and Store.HeadObject.
type GetRequest struct {
	Bucket, Key string
	VersionID   string // "" for the current version
	Range       *Range // nil for the whole object
	PartNumber  int    // 0 for the whole object; excludes Range
	Condition   ReadCondition
}

// DeleteEntry is one key of a bulk delete.
type DeleteEntry struct {
	Key string
	// VersionID, unless it is empty, names a version to remove for good.
	VersionID string
	Condition Condition
	// DataDenial, if set, is the error for a VersionID that names an object instead of a delete marker.
	DataDenial error
	// BypassesGovernance must be equal in the entries that name versions of one key.
	BypassesGovernance bool
	// Deleted is set by Store.DeleteObjects.
	Deleted Deletion
	// isLocked means that the protection of the version has refused its removal.
	isLocked bool
}

// Deletion is the version that a deletion has removed, or the delete marker that it has added. It is zero without versioning.
type Deletion struct {
	VersionID      string
	IsDeleteMarker bool
}

// CopySource names the object that a copy reads.
type CopySource struct {
	Bucket, Key string
	VersionID   string // "" for the current version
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
	// Protection is as in PutRequest. A copy does not inherit that of its source.
	Protection protocol.Protection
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
