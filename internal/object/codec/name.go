package codec

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/s3error"
)

// LocateObject returns the key of an object's record.
func LocateObject(layout *topology.Topology, bucket, key string) record.Key {
	return record.Key{Set: layout.LocateSet(bucket, key), Name: recordname.FormatObject(bucket, key)}
}

// LocateUpload returns the key of an upload's record.
func LocateUpload(layout *topology.Topology, ref recordname.UploadRef) record.Key {
	return record.Key{Set: layout.LocateSet(ref.Bucket, ref.Key), Name: ref.FormatName(recordname.KindUpload)}
}

// An upload ID is the initiation time and the upload's DataID, in hexadecimal.
const uploadTimeBytes = recordname.UploadIDLength/2 - len(extent.DataID{})

// NewUploadID returns a unique ID that sorts by initiated.
func NewUploadID(initiated time.Time) string {
	return fmt.Sprintf("%0*x%v", 2*uploadTimeBytes, uint64(initiated.UnixNano()), extent.NewDataID())
}

// ParseUploadID returns the fields of uploadID, or ErrNoSuchUpload if it is malformed.
func ParseUploadID(uploadID string) (initiated time.Time, dataID extent.DataID, err error) {
	decoded, err := hex.DecodeString(uploadID)
	if err != nil || len(uploadID) != recordname.UploadIDLength {
		return initiated, dataID, s3error.ErrNoSuchUpload
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64(decoded))), extent.DataID(decoded[uploadTimeBytes:]), nil
}

// HasBucketSyntax checks the length and characters of a bucket name.
func HasBucketSyntax(name string) bool {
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
	if !HasBucketSyntax(name) || strings.Contains(name, "..") || addressErr == nil {
		return fmt.Errorf("%w: expected 3 to 63 lowercase letters, digits, hyphens and single dots, not an IP address", s3error.ErrInvalidBucketName)
	}
	return nil
}

// ValidateObjectName checks the syntax of bucket and the length of key.
func ValidateObjectName(bucket, key string) error {
	switch {
	case !HasBucketSyntax(bucket):
		return s3error.ErrNoSuchBucket
	case key == "":
		return fmt.Errorf("%w: key is empty", s3error.ErrInvalidArgument)
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("%w: %d bytes, maximum %d", s3error.ErrKeyTooLong, len(key), MaxKeyBytes)
	default:
		return nil
	}
}

// ValidatePartNumber requires partNumber to be from 1 to MaxPartCount.
func ValidatePartNumber(partNumber int) error {
	if partNumber < 1 || partNumber > MaxPartCount {
		return fmt.Errorf("%w: partNumber=%d, expected 1 to %d", s3error.ErrInvalidArgument, partNumber, MaxPartCount)
	}
	return nil
}

// ListKeySets returns the owner of key, and its former owner during a move.
func ListKeySets(layout *topology.Topology, bucket, key string) []int {
	slot := layout.LocateSlot(bucket, key)
	if move := layout.FindMove(slot); move != nil {
		return []int{move.Destination, move.Source}
	}
	return []int{layout.GetSlotOwner(slot)}
}
