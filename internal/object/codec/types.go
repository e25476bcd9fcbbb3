// Package codec defines what the records of buckets, objects, uploads and parts contain: their
// values, the limits on them, their stored encodings and their keys. It performs no I/O.
// docs/object-format.md describes the encodings.
package codec

import (
	"strings"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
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
	// VersionID is "null" for a null version, and empty for an object whose key has no versions.
	VersionID      string
	IsDeleteMarker bool
	Protection     protocol.Protection
	// SourceVersionID is set only in the result of a copy.
	SourceVersionID string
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

// Upload describes an open multipart upload.
type Upload struct {
	recordname.UploadRef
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
	// SourceVersionID is set only in the result of a copy.
	SourceVersionID string
}

// NewPart describes the part whose record has info.
func NewPart(partNumber int, info *Info) Part {
	return Part{Number: partNumber, Size: info.Size, ETag: info.ETag, ModTime: info.ModTime, Checksum: info.Checksum}
}

// UnquoteETag removes the quotes around etag. It leaves an empty pair intact,
// so that it remains a condition that matches nothing.
func UnquoteETag(etag string) string {
	if len(etag) > 2 && strings.HasPrefix(etag, `"`) && strings.HasSuffix(etag, `"`) {
		return etag[1 : len(etag)-1]
	}
	return etag
}
