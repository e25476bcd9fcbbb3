// Package sigv4 signs and verifies S3 and STS requests: AWS Signature Version 4 in
// headers, URLs and aws-chunked bodies, and Signature Version 2 in URLs.
package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Values of the x-amz-content-sha256 header.
const (
	// UnsignedPayload excludes the body from the signature.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// EmptyPayloadHash equals HashPayload(nil).
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	streamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	streamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	streamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// TokenHeader has the session token of a temporary credential.
const TokenHeader = "X-Amz-Security-Token"

// DefaultRegion is the region that S3 clients use when none is configured.
const DefaultRegion = "us-east-1"

const (
	algorithm         = "AWS4-HMAC-SHA256"
	s3ScopeSuffix     = "/s3/aws4_request"
	stsScopeSuffix    = "/sts/aws4_request"
	timestampFormat   = "20060102T150405Z"
	dateLength        = len("20060102")
	payloadHashHeader = "X-Amz-Content-Sha256"
	dateHeader        = "X-Amz-Date"
)

// HashPayload returns the hexadecimal SHA-256 of body.
func HashPayload(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

// AppendEscaped appends text with every byte outside RFC 3986's unreserved set
// percent-encoded. Slashes are left as they are if keepSlash is true.
func AppendEscaped(b []byte, text string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for i := range len(text) {
		switch c := text[i]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '.', c == '_', c == '~', c == '/' && keepSlash:
			b = append(b, c)
		default:
			b = append(b, '%', digits[c>>4], digits[c&15])
		}
	}
	return b
}

// canonicalRequest holds the parts of a request that a signature covers.
type canonicalRequest struct {
	request       *http.Request
	query         url.Values // without X-Amz-Signature
	signedHeaders string     // lowercase names, separated by semicolons
	payloadHash   string
	useRawPath    bool // sign the path as it was sent instead of re-encoding it
	blanks        blankSet
}

// blankSet selects the characters of a header value whose runs a client signs as one space.
type blankSet uint8

const (
	spacesAndTabs blankSet = iota
	onlySpaces             // the Go SDKs
	unicodeSpaces          // botocore and minio-go
)

func (s blankSet) contains(c rune) bool {
	return c == ' ' || c == '\t' && s != onlySpaces || s == unicodeSpaces && unicode.IsSpace(c)
}

func (c *canonicalRequest) computeDigest() [sha256.Size]byte {
	b := make([]byte, 0, 1024)
	b = append(append(b, c.request.Method...), '\n')
	if c.useRawPath {
		b = append(b, c.request.URL.EscapedPath()...)
	} else {
		b = AppendEscaped(b, cmp.Or(c.request.URL.Path, "/"), true)
	}
	b = append(appendCanonicalQuery(append(b, '\n'), c.query), '\n')
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		b = append(append(b, name...), ':')
		b = append(appendHeaderValue(b, c.request, name, c.blanks), '\n')
	}
	b = append(append(b, '\n'), c.signedHeaders...)
	b = append(append(b, '\n'), c.payloadHash...)
	return sha256.Sum256(b)
}

func appendCanonicalQuery(b []byte, query url.Values) []byte {
	type parameter struct{ name, value string }
	parameters := make([]parameter, 0, 8)
	scratch := make([]byte, 0, 128)
	for name, values := range query {
		name = string(AppendEscaped(scratch, name, false))
		for _, value := range values {
			parameters = append(parameters, parameter{name, string(AppendEscaped(scratch, value, false))})
		}
	}
	slices.SortFunc(parameters, func(x, y parameter) int {
		return cmp.Or(strings.Compare(x.name, y.name), strings.Compare(x.value, y.value))
	})
	for i, p := range parameters {
		if i > 0 {
			b = append(b, '&')
		}
		b = append(append(append(b, p.name...), '='), p.value...)
	}
	return b
}

// appendHeaderValue appends the canonical value of the header with the given
// lowercase name, including the headers that net/http moves out of r.Header.
func appendHeaderValue(b []byte, r *http.Request, name string, blanks blankSet) []byte {
	values := getHeaderValues(r.Header, name)
	switch {
	case name == "host":
		return append(b, cmp.Or(r.Host, r.URL.Host)...)
	case name == "content-length" && values == nil:
		return strconv.AppendInt(b, r.ContentLength, 10)
	case name == "transfer-encoding":
		values = r.TransferEncoding
	}
	for i, value := range values {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendCollapsed(b, value, blanks)
	}
	return b
}

// getHeaderValues is header.Values(name) without its allocation for a lowercase name.
func getHeaderValues(header http.Header, name string) []string {
	key := append(make([]byte, 0, 64), name...)
	for i, c := range key {
		if 'a' <= c && c <= 'z' && (i == 0 || key[i-1] == '-') {
			key[i] = c - 'a' + 'A'
		}
	}
	return header[string(key)]
}

// appendCollapsed appends the trimmed value with each run of blanks reduced to one space.
func appendCollapsed(b []byte, value string, blanks blankSet) []byte {
	start := len(b)
	for field := range strings.FieldsFuncSeq(value, blanks.contains) {
		if len(b) > start {
			b = append(b, ' ')
		}
		b = append(b, field...)
	}
	return b
}

// listAmzHeaders returns the sorted lowercase names of the x-amz-* headers.
func listAmzHeaders(header http.Header) []string {
	names := make([]string, 0, 4)
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	return names
}
