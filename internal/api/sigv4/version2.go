package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// verifyVersion2 checks a Signature Version 2 URL, which boto3 presigns by default.
func verifyVersion2(r *http.Request, query url.Values, hostBucket string, getSecret func(string) (string, error)) (Authorization, error) {
	expires, err := strconv.ParseInt(query.Get("Expires"), 10, 64)
	if err != nil || !query.Has("Signature") {
		return Authorization{}, fmt.Errorf("%w: AWSAccessKeyId requires Signature and a numeric Expires", ErrMalformedQuery)
	}
	now := time.Now()
	if expires < now.Unix() {
		return Authorization{}, ErrExpired
	}
	if expires > now.Add(maxPresignLifetime+maxClockSkew).Unix() {
		return Authorization{}, fmt.Errorf("%w: Expires must be at most 7 days in the future", ErrMalformedQuery)
	}
	accessKey := query.Get("AWSAccessKeyId")
	secret, err := getSecret(accessKey)
	if err != nil {
		return Authorization{}, err
	}
	// Version 2 signs x-amz-* parameters as headers, so they are copied before verification.
	if err := copyParametersToHeader(query, r.Header); err != nil {
		return Authorization{}, err
	}
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write(buildVersion2Message(r, query, hostBucket))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(query.Get("Signature"))) {
		return Authorization{}, ErrSignatureMismatch
	}
	return Authorization{ExpiresAt: time.Unix(expires+1, 0), IsVersion2: true, payloadHash: UnsignedPayload}, nil
}

func buildVersion2Message(r *http.Request, query url.Values, hostBucket string) []byte {
	b := appendLines(nil, r.Method, r.Header.Get("Content-Md5"), r.Header.Get("Content-Type"), query.Get("Expires"))
	for _, name := range listAmzHeaders(r.Header) {
		b = appendLines(b, name+":"+strings.Join(r.Header.Values(name), ","))
	}
	if hostBucket != "" {
		b = append(b, "/"+hostBucket...)
	}
	b = append(b, r.URL.EscapedPath()...)
	if hostBucket == "" && strings.LastIndex(r.URL.Path, "/") == 0 && r.URL.Path != "/" {
		b = append(b, '/') // the canonical resource of a bucket ends with a slash
	}
	separator := "?"
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !IsSignedInVersion2(name) {
			continue
		}
		b = append(b, separator+name...)
		if value := query.Get(name); value != "" {
			b = append(b, "="+value...)
		}
		separator = "&"
	}
	return b
}

// IsSignedInVersion2 reports whether a Version 2 signature covers the query parameter.
func IsSignedInVersion2(name string) bool {
	switch name {
	case "accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging",
		"metrics", "notification", "object-lock", "partNumber", "policy", "replication", "requestPayment",
		"restore", "select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId",
		"versioning", "versions", "website":
		return true
	}
	return strings.HasPrefix(name, "response-")
}
