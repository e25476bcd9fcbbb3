// Package cors parses and evaluates a bucket's rules for cross-origin requests, without I/O.
// docs/cors.md describes them.
package cors

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"skerry/internal/base/strictxml"
)

// MaxDocumentBytes bounds the XML form of a Configuration.
const MaxDocumentBytes = 64 << 10

const (
	maxRuleCount = 100
	wildcard     = "*"
)

// ErrInvalid reports a well-formed document with an invalid rule.
var ErrInvalid = errors.New("invalid CORS configuration")

// Configuration is the document of PutBucketCors.
type Configuration struct {
	XMLName xml.Name `xml:"CORSConfiguration"`
	Rules   []Rule   `xml:"CORSRule"`
}

// Rule allows some requests. Each allowed origin and header may contain one wildcard.
type Rule struct {
	ID             *string
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *uint32
}

// Request is a cross-origin request, or the one that a preflight request announces.
type Request struct {
	Origin, Method string
	// HeaderNames is the value of Access-Control-Request-Headers.
	HeaderNames string
}

// Parse returns a valid Configuration, ErrInvalid, or an error of strictxml.Unmarshal.
func Parse(document []byte) (*Configuration, error) {
	var configuration Configuration
	if err := strictxml.Unmarshal(document, &configuration); err != nil {
		return nil, err
	}
	if count := len(configuration.Rules); count == 0 || count > maxRuleCount {
		return nil, fmt.Errorf("%w: %d rules, expected 1 to %d", ErrInvalid, count, maxRuleCount)
	}
	for index, rule := range configuration.Rules {
		if err := rule.validate(); err != nil {
			return nil, fmt.Errorf("%w: rule %d: %w", ErrInvalid, index+1, err)
		}
	}
	return &configuration, nil
}

func (r *Rule) validate() error {
	if len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0 {
		return errors.New("expected an AllowedOrigin and an AllowedMethod")
	}
	methods := []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}
	for _, method := range r.AllowedMethods {
		if !slices.Contains(methods, method) {
			return fmt.Errorf("AllowedMethod=%.40q, expected one of %v", method, methods)
		}
	}
	for _, pattern := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders) {
		if pattern == "" || strings.Count(pattern, wildcard) > 1 {
			return fmt.Errorf("pattern %.200q is empty or has more than one wildcard", pattern)
		}
	}
	for _, name := range slices.Concat(r.AllowedHeaders, r.ExposeHeaders) {
		if !httpguts.ValidHeaderFieldName(name) {
			return fmt.Errorf("%.200q is not a header name", name)
		}
	}
	return nil
}

// BuildHeaders returns the response headers of the first rule that allows request, or nil.
func (c *Configuration) BuildHeaders(request Request) http.Header {
	for _, rule := range c.Rules {
		if rule.allows(request) {
			return rule.buildHeaders(request)
		}
	}
	return nil
}

func (r *Rule) allows(request Request) bool {
	if !matchesAny(r.AllowedOrigins, request.Origin) || !slices.Contains(r.AllowedMethods, request.Method) {
		return false
	}
	for name := range strings.SplitSeq(request.HeaderNames, ",") {
		name = strings.TrimSpace(name)
		if name != "" && !matchesAny(r.AllowedHeaders, name) {
			return false
		}
	}
	return true
}

// matchesAny ignores case, which is insignificant in origins and header names.
func matchesAny(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), wildcard)
		if !hasWildcard {
			return text == prefix
		}
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix)
	})
}

func (r *Rule) buildHeaders(request Request) http.Header {
	header := http.Header{}
	if slices.Contains(r.AllowedOrigins, wildcard) {
		header.Set("Access-Control-Allow-Origin", wildcard)
	} else {
		header.Set("Access-Control-Allow-Origin", request.Origin)
		header.Set("Access-Control-Allow-Credentials", "true")
	}
	header.Set("Access-Control-Allow-Methods", strings.Join(r.AllowedMethods, ", "))
	if request.HeaderNames != "" {
		header.Set("Access-Control-Allow-Headers", request.HeaderNames)
	}
	if len(r.ExposeHeaders) > 0 {
		header.Set("Access-Control-Expose-Headers", strings.Join(r.ExposeHeaders, ", "))
	}
	if r.MaxAgeSeconds != nil {
		header.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*r.MaxAgeSeconds), 10))
	}
	return header
}
