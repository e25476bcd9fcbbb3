package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"regexp"
	"strings"

	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/codec"
)

// metadataParameter is MinIO's extension of ListObjectsV2 and ListObjectVersions.
// "mc mirror -a" compares the metadata of source and destination by it.
const metadataParameter = "metadata"

// elementNamePattern matches the header names that are valid XML element names.
var elementNamePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9._-]*$`)

type listedMetadata struct {
	Headers []s3xml.TextElement
}

// addListedMetadata adds to entry the metadata that the access key could also read with other operations.
// versionID is empty for a current version.
func (r *request) addListedMetadata(entry *objectEntry, summary *codec.Summary, versionID string) {
	// This listing has milliseconds, as in MinIO. With whole seconds, mc takes a fresh copy for older than its source.
	entry.LastModified = summary.ModTime.UTC().Format(s3xml.TimeFormat)
	if r.authorizeActionOnVersion(policy.GetObject, r.bucket, summary.Key, versionID) == nil {
		entry.UserMetadata = newListedMetadata(*summary.Metadata)
	}
	if r.authorizeActionOnVersion(policy.GetObjectTagging, r.bucket, summary.Key, versionID) == nil {
		entry.UserTags = s3header.FormatTaggingHeader(summary.Metadata.Tags)
	}
}

func newListedMetadata(metadata codec.Metadata) *listedMetadata {
	var listed listedMetadata
	addHeader := func(name, value string) {
		listed.Headers = append(listed.Headers, s3xml.TextElement{XMLName: xml.Name{Local: name}, Text: value})
	}
	metadata.ContentType = cmp.Or(metadata.ContentType, s3header.DefaultContentType)
	for _, stored := range s3header.ListStoredHeaders(&metadata) {
		if *stored.Value != "" {
			addHeader(strings.ToLower(stored.Name), *stored.Value)
		}
	}
	for _, pair := range metadata.User {
		// The encoder does not escape names. GetObject returns the omitted ones.
		if name := http.CanonicalHeaderKey(s3header.UserMetadataPrefix + pair.Name); elementNamePattern.MatchString(name) {
			addHeader(name, pair.Value)
		}
	}
	return &listed
}
