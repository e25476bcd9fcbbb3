package codec

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/object/s3error"
)

// formatVersion is the version of every record format of this package.
const formatVersion = 1

const (
	maxHeaderBytes    = 8 << 10 // sum of the standard headers in Metadata
	MaxObjectTagCount = 10
	MaxBucketTagCount = 50
	maxTagNameLength  = 128 // characters
	maxTagValueLength = 256
)

// commonContentTypes are stored as their index, which is part of the format.
var commonContentTypes = [...]string{
	"", "application/octet-stream", "binary/octet-stream", "application/json",
	"text/plain", "text/plain; charset=utf-8", "text/csv", "application/gzip",
}

// newDecoder returns a decoder that has consumed and checked the format version.
func newDecoder(encoded []byte) *wire.Decoder {
	d := wire.NewDecoder(encoded)
	checkFormatVersion(d)
	return d
}

func checkFormatVersion(d *wire.Decoder) {
	if d.Byte() != formatVersion {
		d.Fail()
	}
}

func checkDecoded(d *wire.Decoder, kind recordname.Kind) error {
	if err := d.Err(); err != nil {
		return fmt.Errorf("decode record of kind %q as format version %d: %w", rune(kind), formatVersion, err)
	}
	return nil
}

func (m *Metadata) listHeaders() [6]*string {
	return [...]*string{&m.ContentType, &m.ContentEncoding, &m.ContentDisposition, &m.ContentLanguage, &m.CacheControl, &m.Expires}
}

// The low bits of the presence mask correspond to listHeaders.
const (
	hasUserMetadata = 1 << 6
	hasTags         = 1 << 7
)

func appendMetadata(b []byte, m Metadata) []byte {
	contentTypeIndex := max(0, slices.Index(commonContentTypes[:], m.ContentType))
	if contentTypeIndex > 0 {
		m.ContentType = ""
	}
	b = append(b, byte(contentTypeIndex), 0)
	maskIndex := len(b) - 1
	for index, header := range m.listHeaders() {
		if *header != "" {
			b[maskIndex] |= 1 << index
			b = wire.AppendString(b, *header)
		}
	}
	if len(m.User) > 0 {
		b[maskIndex] |= hasUserMetadata
		b = appendPairs(b, m.User)
	}
	if len(m.Tags) > 0 {
		b[maskIndex] |= hasTags
		b = appendPairs(b, m.Tags)
	}
	return b
}

func readMetadata(d *wire.Decoder) Metadata {
	m := Metadata{ContentType: commonContentTypes[d.Int(len(commonContentTypes)-1)]}
	mask := d.Byte()
	for index, header := range m.listHeaders() {
		if mask&(1<<index) != 0 {
			*header = d.Text()
		}
	}
	if mask&hasUserMetadata != 0 {
		m.User = readPairs(d)
	}
	if mask&hasTags != 0 {
		m.Tags = readPairs(d)
	}
	return m
}

func appendPairs(b []byte, pairs []Pair) []byte {
	b = wire.AppendInt(b, len(pairs))
	for _, pair := range pairs {
		b = wire.AppendString(wire.AppendString(b, pair.Name), pair.Value)
	}
	return b
}

func readPairs(d *wire.Decoder) []Pair {
	pairs := make([]Pair, d.Count())
	for index := range pairs {
		pairs[index] = Pair{d.Text(), d.Text()}
	}
	return pairs
}

func appendChecksum(b []byte, c Checksum) []byte {
	b = append(b, byte(c.Algorithm))
	if c.Algorithm == ChecksumNone {
		return b
	}
	return wire.AppendInt(append(b, c.Value...), c.PartCount)
}

func readChecksum(d *wire.Decoder) Checksum {
	algorithm := readAlgorithm(d)
	if algorithm == ChecksumNone {
		return Checksum{}
	}
	return Checksum{algorithm, d.Fixed(algorithm.digestSize()), d.Int(MaxPartCount)}
}

func readAlgorithm(d *wire.Decoder) ChecksumAlgorithm {
	return ChecksumAlgorithm(d.Int(int(LastChecksumAlgorithm)))
}

func appendTime(b []byte, t time.Time) []byte { return wire.AppendUint64(b, uint64(t.UnixNano())) }

func readTime(d *wire.Decoder) time.Time { return time.Unix(0, int64(d.Uint64())) }

// Validate applies the S3 limits on headers, user metadata and tags.
func (m *Metadata) Validate() error {
	headerBytes, userBytes := 0, 0
	for _, header := range m.listHeaders() {
		headerBytes += len(*header)
	}
	for _, pair := range m.User {
		userBytes += max(1, len(pair.Name)) + len(pair.Value)
	}
	if headerBytes > maxHeaderBytes {
		return fmt.Errorf("%w: standard headers have %d bytes, maximum %d", s3error.ErrMetadataTooLarge, headerBytes, maxHeaderBytes)
	}
	if userBytes > MaxUserMetadataBytes {
		return fmt.Errorf("%w: user metadata has %d bytes, maximum %d", s3error.ErrMetadataTooLarge, userBytes, MaxUserMetadataBytes)
	}
	return ValidateTags(m.Tags, MaxObjectTagCount)
}

// ValidateTags applies the S3 rules for a set of at most maxCount tags.
func ValidateTags(tags []Pair, maxCount int) error {
	if len(tags) > maxCount {
		return fmt.Errorf("%w: %d tags, maximum %d", s3error.ErrInvalidTag, len(tags), maxCount)
	}
	for index, tag := range tags {
		switch nameLength := utf8.RuneCountInString(tag.Name); {
		case nameLength == 0 || nameLength > maxTagNameLength:
			return fmt.Errorf("%w: key has %d characters, expected 1 to %d", s3error.ErrInvalidTag, nameLength, maxTagNameLength)
		case utf8.RuneCountInString(tag.Value) > maxTagValueLength:
			return fmt.Errorf("%w: value of key %q exceeds %d characters", s3error.ErrInvalidTag, tag.Name, maxTagValueLength)
		case !utf8.ValidString(tag.Name) || !utf8.ValidString(tag.Value):
			return fmt.Errorf("%w: key %q or its value is not UTF-8", s3error.ErrInvalidTag, tag.Name)
		case strings.HasPrefix(tag.Name, "aws:"):
			return fmt.Errorf("%w: key %q has the reserved prefix aws", s3error.ErrInvalidTag, tag.Name)
		case slices.ContainsFunc(tags[:index], func(other Pair) bool { return other.Name == tag.Name }):
			return fmt.Errorf("%w: duplicate key %q", s3error.ErrInvalidTag, tag.Name)
		}
	}
	return nil
}
