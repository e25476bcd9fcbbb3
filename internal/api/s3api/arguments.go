package s3api

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"skerry/internal/kv/protocol"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// arguments parses what a request names outside its body. It does no I/O.
type arguments struct {
	header      http.Header
	query       url.Values
	bucket, key string
	// versionID is empty for the current version. authorizeOperation sets it.
	versionID string
	// protection is what the headers ask for a new version. authorizeOperation sets it.
	protection protocol.Protection
}

// parseCount parses the non-negative integer parameter name. Empty text gives defaultValue.
func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, strconv.IntSize-1)
	if err != nil {
		return 0, fmt.Errorf("%w: %s=%q is not a non-negative integer", s3error.ErrInvalidArgument, name, text)
	}
	return int(count), nil
}

// parsePageSize parses the parameter name and limits it to one page.
func parsePageSize(name, text string) (int, error) {
	count, err := parseCount(name, text, codec.MaxPageEntries)
	return min(count, codec.MaxPageEntries), err
}

func (a *arguments) parsePartNumber() (int, error) {
	text := a.query.Get("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > codec.MaxPartCount {
		return 0, fmt.Errorf("%w: partNumber=%q is not an integer from 1 to %d", s3error.ErrInvalidArgument, text, codec.MaxPartCount)
	}
	return number, nil
}

// parseBoolean parses the query parameter name, which is false by default.
func (a *arguments) parseBoolean(name string) (bool, error) {
	switch text := a.query.Get(name); strings.ToLower(text) {
	case "true":
		return true, nil
	case "", "false":
		return false, nil
	default:
		return false, fmt.Errorf("%w: %s=%q, expected true or false", s3error.ErrInvalidArgument, name, text)
	}
}
