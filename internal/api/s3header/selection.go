package s3header

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/apierror"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
)

// ParseReadCondition reads the conditional headers whose names start with
// prefix. It ignores invalid dates, as HTTP requires.
func ParseReadCondition(header http.Header, prefix string) object.ReadCondition {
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

// ParseWriteCondition reads If-Match and If-None-Match, each with at most one ETag.
func ParseWriteCondition(header http.Header) (object.Condition, error) {
	parsed := ParseReadCondition(header, "")
	if strings.Contains(parsed.IfMatch, ",") || strings.Contains(parsed.IfNoneMatch, ",") {
		return object.Condition{}, apierror.NewUnsupported("a write with a list of ETags")
	}
	return object.Condition{IfMatch: parsed.IfMatch, IfNoneMatch: parsed.IfNoneMatch}, nil
}

// ParseRange returns nil unless text is exactly one valid byte range. S3 ignores any other Range header.
func ParseRange(text string) *object.Range {
	bounds, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(bounds, "-")
	first, isFirstValid := parseRangeBound(firstText)
	last, isLastValid := parseRangeBound(lastText)
	if !hasUnit || !hasHyphen || !isFirstValid || !isLastValid || max(first, last) < 0 || 0 <= last && last < first {
		return nil
	}
	return &object.Range{First: first, Last: last}
}

// parseRangeBound returns -1 for an empty bound and saturates on overflow.
func parseRangeBound(text string) (bound int64, valid bool) {
	if text == "" {
		return -1, true
	}
	bound, _ = strconv.ParseInt(text, 10, 64)
	return min(bound, math.MaxInt64-1), strings.Trim(text, "0123456789") == ""
}

// ParseCopySource decodes "+" as a space, as S3 does and s5cmd requires.
func ParseCopySource(text string) (source object.CopySource, err error) {
	escapedPath, versionID, hasVersion := strings.Cut(text, "?versionId=")
	path, err := url.QueryUnescape(escapedPath)
	source.Bucket, source.Key = SplitPath(path, "")
	if err != nil || source.Bucket == "" || source.Key == "" {
		return source, fmt.Errorf("%w: x-amz-copy-source %q is not a URL-encoded BUCKET/KEY", s3error.ErrInvalidArgument, text)
	}
	if source.VersionID = versionID; hasVersion {
		return source, CheckVersionID(versionID)
	}
	return source, nil
}
