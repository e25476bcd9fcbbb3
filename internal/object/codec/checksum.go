package codec

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"

	"skerry/internal/object/s3error"
)

// ChecksumAlgorithm is an S3 checksum algorithm. The values are part of the stored format.
type ChecksumAlgorithm uint8

// The checksum algorithms.
const (
	ChecksumNone ChecksumAlgorithm = iota
	ChecksumCRC32
	ChecksumCRC32C
	ChecksumCRC64NVME
	ChecksumSHA1
	ChecksumSHA256

	LastChecksumAlgorithm = ChecksumSHA256
)

// ChecksumType says how the checksum of a multipart object is derived.
type ChecksumType string

// The checksum types, spelled as in the S3 API.
const (
	ChecksumComposite  ChecksumType = "COMPOSITE"
	ChecksumFullObject ChecksumType = "FULL_OBJECT"
)

// ParseChecksumAlgorithm parses an S3 algorithm name in any case. The empty name is ChecksumNone.
func ParseChecksumAlgorithm(name string) (ChecksumAlgorithm, error) {
	for algorithm := ChecksumNone; algorithm <= LastChecksumAlgorithm; algorithm++ {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm, nil
		}
	}
	return ChecksumNone, fmt.Errorf("%w: unknown checksum algorithm %q", s3error.ErrInvalidRequest, name)
}

// String returns the S3 name of the algorithm.
func (a ChecksumAlgorithm) String() string {
	return [...]string{"", "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}[a]
}

func (a ChecksumAlgorithm) digestSize() int {
	return [...]int{0, crc32.Size, crc32.Size, crc64nvme.Size, sha1.Size, sha256.Size}[a]
}

// NewHash returns a hash of the algorithm, or nil for ChecksumNone.
func (a ChecksumAlgorithm) NewHash() hash.Hash {
	switch a {
	case ChecksumCRC32:
		return crc32.NewIEEE()
	case ChecksumCRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case ChecksumCRC64NVME:
		return crc64nvme.New()
	case ChecksumSHA1:
		return sha1.New()
	case ChecksumSHA256:
		return sha256.New()
	default:
		return nil
	}
}

// Checksum is the checksum of an object or part. The zero value means none.
type Checksum struct {
	Algorithm ChecksumAlgorithm
	Value     []byte // binary, big-endian
	PartCount int    // non-zero only for a composite checksum
}

// ParseChecksum parses the output of Checksum.String. Malformed text is ErrBadDigest.
func ParseChecksum(algorithm ChecksumAlgorithm, text string) (Checksum, error) {
	encoded, suffix, isComposite := strings.Cut(text, "-")
	value, err := base64.StdEncoding.DecodeString(encoded)
	var partCount uint64
	if err == nil && isComposite {
		partCount, err = strconv.ParseUint(suffix, 10, 16)
	}
	if err != nil || len(value) != algorithm.digestSize() {
		return Checksum{}, fmt.Errorf("%w: malformed %v value %q", s3error.ErrBadDigest, algorithm, text)
	}
	return Checksum{Algorithm: algorithm, Value: value, PartCount: int(partCount)}, nil
}

// String returns the S3 form: base64, followed by "-" and PartCount if composite.
func (c Checksum) String() string {
	text := base64.StdEncoding.EncodeToString(c.Value)
	if c.PartCount > 0 {
		text += "-" + strconv.Itoa(c.PartCount)
	}
	return text
}

// Type returns the type of c, which is empty for the zero Checksum.
func (c Checksum) Type() ChecksumType {
	switch {
	case c.Algorithm == ChecksumNone:
		return ""
	case c.PartCount > 0:
		return ChecksumComposite
	default:
		return ChecksumFullObject
	}
}
