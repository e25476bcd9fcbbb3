// Package recordname is the grammar of record names. docs/object-format.md lists them.
package recordname

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// Kind is the first byte of a record name. Only object records are scoped, which
// the lowercase letter signifies.
type Kind byte

// The kinds of record that belong to a bucket.
const (
	KindBucket Kind = 'B'
	KindScope  Kind = 'S'
	KindObject Kind = 'o'
	KindUpload Kind = 'U'
	KindPart   Kind = 'P'

	KindCORS      Kind = 'C'
	KindLifecycle Kind = 'L'
	KindQuota     Kind = 'Q'
)

const (
	// UploadIDLength is the length of every upload ID.
	UploadIDLength  = 32
	partNumberBytes = 2
)

// In the names of uploads and parts, the object's key is followed by further fields. Escaping
// its NUL bytes makes the terminator unambiguous, and preserves key order and prefixes.
const (
	EscapedNUL    = "\x00\x01"
	KeyTerminator = "\x00\x00"
)

// UploadRef identifies a multipart upload.
type UploadRef struct{ Bucket, Key, UploadID string }

// Name is a parsed record name. Fields that Kind does not have are zero.
type Name struct {
	Kind Kind
	UploadRef
	PartNumber int
}

// Parse parses a record name or the owner bytes of an extent. It reports
// false for names that this package does not produce.
func Parse(recordName string) (Name, bool) {
	if recordName == "" {
		return Name{}, false
	}
	bucket, rest, hasKey := strings.Cut(recordName[1:], "\x00")
	name := Name{Kind: Kind(recordName[0]), UploadRef: UploadRef{Bucket: bucket}}
	switch name.Kind {
	case KindBucket, KindScope, KindCORS, KindLifecycle, KindQuota:
		return name, !hasKey
	case KindObject:
		name.Key = rest
		return name, hasKey
	case KindUpload, KindPart:
		escapedKey, suffix, _ := strings.Cut(rest, KeyTerminator)
		name.Key = strings.ReplaceAll(escapedKey, EscapedNUL, "\x00")
		if name.Kind == KindPart && len(suffix) >= partNumberBytes {
			numberOffset := len(suffix) - partNumberBytes
			suffix, name.PartNumber = suffix[:numberOffset], int(binary.BigEndian.Uint16([]byte(suffix[numberOffset:])))
		}
		name.UploadID = suffix
		return name, len(suffix) == UploadIDLength
	default:
		return Name{}, false
	}
}

// String describes n for logs and reports, with client-supplied text quoted.
func (n Name) String() string {
	path := n.Bucket + "/" + n.Key
	switch n.Kind {
	case KindBucket:
		return fmt.Sprintf("bucket %q", n.Bucket)
	case KindScope:
		return fmt.Sprintf("scope of bucket %q", n.Bucket)
	case KindCORS:
		return fmt.Sprintf("CORS rules of bucket %q", n.Bucket)
	case KindLifecycle:
		return fmt.Sprintf("lifecycle rules of bucket %q", n.Bucket)
	case KindQuota:
		return fmt.Sprintf("quota of bucket %q", n.Bucket)
	case KindUpload:
		return fmt.Sprintf("upload %q of %q", n.UploadID, path)
	case KindPart:
		return fmt.Sprintf("part %d of upload %q of %q", n.PartNumber, n.UploadID, path)
	default:
		return fmt.Sprintf("object %q", path)
	}
}

// ListPrefixes returns, in order, the name prefixes of the part, upload and
// object records of bucket whose keys start with keyPrefix.
func ListPrefixes(bucket, keyPrefix string) []string {
	return []string{
		FormatEscapedPrefix(KindPart, bucket, keyPrefix),
		FormatEscapedPrefix(KindUpload, bucket, keyPrefix),
		FormatObject(bucket, keyPrefix),
	}
}

// FormatObject returns the name of an object's record.
func FormatObject(bucket, key string) string { return string(KindObject) + bucket + "\x00" + key }

// FormatEscapedPrefix returns the name prefix of the upload or part records whose keys start with key.
func FormatEscapedPrefix(kind Kind, bucket, key string) string {
	return string(kind) + bucket + "\x00" + strings.ReplaceAll(key, "\x00", EscapedNUL)
}

// FormatPartPrefix returns the name prefix of the part records of all uploads of key.
func FormatPartPrefix(bucket, key string) string {
	return UploadRef{Bucket: bucket, Key: key}.FormatName(KindPart)
}

// FormatName returns the name of the upload's record, or the prefix of its part records.
func (r UploadRef) FormatName(kind Kind) string {
	return FormatEscapedPrefix(kind, r.Bucket, r.Key) + KeyTerminator + r.UploadID
}

// FormatPartName returns the name of the record of partNumber.
func (r UploadRef) FormatPartName(partNumber int) string {
	return r.FormatName(KindPart) + string(binary.BigEndian.AppendUint16(nil, uint16(partNumber)))
}
