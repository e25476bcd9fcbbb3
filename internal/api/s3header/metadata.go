// Package s3header parses and formats the HTTP headers that address, select or describe an object.
package s3header

import (
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// Names and defaults of the headers that describe an object.
const (
	DefaultContentType = "binary/octet-stream"
	UserMetadataPrefix = "X-Amz-Meta-"
	TaggingHeader      = "X-Amz-Tagging"
)

// StoredHeader binds a standard header to its field of a codec.Metadata.
type StoredHeader struct {
	Name              string
	OverrideParameter string // replaces the stored value in one response
	Value             *string
}

// ListStoredHeaders returns the standard headers that an object stores, bound to metadata.
func ListStoredHeaders(metadata *codec.Metadata) [6]StoredHeader {
	return [...]StoredHeader{
		{"Content-Type", "response-content-type", &metadata.ContentType},
		{"Content-Encoding", "response-content-encoding", &metadata.ContentEncoding},
		{"Content-Disposition", "response-content-disposition", &metadata.ContentDisposition},
		{"Content-Language", "response-content-language", &metadata.ContentLanguage},
		{"Cache-Control", "response-cache-control", &metadata.CacheControl},
		{"Expires", "response-expires", &metadata.Expires},
	}
}

// ListOverrideParameters returns the query parameters that replace a stored header.
func ListOverrideParameters() (names []string) {
	for _, stored := range ListStoredHeaders(new(codec.Metadata)) {
		names = append(names, stored.OverrideParameter)
	}
	return names
}

// ParseMetadata reads the standard headers, user metadata and tags of a new object.
func ParseMetadata(header http.Header) (metadata codec.Metadata, err error) {
	for _, stored := range ListStoredHeaders(&metadata) {
		*stored.Value = strings.Join(header[stored.Name], ",")
	}
	metadata.ContentEncoding = removeChunkedEncoding(metadata.ContentEncoding)
	for name, values := range header {
		name, isUser := strings.CutPrefix(name, UserMetadataPrefix)
		if !isUser {
			continue
		}
		pair := codec.Pair{Name: strings.ToLower(name), Value: strings.Join(values, ",")}
		// A presigned URL can carry text that is not valid in a response header.
		if err := CheckHeaderField("x-amz-meta-"+pair.Name, pair.Value); err != nil {
			return metadata, err
		}
		pair.Value = decodeMetadataValue(pair.Value)
		metadata.User = append(metadata.User, pair)
	}
	sortPairs(metadata.User)
	metadata.Tags, err = parseTaggingHeader(header.Get(TaggingHeader))
	return metadata, err
}

// EncodeMetadataValue returns a value that is not ASCII in RFC 2047 form, as S3 does.
// botocore refuses to send any other form back, which a multipart copy must do.
func EncodeMetadataValue(value string) string {
	if !utf8.ValidString(value) {
		return mime.BEncoding.Encode("ISO-8859-1", value) // the charset of HTTP/1.1 headers
	}
	return mime.BEncoding.Encode("UTF-8", value)
}

// decodeMetadataValue reverses EncodeMetadataValue, so that a value does not outgrow the size limit
// when a client copies it. Any other text is stored as it is, so a client reads back what it sent.
func decodeMetadataValue(text string) string {
	if !strings.HasPrefix(text, "=?") {
		return text
	}
	// The decoder leaves only UTF-8 unconverted.
	value, err := new(mime.WordDecoder).DecodeHeader(strings.ReplaceAll(text, "=?ISO-8859-1?", "=?UTF-8?"))
	if err != nil || EncodeMetadataValue(value) != text || !httpguts.ValidHeaderFieldValue(value) {
		return text
	}
	return value
}

// CheckHeaderField returns ErrInvalidArgument unless a response can carry name and value.
func CheckHeaderField(name, value string) error {
	if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return fmt.Errorf("%w: %q has a character that is not valid in an HTTP header", s3error.ErrInvalidArgument, name)
	}
	return nil
}

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(encoding string) string {
	if encoding == "" {
		return ""
	}
	names := slices.DeleteFunc(strings.Split(encoding, ","), isChunkedEncoding)
	return strings.TrimSpace(strings.Join(names, ","))
}

func isChunkedEncoding(name string) bool {
	return strings.EqualFold(strings.TrimSpace(name), "aws-chunked")
}

// HasChunkedEncoding reports whether Content-Encoding includes aws-chunked.
func HasChunkedEncoding(header http.Header) bool {
	return slices.ContainsFunc(header["Content-Encoding"], func(encoding string) bool {
		return slices.ContainsFunc(strings.Split(encoding, ","), isChunkedEncoding)
	})
}

func parseTaggingHeader(text string) (tags []codec.Pair, err error) {
	if text == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, fmt.Errorf("%w: x-amz-tagging: %v", s3error.ErrInvalidArgument, err)
	}
	for name, values := range query {
		for _, value := range values {
			tags = append(tags, codec.Pair{Name: name, Value: value})
		}
	}
	sortPairs(tags)
	return tags, nil
}

// FormatTaggingHeader returns tags as the value of x-amz-tagging.
func FormatTaggingHeader(tags []codec.Pair) string {
	query := url.Values{}
	for _, pair := range tags {
		query.Add(pair.Name, pair.Value)
	}
	return query.Encode()
}

func sortPairs(pairs []codec.Pair) {
	slices.SortFunc(pairs, func(a, b codec.Pair) int { return strings.Compare(a.Name, b.Name) })
}
