package object

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

// LocateObject returns the key of an object's record.
func (s *Service) LocateObject(bucket, key string) record.Key {
	return record.Key{Set: s.layout.Current().LocateSet(bucket, key), Name: recordname.FormatObject(bucket, key)}
}

func (s *Service) locateBucket(bucket string) record.Key {
	return record.Key{Set: s.layout.Current().LocateSet(bucket, ""), Name: string(recordname.KindBucket) + bucket}
}

func (s *Service) locateUpload(ref UploadRef) record.Key {
	return record.Key{Set: s.layout.Current().LocateSet(ref.Bucket, ref.Key), Name: ref.FormatName(recordname.KindUpload)}
}

// An upload ID is the initiation time and the upload's DataID, in hexadecimal.
const uploadTimeBytes = recordname.UploadIDLength/2 - len(extent.DataID{})

func newUploadID(initiated time.Time) string {
	return fmt.Sprintf("%0*x%v", 2*uploadTimeBytes, uint64(initiated.UnixNano()), extent.NewDataID())
}

func parseUploadID(uploadID string) (initiated time.Time, dataID extent.DataID, err error) {
	decoded, err := hex.DecodeString(uploadID)
	if err != nil || len(uploadID) != recordname.UploadIDLength {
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
