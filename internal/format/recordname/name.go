// Package recordname is the grammar of record names. docs/object-format.md lists them.
package recordname

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"skerry/internal/format/revisioned"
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
	VersionID  revisioned.Revision
	Pack       PackRef
}

// Parse parses a record name or the owner bytes of an extent. It reports
// false for names that this package does not produce.
func Parse(recordName string) (Name, bool) {
	kind := GetKind(recordName)
	fields := kind.GetProperties().Fields
	if fields == 0 {
		return Name{}, false
	}
	bucket, rest, hasKey := strings.Cut(recordName[1:], "\x00")
	name := Name{Kind: kind, UploadRef: UploadRef{Bucket: bucket}}
	switch fields {
	case NoFields:
		return Name{Kind: kind}, len(recordName) == 1
	case BucketField:
		return name, !hasKey
	case PackFields:
		pack, isValid := parsePack(recordName)
		return Name{Kind: kind, Pack: pack}, isValid
	case ObjectFields:
		name.Key = rest
		return name, hasKey
	case LaneFields:
		name.Key, _, hasKey = strings.Cut(rest, KeyTerminator)
		return name, hasKey
	default:
		escapedKey, suffix, _ := strings.Cut(rest, KeyTerminator)
		name.Key = strings.ReplaceAll(escapedKey, EscapedNUL, "\x00")
		if kind.GetProperties().IsRow {
			return name, name.parseRowSuffix(suffix)
		}
		if fields == PartFields && len(suffix) >= partNumberBytes {
			numberOffset := len(suffix) - partNumberBytes
			suffix, name.PartNumber = suffix[:numberOffset], int(binary.BigEndian.Uint16([]byte(suffix[numberOffset:])))
		}
		name.UploadID = suffix
		return name, len(suffix) == UploadIDLength
	}
}

// String describes n for logs and reports, with client-supplied text quoted.
func (n Name) String() string {
	properties, path := n.Kind.GetProperties(), n.Bucket+"/"+n.Key
	switch properties.Fields {
	case NoFields:
		return properties.Description
	case BucketField:
		return fmt.Sprintf("%s %q", properties.Description, n.Bucket)
	case ObjectFields:
		return fmt.Sprintf("%s %q", properties.Description, path)
	case LaneFields:
		return fmt.Sprintf("%s lane %q", properties.Description, n.Key)
	case UploadFields:
		return fmt.Sprintf("%s %q of %q", properties.Description, n.UploadID, path)
	case PartFields:
		return fmt.Sprintf("%s %d of upload %q of %q", properties.Description, n.PartNumber, n.UploadID, path)
	case VersionFields, DataReferenceFields:
		return fmt.Sprintf("%s %s of %q", properties.Description, FormatVersionID(n.VersionID), path)
	case PackFields:
		return fmt.Sprintf("%s %x of set %d", properties.Description, n.Pack.DataID, n.Pack.Set)
	default:
		return fmt.Sprintf("record of unlisted kind %q", byte(n.Kind))
	}
}

// ListPrefixes returns, in order, the name prefixes of the part, upload, version and
// object records of bucket whose keys start with keyPrefix.
func ListPrefixes(bucket, keyPrefix string) []string {
	return []string{
		FormatEscapedPrefix(KindDataReference, bucket, keyPrefix),
		FormatEscapedPrefix(KindPart, bucket, keyPrefix),
		FormatEscapedPrefix(KindUpload, bucket, keyPrefix),
		FormatEscapedPrefix(KindVersion, bucket, keyPrefix),
		FormatObject(bucket, keyPrefix),
	}
}

// FormatBucketRecord returns the name of the record of bucket whose kind has BucketField.
func FormatBucketRecord(kind Kind, bucket string) string { return kind.FormatPrefix() + bucket }

// FormatObject returns the name of an object's record.
func FormatObject(bucket, key string) string { return string(KindObject) + bucket + "\x00" + key }

// FormatEscapedPrefix returns the name prefix of the upload, part or row records whose keys start with key.
func FormatEscapedPrefix(kind Kind, bucket, key string) string {
	return kind.FormatPrefix() + bucket + "\x00" + strings.ReplaceAll(key, "\x00", EscapedNUL)
}

// FormatLanePrefix returns the name of the head of an outbox lane, or the name prefix of its segments.
func FormatLanePrefix(kind Kind, laneIndex int) string {
	return FormatEscapedPrefix(kind, "", strconv.Itoa(laneIndex)) + KeyTerminator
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
