package s3api

import (
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const (
	defaultContentType = "binary/octet-stream"
	userMetadataPrefix = "X-Amz-Meta-"
	taggingHeader      = "X-Amz-Tagging"
)

// storedHeader binds a standard header to its field of an codec.Metadata.
type storedHeader struct {
	name              string
	overrideParameter string // replaces the stored value in one response
	value             *string
}

func listStoredHeaders(metadata *codec.Metadata) [6]storedHeader {
	return [...]storedHeader{
		{"Content-Type", "response-content-type", &metadata.ContentType},
		{"Content-Encoding", "response-content-encoding", &metadata.ContentEncoding},
		{"Content-Disposition", "response-content-disposition", &metadata.ContentDisposition},
		{"Content-Language", "response-content-language", &metadata.ContentLanguage},
		{"Cache-Control", "response-cache-control", &metadata.CacheControl},
		{"Expires", "response-expires", &metadata.Expires},
	}
}

func listOverrideParameters() (names []string) {
	for _, stored := range listStoredHeaders(new(codec.Metadata)) {
		names = append(names, stored.overrideParameter)
	}
	return names
}

func parseMetadata(header http.Header) (metadata codec.Metadata, err error) {
	for _, stored := range listStoredHeaders(&metadata) {
		*stored.value = strings.Join(header[stored.name], ",")
	}
	metadata.ContentEncoding = removeChunkedEncoding(metadata.ContentEncoding)
	for name, values := range header {
		name, isUser := strings.CutPrefix(name, userMetadataPrefix)
		if !isUser {
			continue
		}
		pair := codec.Pair{Name: strings.ToLower(name), Value: strings.Join(values, ",")}
		// A presigned URL can carry text that is not valid in a response header.
		if err := checkHeaderField("x-amz-meta-"+pair.Name, pair.Value); err != nil {
			return metadata, err
		}
		pair.Value = decodeMetadataValue(pair.Value)
		metadata.User = append(metadata.User, pair)
	}
	sortPairs(metadata.User)
	metadata.Tags, err = parseTaggingHeader(header.Get(taggingHeader))
	return metadata, err
}

// encodeMetadataValue returns a value that is not ASCII in RFC 2047 form, as S3 does.
// botocore refuses to send any other form back, which a multipart copy must do.
func encodeMetadataValue(value string) string {
	if !utf8.ValidString(value) {
		return mime.BEncoding.Encode("ISO-8859-1", value) // the charset of HTTP/1.1 headers
	}
	return mime.BEncoding.Encode("UTF-8", value)
}

// decodeMetadataValue reverses encodeMetadataValue, so that a value does not outgrow the size limit
// when a client copies it. Any other text is stored as it is, so a client reads back what it sent.
func decodeMetadataValue(text string) string {
	if !strings.HasPrefix(text, "=?") {
		return text
	}
	// The decoder leaves only UTF-8 unconverted.
	value, err := new(mime.WordDecoder).DecodeHeader(strings.ReplaceAll(text, "=?ISO-8859-1?", "=?UTF-8?"))
	if err != nil || encodeMetadataValue(value) != text || !httpguts.ValidHeaderFieldValue(value) {
		return text
	}
	return value
}

func checkHeaderField(name, value string) error {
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

func hasChunkedEncoding(header http.Header) bool {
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

func formatTaggingHeader(tags []codec.Pair) string {
	query := url.Values{}
	for _, pair := range tags {
		query.Add(pair.Name, pair.Value)
	}
	return query.Encode()
}

func sortPairs(pairs []codec.Pair) {
	slices.SortFunc(pairs, func(a, b codec.Pair) int { return strings.Compare(a.Name, b.Name) })
}

// parseReadCondition reads the conditional headers whose names start with
// prefix. It ignores invalid dates, as HTTP requires.
func parseReadCondition(header http.Header, prefix string) object.ReadCondition {
	parseDate := func(name string) (date time.Time) {
		if values := header[prefix+name]; values != nil {
			date, _ = http.ParseTime(values[0])
		}
		return date
	}
	return object.ReadCondition{
		IfMatch:           strings.Join(header[prefix+"If-Match"], ","),
		IfNoneMatch:       strings.Join(header[prefix+"If-None-Match"], ","),
		IfModifiedSince:   parseDate("If-Modified-Since"),
		IfUnmodifiedSince: parseDate("If-Unmodified-Since"),
	}
}

func parseWriteCondition(header http.Header) (object.Condition, error) {
	parsed := parseReadCondition(header, "")
	if strings.Contains(parsed.IfMatch, ",") || strings.Contains(parsed.IfNoneMatch, ",") {
		return object.Condition{}, newUnsupportedError("a write with a list of ETags")
	}
	return object.Condition{IfMatch: parsed.IfMatch, IfNoneMatch: parsed.IfNoneMatch}, nil
}
