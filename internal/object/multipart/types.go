package multipart

import (
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/codec"
)

// CreateUploadRequest is the input of Coordinator.CreateUpload.
type CreateUploadRequest struct {
	Bucket, Key  string
	Metadata     codec.Metadata
	Algorithm    codec.ChecksumAlgorithm
	ChecksumType codec.ChecksumType  // empty for the default of Algorithm
	Condition    object.Condition    // applies at the completion, together with that of CompleteRequest
	Protection   protocol.Protection // as in object.PutRequest
}

// CompletedPart is a client's reference to an uploaded part.
type CompletedPart struct {
	Number   int
	ETag     string         // with or without quotes
	Checksum codec.Checksum // optional
}

// CompleteRequest is the input of Coordinator.CompleteUpload.
type CompleteRequest struct {
	recordname.UploadRef
	Parts        []CompletedPart
	Checksum     codec.Checksum     // optional expected checksum of the object
	ChecksumType codec.ChecksumType // optional expected type
	Size         *int64             // optional expected size
	Condition    object.Condition
	// AuthorizeProtection, if set, must accept the Protection of the upload's creation before the object is written.
	AuthorizeProtection func(protection protocol.Protection, initiated time.Time) error
}

// PartListing is one page of an upload's parts.
type PartListing struct {
	Upload    codec.Upload
	Parts     []codec.Part
	Truncated bool
}

// ListUploadsRequest is the input of Coordinator.ListUploads.
type ListUploadsRequest struct {
	Bucket, Prefix, Delimiter string
	KeyMarker, UploadIDMarker string
	Limit                     int // clamped to MaxPageEntries; 0 returns an empty page
}

// UploadListing is one page of open uploads, ordered by key and initiation time.
type UploadListing struct {
	Uploads                           []codec.Upload
	Prefixes                          []string
	Truncated                         bool
	NextKeyMarker, NextUploadIDMarker string
}
