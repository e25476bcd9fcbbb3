package object

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"skerry/internal/extent"
	"skerry/internal/kv/record"
)

// Kind is the first byte of a record name. Only object records are scoped, which
// the lowercase letter signifies.
type Kind byte

// The kinds of record that this package stores.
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
	// An upload ID is the initiation time and the upload's DataID, in hexadecimal.
	uploadTimeBytes = 8
	uploadIDLength  = 2 * (uploadTimeBytes + len(extent.DataID{}))
	partNumberBytes = 2
)

// Name is a parsed record name. Fields that Kind does not have are zero.
type Name struct {
	Kind Kind
	UploadRef
	PartNumber int
}

// ParseName parses a record name or the owner bytes of an extent. It reports
// false for names that this package does not produce.
func ParseName(recordName string) (Name, bool) {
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
		escapedKey, suffix, _ := strings.Cut(rest, record.KeyTerminator)
		name.Key = strings.ReplaceAll(escapedKey, record.EscapedNUL, "\x00")
		if name.Kind == KindPart && len(suffix) >= partNumberBytes {
			numberOffset := len(suffix) - partNumberBytes
			suffix, name.PartNumber = suffix[:numberOffset], int(binary.BigEndian.Uint16([]byte(suffix[numberOffset:])))
		}
		name.UploadID = suffix
		return name, len(suffix) == uploadIDLength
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

// ListNamePrefixes returns, in order, the name prefixes of the part, upload and
// object records of bucket whose keys start with keyPrefix.
func ListNamePrefixes(bucket, keyPrefix string) []string {
	return []string{
		formatEscapedPrefix(KindPart, bucket, keyPrefix),
		formatEscapedPrefix(KindUpload, bucket, keyPrefix),
		formatObjectName(bucket, keyPrefix),
	}
}

func formatObjectName(bucket, key string) string { return string(KindObject) + bucket + "\x00" + key }

func formatEscapedPrefix(kind Kind, bucket, key string) string {
	return string(kind) + bucket + "\x00" + strings.ReplaceAll(key, "\x00", record.EscapedNUL)
}

// FormatPartPrefix returns the name prefix of the part records of all uploads of key.
func FormatPartPrefix(bucket, key string) string {
	return UploadRef{Bucket: bucket, Key: key}.formatName(KindPart)
}

// formatName returns the name of the upload's record, or the prefix of its part records.
func (r UploadRef) formatName(kind Kind) string {
	return formatEscapedPrefix(kind, r.Bucket, r.Key) + record.KeyTerminator + r.UploadID
}

func (r UploadRef) formatPartName(partNumber int) string {
	return r.formatName(KindPart) + string(binary.BigEndian.AppendUint16(nil, uint16(partNumber)))
}

// LocateObject returns the key of an object's record.
func (s *Service) LocateObject(bucket, key string) record.Key {
	return record.Key{Set: s.layout.Current().LocateSet(bucket, key), Name: formatObjectName(bucket, key)}
}

func (s *Service) locateBucket(bucket string) record.Key {
	return record.Key{Set: s.layout.Current().LocateSet(bucket, ""), Name: string(KindBucket) + bucket}
}

func (s *Service) locateUpload(ref UploadRef) record.Key {
	return record.Key{Set: s.layout.Current().LocateSet(ref.Bucket, ref.Key), Name: ref.formatName(KindUpload)}
}

func newUploadID(initiated time.Time) string {
	return fmt.Sprintf("%0*x%v", 2*uploadTimeBytes, uint64(initiated.UnixNano()), extent.NewDataID())
}

func parseUploadID(uploadID string) (initiated time.Time, dataID extent.DataID, err error) {
	decoded, err := hex.DecodeString(uploadID)
	if err != nil || len(uploadID) != uploadIDLength {
		return initiated, dataID, ErrNoSuchUpload
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64(decoded))), extent.DataID(decoded[uploadTimeBytes:]), nil
}

// hasBucketSyntax checks the length and characters of a bucket name.
func hasBucketSyntax(name string) bool {
	const minLength, maxLength = 3, 63
	if len(name) < minLength || len(name) > maxLength {
		return false
	}
	for index := range len(name) {
		c := name[index]
		isAlphanumeric := c >= 'a' && c <= 'z' || c >= '0' && c <= '9'
		isSeparator := (c == '-' || c == '.') && index > 0 && index < len(name)-1
		if !isAlphanumeric && !isSeparator {
			return false
		}
	}
	return true
}

// ValidateBucketName applies the S3 naming rules for a new bucket.
func ValidateBucketName(name string) error {
	_, addressErr := netip.ParseAddr(name)
	if !hasBucketSyntax(name) || strings.Contains(name, "..") || addressErr == nil {
		return fmt.Errorf("%w: expected 3 to 63 lowercase letters, digits, hyphens and single dots, not an IP address", ErrInvalidBucketName)
	}
	return nil
}

func validateObjectName(bucket, key string) error {
	switch {
	case !hasBucketSyntax(bucket):
		return ErrNoSuchBucket
	case key == "":
		return fmt.Errorf("%w: key is empty", ErrInvalidArgument)
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("%w: %d bytes, maximum %d", ErrKeyTooLong, len(key), MaxKeyBytes)
	default:
		return nil
	}
}

func validatePartNumber(partNumber int) error {
	if partNumber < 1 || partNumber > MaxPartCount {
		return fmt.Errorf("%w: partNumber=%d, expected 1 to %d", ErrInvalidArgument, partNumber, MaxPartCount)
	}
	return nil
}
